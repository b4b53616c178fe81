package ownership

import (
	"context"
	"fmt"
	"time"
)

// successorTimeout is how long a hand-over waits for a peer that is suspected or unhealthy. It is
// counted in ticks, so that a pause of this process does not use it up.
const successorTimeout = 2 * time.Second

// HandOver waits until no record names this process. The other nodes take its cameras once its
// heartbeats carry Health.Stopping or the node table marks it as draining.
func (s *Service) HandOver(ctx context.Context) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var timeWithoutSuccessor time.Duration
	for {
		s.mutex.Lock()
		cameraCount, hasSuccessor := s.coordinator.Statistics().MemberCameras, s.coordinator.View().CanReplaceSelf()
		s.mutex.Unlock()
		switch {
		case cameraCount == 0:
			return nil
		case hasSuccessor:
			timeWithoutSuccessor = 0
		case timeWithoutSuccessor >= successorTimeout || s.countRemainingPeers() < 2:
			return fmt.Errorf("hand over %d cameras: %w", cameraCount, ErrNoSuccessor)
		default:
			timeWithoutSuccessor += tickInterval
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("hand over %d cameras: %w", cameraCount, ctx.Err())
		case <-ticker.C:
		}
	}
}

// countRemainingPeers returns the number of peers, reachable or not, that have not announced a stop.
func (s *Service) countRemainingPeers() (count int) {
	for _, peer := range s.config.Mesh.Peers() {
		if !peer.Health.Stopping {
			count++
		}
	}
	return count
}
