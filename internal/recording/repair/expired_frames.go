package repair

import (
	"context"
	"maps"
	"slices"
	"sync"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// expiredFrames are the frames that repair has read and not copied because they have expired. This node keeps some
// of them in one extent with held frames. Their spans in an inventory cannot show that they need no copy,
// because the times of a span that was cut reach to the held frame beside it.
type expiredFrames struct {
	mutex sync.Mutex
	// byCamera has spans with exact times, each of which has expired as a whole.
	byCamera map[media.CameraID][]store.Span
}

func (e *expiredFrames) addFrame(camera media.CameraID, frame store.Span, expiry store.Expiry) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.byCamera == nil {
		e.byCamera = map[media.CameraID][]store.Span{}
	}
	spans := e.byCamera[camera]
	if index := slices.IndexFunc(spans, func(span store.Span) bool { return span.Sequences.End == frame.Sequences.Start }); index >= 0 {
		if merged := (store.SpanSet{spans[index]}).Add(frame); len(merged) == 1 && expiry.Covers(merged[0]) {
			spans[index] = merged[0]
			return
		}
	}
	e.byCamera[camera] = append(spans, frame)
}

func (e *expiredFrames) getInventory() store.Inventory {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	inventory := store.Inventory{}
	for camera, spans := range e.byCamera {
		inventory[camera] = store.SpanSet{}.Add(spans...)
	}
	return inventory
}

// pruneExpiredFrames forgets the frames that are deleted, or that the policy now keeps. It must not run during a repair pass.
func (s *Service) pruneExpiredFrames(ctx context.Context) {
	e := &s.expiredFrames
	e.mutex.Lock()
	byCamera := maps.Clone(e.byCamera)
	e.mutex.Unlock()
	policy := s.retention.BuildPolicy()
	for camera, spans := range byCamera {
		stored, expiry := s.config.Store.SummarizeCamera(camera), retention.AddDeletionMargin(s.retention.ExtendHolds(ctx, camera, policy(camera), false))
		expiry.Estimates = stored.Estimates
		byCamera[camera] = slices.DeleteFunc(slices.Clone(spans), func(span store.Span) bool {
			return !expiry.Covers(span) || len(stored.Spans.Overlapping(span.Sequences)) == 0
		})
		if len(byCamera[camera]) == 0 {
			delete(byCamera, camera)
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.byCamera = byCamera
}
