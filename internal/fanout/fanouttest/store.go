package fanouttest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// Store holds the frames from which hubs read evicted GOPs.
type Store struct {
	// ReadDelay is the time.Duration of each read.
	ReadDelay atomic.Int64
	frames    sync.Map
}

type frameKey struct {
	camera   media.CameraID
	sequence media.Sequence
}

// AddFrame stores frame.
func (s *Store) AddFrame(frame media.Frame) {
	s.frames.Store(frameKey{frame.Camera, frame.Sequence}, frame)
}

func (s *Store) readGOP(ctx context.Context, keyframe media.Sequence, next *media.Frame, visit func(media.Frame) error) error {
	if delay := time.Duration(s.ReadDelay.Load()); delay > 0 {
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	if keyframe == 0 {
		keyframe = next.Sequence - (next.Sequence-FirstSequence)%GOPLength
	}
	for sequence := keyframe; sequence < next.Sequence; sequence++ {
		frame, exists := s.frames.Load(frameKey{next.Camera, sequence})
		if !exists {
			return errors.New("frame is not stored")
		}
		if err := visit(frame.(media.Frame)); err != nil {
			return err
		}
	}
	return nil
}
