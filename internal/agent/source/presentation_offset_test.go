package source

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
)

// encodeReorderedPictures returns 100 pictures with B-frames, whose input timestamps jump at jumpIndex.
func encodeReorderedPictures(t *testing.T, jumpIndex int, jump time.Duration) []*timedFrame {
	_, clip := encodeClip(t, "clip.ts", fmt.Sprintf(`-vf loop=9:10,setpts=N+gte(N\,%d)*%d -fps_mode passthrough -c:v libx264 -bf 3 -b_strategy 0 -sc_threshold 0`,
		jumpIndex, int(jump/testInterval)))
	pictures := demuxFrames(t, clip)
	require.Len(t, pictures, 100)
	for index, picture := range pictures {
		picture.arrived = media.Instant(time.Duration(index) * testInterval)
	}
	return pictures
}

// emitLivePictures adds each picture at its arrival time, and returns the frames that are emitted by the last arrival.
func emitLivePictures(t *testing.T, pictures []*timedFrame) (frames []Frame) {
	var s synchronizer
	for _, picture := range pictures {
		s.addFrame(new(*picture))
		_, err := s.emitDueFrames(Config{
			Now:  func() media.Instant { return picture.arrived },
			Emit: func(frame Frame) error { frames = append(frames, frame); return nil },
		}, true)
		require.NoError(t, err)
	}
	return frames
}

func TestTimestampJumpIsRemovedFromPresentationOffsets(t *testing.T) {
	expected := encodeReorderedPictures(t, 0, 0)
	for jumpIndex, jump := range map[int]time.Duration{4: time.Minute, 50: 30 * time.Second, 51: time.Hour, 52: 1200 * time.Millisecond, 53: 5 * time.Second} {
		frames := emitLivePictures(t, encodeReorderedPictures(t, jumpIndex, jump))
		require.Equal(t, len(expected), len(frames))
		for index, frame := range frames {
			require.Equal(t, expected[index].PresentationOffset, frame.PresentationOffset, "jump=%v index=%d", jump, index)
		}
	}
}

func TestJumpOfRTPTimestampsIsRemovedFromPresentationOffsets(t *testing.T) {
	for jumpIndex := 50; jumpIndex < 54; jumpIndex++ {
		var clock decodeClock
		pictures := encodeReorderedPictures(t, jumpIndex, time.Hour)
		for _, picture := range pictures {
			presentationTime := picture.decodeTime + picture.PresentationOffset
			picture.decodeTime = clock.deriveDecodeTime(video.Picture{Payload: picture.Payload}, presentationTime)
			picture.PresentationOffset = presentationTime - picture.decodeTime
		}
		frames := emitLivePictures(t, pictures)
		require.Greater(t, len(frames), 90)
		for index, frame := range frames {
			require.Less(t, frame.PresentationOffset.Abs(), stallTolerance, "jumpIndex=%d index=%d", jumpIndex, index)
		}
	}
}

func TestLargePresentationOffsetsOfACorrectClockAreKept(t *testing.T) {
	for name, test := range map[string]struct{ pause, intervalFactor, constantOffset time.Duration }{
		"pause": {30 * time.Second, 1, 0}, "one picture a second": {0, 25, 0}, "constant offset": {0, 1, 10 * time.Second},
	} {
		pictures := encodeReorderedPictures(t, 50, test.pause)
		for _, picture := range pictures {
			picture.decodeTime *= test.intervalFactor
			picture.arrived, picture.PresentationOffset = media.Instant(picture.decodeTime), picture.PresentationOffset*test.intervalFactor+test.constantOffset
		}
		frames := emitLivePictures(t, pictures)
		require.Equal(t, len(pictures), len(frames), name)
		for index, frame := range frames {
			require.Equal(t, pictures[index].PresentationOffset, frame.PresentationOffset, "%s, index=%d", name, index)
		}
	}
}

func TestPresentationOffsetsAreRescaledWithTheClock(t *testing.T) {
	pictures := encodeReorderedPictures(t, 0, 0)
	for _, picture := range pictures {
		picture.arrived *= 2
	}
	frames := emitLivePictures(t, pictures)
	for index := 50; index < len(pictures); index++ {
		require.Equal(t, 2*pictures[index].PresentationOffset, frames[index].PresentationOffset, "index=%d", index)
	}
}

// checkRTPTimestampStepIsRemoved adds step to the presentation timestamps of originals from the 50th shown picture on.
func checkRTPTimestampStepIsRemoved(t *testing.T, originals []*timedFrame, step time.Duration) {
	emitWithStep := func(step time.Duration) []Frame {
		var clock decodeClock
		var pictures []*timedFrame
		for index, original := range originals {
			picture := *original
			timestamp := picture.decodeTime + picture.PresentationOffset - originals[0].decodeTime - originals[0].PresentationOffset
			timestamp += timestamp / (50 * testInterval) * step
			picture.decodeTime = clock.deriveDecodeTime(video.Picture{Codec: picture.Codec, Payload: picture.Payload, IsKeyframe: picture.Keyframe}, timestamp)
			picture.arrived, picture.PresentationOffset = media.Instant(time.Duration(index)*testInterval), timestamp-picture.decodeTime
			pictures = append(pictures, &picture)
		}
		return emitLivePictures(t, pictures)
	}
	expected, frames := emitWithStep(0), emitWithStep(step)
	require.Greater(t, len(frames), 75)
	for index, frame := range frames[:75] {
		timeError := frame.Captured.Sub(expected[index].Captured) + frame.PresentationOffset - expected[index].PresentationOffset
		require.Less(t, timeError.Abs(), testInterval/2, "presentation time error, step=%v index=%d", step, index)
	}
}

func TestShortStepOfRTPTimestampsIsRemoved(t *testing.T) {
	for _, options := range []string{"-profile:v baseline", "-bf 0 -g 25 -sc_threshold 0"} {
		_, clip := encodeClip(t, "clip.ts", "-vf loop=9:10,setpts=N/25/TB -c:v libx264 "+options)
		for _, step := range []time.Duration{-800 * time.Millisecond, -400 * time.Millisecond, -100 * time.Millisecond, 800 * time.Millisecond} {
			t.Run(step.String(), func(t *testing.T) { checkRTPTimestampStepIsRemoved(t, demuxFrames(t, clip), step) })
		}
	}
}
