package node

import (
	"context"
	"errors"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// readStoredGOP is a fanout.GOPReader.
func (n *node) readStoredGOP(ctx context.Context, keyframe media.Sequence, next *media.Frame, visit func(media.Frame) error) error {
	if !n.store.Sequences(next.Camera).Contains(next.Sequence - 1) {
		if err := n.store.WaitForCommits(ctx); err != nil {
			return err
		}
	}
	if keyframe == 0 {
		earlier := media.SequenceRange{Start: next.Sequence.Series().Sequences().Start, End: next.Sequence}
		point, err := n.store.FindSeekPoint(ctx, next.Camera, earlier, next.CaptureTime)
		if err != nil {
			return err
		} else if !point.IsKeyframe {
			return errors.New("the store has no keyframe before the cached frames")
		}
		keyframe = point.Sequence
	}
	return n.store.ReadFrames(ctx, next.Camera, media.SequenceRange{Start: keyframe, End: next.Sequence}, store.PriorityReplay, visit)
}
