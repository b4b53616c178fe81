package retention

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// maxKeyframeRefreshInterval bounds the doubling interval at which a keyframe that is not final is
// looked up again.
const maxKeyframeRefreshInterval = time.Hour

// keyframeCache remembers from where footage must be kept to decode the start of each hold.
type keyframeCache struct {
	mutex  sync.Mutex
	bounds map[media.CameraID]map[media.Timestamp]keyframeBound
}

// keyframeBound is a time at or before the keyframe on which a hold's first picture depends. Footage
// that arrives later can only raise it, so a stale bound keeps too much and never too little.
type keyframeBound struct {
	time            media.Timestamp
	isFinal         bool
	foundAt         time.Time
	refreshInterval time.Duration
}

// ExtendHolds returns expiry with each hold starting at its keyframe. That keyframe may be on other nodes
// than the rest of its GOP, so it is looked up in the whole cluster. With refresh, no cached bound is
// used unless it is final.
func (s *Service) ExtendHolds(ctx context.Context, camera media.CameraID, expiry store.Expiry, refresh bool) store.Expiry {
	s.keyframes.mutex.Lock()
	cached := s.keyframes.bounds[camera]
	s.keyframes.mutex.Unlock()
	if len(expiry.Holds)+len(cached) == 0 {
		return expiry
	}
	bounds := map[media.Timestamp]keyframeBound{}
	expiry.Holds = slices.Clone(expiry.Holds)
	for i, hold := range expiry.Holds {
		if hold.Start.Add(-store.MaxGOPDuration) >= expiry.Before {
			continue
		}
		bound := cached[hold.Start]
		if !bound.isFinal && (refresh || time.Since(bound.foundAt) > bound.refreshInterval) {
			bound.time, bound.isFinal = s.config.Footage.FindKeyframeBound(ctx, camera, hold.Start)
			bound.foundAt, bound.refreshInterval = time.Now(),
				min(max(2*bound.refreshInterval, s.config.RetentionInterval/2), maxKeyframeRefreshInterval)
		}
		bounds[hold.Start], expiry.Holds[i].Start = bound, bound.time
	}
	s.keyframes.mutex.Lock()
	defer s.keyframes.mutex.Unlock()
	s.keyframes.bounds[camera] = bounds
	return expiry
}
