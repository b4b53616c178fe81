package repair

import (
	"context"
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// outsideCopies are frames that the serving nodes of other subclusters hold.
type outsideCopies struct {
	// Received have at least one copy there, which that subcluster's repair doubles, and Replicated have two.
	Received, Replicated store.Inventory
}

// listSuccessors returns the subclusters that take the footage of this one, or nil while it has two serving nodes itself.
func (s *Service) listSuccessors() []control.SubclusterID {
	own, serving := s.peers.GetSubcluster(), control.FilterNodes(s.nodes.List(), control.NodeInfo.IsServing)
	canKeepTwoCopies := func(id control.SubclusterID) bool { return len(control.FilterSubcluster(serving, id)) >= 2 }
	if canKeepTwoCopies(own) {
		return nil
	}
	return slices.DeleteFunc(control.ListOpenSubclusters(serving), func(id control.SubclusterID) bool { return !canKeepTwoCopies(id) })
}

func (s *Service) handleOutsideCopies(_ context.Context, cameras []media.CameraID) (outsideCopies, error) {
	copies, view := outsideCopies{store.Inventory{}, store.Inventory{}}, s.GetView()
	for _, camera := range cameras {
		var received, replicated store.SpanSet
		for _, node := range view.Nodes {
			if spans := node.current[camera]; node.isPermanent() && len(spans) > 0 {
				replicated = replicated.Add(footage.IntersectSpans(spans, received)...)
				received = received.Add(spans...)
			}
		}
		if len(received) > 0 {
			copies.Received[camera], copies.Replicated[camera] = received, replicated
		}
	}
	return copies, nil
}

// fetchOutsideCopies asks all other subclusters. If one does not answer, the frames that it had received before still count as that.
func (s *Service) fetchOutsideCopies(ctx context.Context, cameras footage.CameraSet, previous outsideCopies) outsideCopies {
	own := s.peers.GetSubcluster()
	others := slices.DeleteFunc(s.peers.ListSubclusters(), func(id control.SubclusterID) bool { return id == own })
	responses, errs := s.endpoints.outsideCopies.CallAll(ctx, others, slices.Collect(maps.Keys(cameras)))
	var received, replicated []store.Inventory
	if len(errs) > 0 {
		received = append(received, previous.Received)
	}
	for _, response := range responses {
		received, replicated = append(received, response.Received), append(replicated, response.Replicated)
	}
	return outsideCopies{footage.MergeInventories(received...), footage.MergeInventories(replicated...)}
}

// selectOutsideTarget returns the node of successors for the frames of camera, or 0. It prefers one that is not avoided, and then the
// subcluster that now records the camera.
func (s *Service) selectOutsideTarget(successors []control.SubclusterID, avoided map[mesh.NodeID]bool, camera media.CameraID) (target control.NodeInfo) {
	registration, _ := s.config.FindCamera(camera)
	bestRank, bestScore := 0, 0.0
	for _, node := range s.nodes.List() {
		state := s.config.Mesh.GetNodeState(node.ID)
		if !node.IsServing() || !slices.Contains(successors, node.Subcluster) || !state.Reachable || !state.Health.IsWritable() {
			continue
		}
		rank := peercall.ComputeRank(!avoided[node.ID], registration.Record != nil && registration.Record.Subcluster == node.Subcluster)
		if score := store.ScorePlacement(camera, uint64(node.ID)<<16, 1); rank > bestRank || rank == bestRank && score > bestScore {
			target, bestRank, bestScore = node, rank, score
		}
	}
	return target
}
