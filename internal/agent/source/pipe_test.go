package source

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

func TestNamedPipeIsReopenedAfterAnotherCodec(t *testing.T) {
	_, wrongClip := encodeClip(t, "wrong.ts", "-c:v mpeg2video")
	_, clip := encodeClip(t, "clip.ts", "-c:v libx264")
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer pipe.Close()
	_, err = pipe.Write(wrongClip)
	require.NoError(t, err)
	frames, _, err := collectFrames(t, Config{Location: path, OnError: func(reason error) {
		if reason != nil {
			_, err := pipe.Write(clip)
			assert.NoError(t, err)
		}
	}}, 5)
	require.NoError(t, err)
	require.Len(t, frames, 5)
}

func TestNamedPipeIsReopenedAfterItsReplacement(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-c:v libx264")
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	go func() {
		// Each WriteFile blocks until the source has opened the pipe.
		assert.NoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Remove(path), unix.Mkfifo(path, 0o600)))
		_ = os.WriteFile(path, clip, 0o600) // The source may stop before the clip's end.
	}()
	frames, _, err := collectFrames(t, Config{Location: path}, 5)
	require.NoError(t, err)
	require.Len(t, frames, 5)
}

func TestOversizedPictureIsCountedAndTheNextFollowsALoss(t *testing.T) {
	_, small := encodeClip(t, "small.ts", "-c:v libx264 -crf 51 -g 1")
	_, large := encodeClip(t, "large.ts", "-vf scale=2048:1536,noise=alls=100 -c:v libx264 -preset ultrafast -qp 0 -frames:v 1")
	var frames []*timedFrame
	s, discardedCount := newTestStream(&frames), 0
	s.config.OnDiscard = func() { discardedCount++ }
	require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(slices.Concat(small, large, small)), s))
	require.Equal(t, 1, discardedCount)
	require.Len(t, frames, 20)
	for index, frame := range frames {
		require.Equal(t, index == 10, frame.FollowsLoss, "frame %d", index)
	}
}

func TestPictureThatIsCutAtAPacketBoundaryIsDamaged(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-c:v libx264 -crf 1 -g 1")
	var frames []*timedFrame
	require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(clip[:len(clip)-2*tsPacketSize]), newTestStream(&frames)))
	require.Len(t, frames, 10)
	require.False(t, frames[8].Damaged)
	require.True(t, frames[9].Damaged)
}

func TestStopEmitsTheFramesThatAPacedPipeHasReadAhead(t *testing.T) {
	path, clip := encodeClip(t, "clip.ts", "-f lavfi -i sine=duration=20 -vf loop=49:10,setpts=N/25/TB -c:v libx264 -c:a aac")
	var expected []Frame
	for _, frame := range demuxFrames(t, clip) {
		expected = append(expected, frame.Frame)
	}
	synctest.Test(t, func(t *testing.T) {
		frames := collectUntilStop(t, Config{Location: "-", Stdin: bytes.NewReader(clip)}, time.Second)
		require.Equal(t, len(expected), len(frames))
		for _, track := range []media.Track{media.TrackVideo, media.TrackAudio} {
			require.Equal(t, listPayloads(expected, track), listPayloads(frames, track))
		}
		require.True(t, frames[len(frames)-1].IsTimeEstimated)
		require.Greater(t, frames[len(frames)-1].Uncertainty, 18*time.Second)

		frames = collectUntilStop(t, Config{Location: path, NoAudio: true}, time.Second+testInterval/2)
		require.Len(t, frames, 26, "a file ends at the stop, since it can be read again")
	})
}

func TestStopEmitsTheFramesThatBlockThePipeReader(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-vf loop=3:10,setpts=N/5/TB,scale=16:16 -r 5 -frames:v 40 -c:v libx264 -crf 51")
	require.Less(t, len(clip), 32<<10, "one read must return the whole clip")
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer writer.Close()
		go func() {
			// The second clip has more video than time has passed, so it is paced, and the third fills the queue.
			for range 3 {
				_, err := writer.Write(clip)
				assert.NoError(t, err)
				_ = wait.Sleep(t.Context(), 6*time.Second) // The test ends during the last one.
			}
		}()
		require.Equal(t, 3*40, len(collectUntilStop(t, Config{Location: "-", Stdin: reader}, 12500*time.Millisecond)))
	})
}

// collectUntilStop cancels a source after timeout, and checks that capture times rise and are not in the future.
func collectUntilStop(t *testing.T, config Config, timeout time.Duration) (frames []Frame) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	start := time.Now()
	var minCaptured [media.TrackCount]media.Instant
	config.Logger, config.Now = slog.New(slog.DiscardHandler), func() media.Instant { return media.Instant(time.Hour + time.Since(start)) }
	config.Emit = func(frame Frame) error {
		assert.LessOrEqual(t, frame.Captured, config.Now())
		assert.GreaterOrEqual(t, frame.Captured, minCaptured[frame.Track])
		frames, minCaptured[frame.Track] = append(frames, frame), frame.Captured+1
		return nil
	}
	require.ErrorIs(t, Run(ctx, config), context.DeadlineExceeded)
	require.Less(t, time.Since(start), timeout+time.Second)
	return frames
}
