package ingest

import (
	"sync"
	"time"

	"example.com/fieldcam/internal/shortage/controller"
)

// TakeObservations appends the result of every shard's TakeObservations, whose Paths are valid until the next call.
// It waits for all shards at once, because a node that lacks CPU holds each one's mutex for long. It also returns
// the longest of their latest poll intervals, which shows a lack of CPU where the loop runs other tasks meanwhile.
func (s *Service) TakeObservations(cameras []controller.Camera) (_ []controller.Camera, pollInterval time.Duration) {
	var group sync.WaitGroup
	for _, p := range s.pollers {
		group.Go(func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.observedPollInterval = p.pollInterval
			p.observations = p.shard.TakeObservations(p.observations[:0])
		})
	}
	group.Wait()
	for _, p := range s.pollers {
		cameras, pollInterval = append(cameras, p.observations...), max(pollInterval, p.observedPollInterval)
	}
	return cameras, pollInterval
}
