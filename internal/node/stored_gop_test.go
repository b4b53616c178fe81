package node

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

func TestStoredGOPIsReadFromItsKeyframeOnceCommitted(t *testing.T) {
	const gopLength, firstSequence = 300, media.Sequence(1) << 40
	recordings, err := store.Open(store.Config{
		Directories: []string{t.TempDir()}, CommitInterval: 50 * time.Millisecond, ReservedBytes: 1, Logger: slog.New(slog.DiscardHandler),
		OnCommit: func([]store.Commit, error) {},
	})
	require.NoError(t, err)
	defer recordings.Close()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	group.Go(func() { _ = recordings.Run(ctx) })

	start := media.NewTimestamp(time.Now())
	for camera, knownKeyframe := range map[media.CameraID]media.Sequence{1: firstSequence + gopLength, 2: 0} {
		var frames []media.Frame
		for index := range gopLength + 200 {
			frames = append(frames, media.Frame{
				Camera: camera, Sequence: firstSequence + media.Sequence(index), CaptureTime: start.Add(time.Duration(index) * 33 * time.Millisecond),
				Payload: []byte{byte(index)},
			})
			if index%gopLength == 0 {
				frames[index].Flags = media.FlagKeyframe
			}
			require.NoError(t, recordings.Append(frames[index], 1))
		}
		next, expected := &frames[gopLength+170], frames[gopLength:gopLength+170]
		require.NoError(t, (&node{store: recordings}).readStoredGOP(ctx, knownKeyframe, next, func(frame media.Frame) error {
			require.Equal(t, expected[0].Sequence, frame.Sequence)
			require.Equal(t, expected[0].Payload, frame.Payload)
			expected = expected[1:]
			return nil
		}))
		require.Empty(t, expected)
	}
}
