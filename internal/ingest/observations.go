package ingest

import (
	"sync"

	"example.com/fieldcam/internal/shortage/controller"
)

// TakeObservations appends the result of every shard's TakeObservations, whose Paths are valid until the next call.
// It waits for all shards at once, because a node that lacks CPU holds each one's mutex for long.
func (s *Service) TakeObservations(cameras []controller.Camera) []controller.Camera {
	var group sync.WaitGroup
	for _, p := range s.pollers {
		group.Go(func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.observations = p.shard.TakeObservations(p.observations[:0])
		})
	}
	group.Wait()
	for _, p := range s.pollers {
		cameras = append(cameras, p.observations...)
	}
	return cameras
}
