package repair

import (
	"context"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// ListStoredFootage returns what the nodes of this subcluster hold or may hold now, and the cameras that it has archived.
func (s *Service) ListStoredFootage(ctx context.Context) retention.StoredFootage {
	view, nodes := s.GetView(), s.ListStorageNodes()
	responses := s.endpoints.inventory.CallNodes(ctx, peercall.ListNodeIDs(nodes), inventoryCursor{})
	var inventories []store.Inventory
	estimates := map[media.CameraID]store.Estimates{}
	for _, response := range responses {
		inventories = append(inventories, response.Tables.Readable, response.Tables.Unreadable)
		for camera, history := range response.Tables.Histories {
			estimates[camera] = append(estimates[camera], history.Estimates...)
		}
	}
	silent := control.FilterNodes(nodes, func(node control.NodeInfo) bool {
		response, hasAnswered := responses[node.ID]
		return !hasAnswered && !s.HasNeverRecorded(node) || response.IsIncomplete
	})
	if len(silent) > 0 {
		inventories = append(inventories, view.Catalog.Readable, view.Catalog.Missing)
	}
	isCovered := len(silent) <= 1 || s.isOneDomain(silent) && view.isLostDomainSpread && view.KnowsAllFootage()
	changes, err := s.archive.FetchChanges(ctx, s.archive.GetRevision(), archive.Cursor{})
	stored := retention.StoredFootage{Spans: footage.MergeInventories(inventories...), Estimates: estimates, Archived: footage.CameraSet{}, IsIncomplete: !isCovered || err != nil}
	for _, camera := range changes.Indexed {
		if stored.Archived[camera] = struct{}{}; stored.Spans[camera] == nil {
			stored.Spans[camera] = store.SpanSet{}
		}
	}
	return stored
}
