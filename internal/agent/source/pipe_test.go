package source

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
