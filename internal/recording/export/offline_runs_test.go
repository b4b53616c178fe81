package export

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestEachRunOfOneIncarnationHasItsOwnSound(t *testing.T) {
	const packetCount = 85 // of 20 ms each, so the last follow the last picture
	for _, delay := range []time.Duration{time.Hour, -5 * time.Second} {
		var video, audio []media.Frame
		for run, start := range []time.Duration{time.Minute, time.Minute + delay} {
			pictures, _ := encodeClip(t, "96x64", "bframes=0", start)
			for _, picture := range pictures {
				picture.Run, picture.Sequence = media.RunID(run), media.NewSequence(1, uint32(len(video)+run))
				video = append(video, picture)
			}
			for index := range packetCount {
				audio = append(audio, media.Frame{
					Track: media.TrackAudio, Flags: media.FlagKeyframe, Run: media.RunID(run),
					Sequence:    media.NewSequence(media.Incarnation(1).WithSeries(media.SeriesAudio), uint32(len(audio)+run)),
					CaptureTime: testStart.Add(start + time.Duration(index)*20*time.Millisecond),
					Payload:     media.AudioPacket{Codec: media.CodecOpus, ChannelCount: 1, SampleRate: 48000, Data: []byte{0xf8}}.Append(nil),
				})
			}
		}
		_, manifest := extractArchive(t, buildArchive(t, append(video, audio...)))
		var audioCounts []int
		for _, file := range manifest.Cameras[0].Files {
			audioCounts = append(audioCounts, file.AudioFrameCount)
		}
		require.Equal(t, []int{packetCount, packetCount}, audioCounts, "delay=%v", delay)
	}
}
