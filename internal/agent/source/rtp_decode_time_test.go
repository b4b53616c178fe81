package source

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
)

func TestDecodeTimesOfDeeplyReorderedPicturesAreEven(t *testing.T) {
	const groupLength = 17
	_, clip := encodeClip(t, "clip.ts", "-vf loop=19:10 -c:v libx264 -x264-params keyint=60:scenecut=0:bframes=16:b-adapt=0")
	var frames []*timedFrame
	s := newTestStream(&frames)
	require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(clip), s))
	require.Len(t, frames, 200)
	deriveDecodeTime := newRTPVideo(s, media.CodecH264).pictures.deriveDecodeTime
	for index, frame := range frames {
		frame.decodeTime = deriveDecodeTime(video.Picture{Payload: frame.Payload}, frame.decodeTime+frame.PresentationOffset)
		if index > groupLength {
			require.Positive(t, frame.decodeTime-frames[index-1].decodeTime, "frame %d", index)
			require.LessOrEqual(t, frame.decodeTime-frames[index-1].decodeTime, 3*testInterval, "frame %d", index)
		}
	}
}
