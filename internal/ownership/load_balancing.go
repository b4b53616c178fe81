package ownership

import (
	"math"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// ViewerMove asks this node to send viewers with about FeedCount subscriptions to the node To.
type ViewerMove struct {
	To        mesh.NodeID
	FeedCount int
}

// ApplyLoads gives the planner the mesh's latest loads, and the kbit/s of this owner's cameras. It keeps bitrates. Call it once in each
// placement.PlanInterval.
func (s *Service) ApplyLoads(bitrates map[media.CameraID]uint32) (moves []ViewerMove) {
	loads := s.config.Mesh.ListLoads()
	s.runStep(func(now media.Instant) {
		for _, flow := range s.coordinator.ApplyLoads(now, loads, bitrates) {
			// A viewer moves if at least half of its feeds are asked for.
			moves = append(moves, ViewerMove{flow.To.Info.ID, int(math.Ceil(min(flow.Amount, flow.MaxItem/2)))})
		}
	})
	return moves
}
