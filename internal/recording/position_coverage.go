package recording

import (
	"context"
	"maps"
	"slices"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// selectSpans reduces inventory to the spans that contain the positions of r. Camera zero selects all cameras.
func (r fixesRequest) selectSpans(inventory store.Inventory) store.Inventory {
	for camera, spans := range inventory {
		inventory[camera] = slices.DeleteFunc(spans.Overlapping(media.SeriesMain.Sequences()),
			func(span store.Span) bool { return !span.Time.Overlaps(r.Times) })
		if len(inventory[camera]) == 0 || r.Camera != 0 && camera != r.Camera {
			delete(inventory, camera)
		}
	}
	return inventory
}

func (s *Service) handleUnreadable(_ context.Context, request fixesRequest) (store.Inventory, error) {
	if !s.config.Store.HasUnreadableDisk() {
		return store.Inventory{}, nil
	}
	return request.selectSpans(s.config.Store.ListContents(0).Unreadable), nil
}

// searchPositions returns the responses of the nodes to request and what the archive adds, with the cameras whose positions
// in scope neither could read. A node's search leaves out a disk that has failed or is stalled.
func searchPositions[Request, Response any](
	ctx context.Context, s *Service, e peercall.Endpoint[Request, Response], request Request, scope fixesRequest, area Area,
) (map[mesh.NodeID]Response, archive.Positions, error) {
	// A disk may stall or recover during the search, so the nodes are asked on both sides of it.
	skipped := s.endpoints.unreadable.CallNodes(ctx, peercall.ListNodeIDs(s.ListStorageNodes()), scope)
	responses, err := queryAllNodes(ctx, s, e, request)
	if err != nil {
		return nil, archive.Positions{}, err
	}
	nodes := slices.Collect(maps.Keys(responses))
	for node, inventory := range s.endpoints.unreadable.CallNodes(ctx, nodes, scope) {
		skipped[node] = footage.MergeInventories(skipped[node], inventory)
	}
	archived, err := s.searchArchive(ctx, nodes, scope.Camera, area, scope.Times)
	unsearched := footage.MergeInventories(slices.Collect(maps.Values(skipped))...)
	if err != nil || len(unsearched) == 0 {
		return responses, archived, err
	}
	for node, holdings := range s.endpoints.holdings.CallNodes(ctx, nodes, scope) {
		unsearched = footage.SubtractInventory(unsearched, footage.SubtractInventory(holdings.Inventory, skipped[node]))
	}
	policy := s.BuildPolicy()
	for camera, spans := range scope.selectSpans(footage.SubtractInventory(unsearched, s.SelectArchived(ctx, unsearched))) {
		if len(retention.RemoveExpired(spans, policy(camera))) > 0 && !slices.Contains(archived.Unreadable, camera) {
			archived.Unreadable = append(archived.Unreadable, camera)
		}
	}
	return responses, archived, nil
}
