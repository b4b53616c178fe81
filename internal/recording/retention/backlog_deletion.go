package retention

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// measureBacklogDeletion returns what the change deletes of the footage that cameras still hold, as soon as they have uploaded it.
// Only an index node has the reports of all cameras.
func (s *Service) measureBacklogDeletion(ctx context.Context, request deletionRequest) DeletionPart {
	nodes := s.config.ListIndexNodes()
	if slices.Contains(nodes, s.self) {
		nodes = append([]mesh.NodeID{s.self}, nodes...)
	}
	for _, node := range nodes {
		if part, err := s.endpoints.backlogDeletion.CallNode(ctx, node, request); err == nil {
			return part
		}
	}
	return DeletionPart{Horizon: MinDeletionHorizon, IsIncomplete: true}
}

func (s *Service) handleBacklogDeletion(ctx context.Context, request deletionRequest) (DeletionPart, error) {
	pending := store.Inventory{}
	for camera, backlog := range s.config.ListWaitingBacklogs(ctx) {
		var duration media.Timestamp
		for _, times := range backlog.Pending {
			duration += times.End - times.Start
		}
		for i, times := range backlog.Pending {
			if times.Start < times.End {
				bytes := max(int64(float64(backlog.Bytes)*float64(times.End-times.Start)/float64(duration)), 1)
				pending[camera] = append(pending[camera], store.Span{Sequences: media.Sequence(2 * i).ToRange(), Time: times, Video: times, Bytes: bytes})
			}
		}
	}
	return s.measureFootage(ctx, request, StoredFootage{Spans: pending})
}
