package recording

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/store"
)

// coveragePart is what the nodes of one subcluster hold of a camera. Its fields are those of coverage.
type coveragePart struct {
	ByNode              map[mesh.NodeID]store.SpanSet
	Missing, Unreadable store.SpanSet
	Estimates           store.Estimates
	DeletedBefore       media.Timestamp
	// ObservedAt is that of the catalog behind Missing.
	ObservedAt media.Timestamp
	// ArchiveRevision is the newest that a node has reported.
	ArchiveRevision                                                   control.Revision
	IsComplete, IsExhaustive, IsTransient, IsPartitioned, HasAllNodes bool
}

// fetchCoveragePart asks every storage node of this subcluster for its frames of camera.
func (s *Service) fetchCoveragePart(ctx context.Context, camera media.CameraID) (coveragePart, error) {
	// The view must be older than the responses, so that it has no frame that is too new for them.
	view, nodes := s.GetView(), s.ListStorageNodes()
	responses := s.endpoints.summary.CallNodes(ctx, peercall.ListNodeIDs(nodes), camera)
	part := coveragePart{ByNode: map[mesh.NodeID]store.SpanSet{}, DeletedBefore: view.Catalog.ExpiredBefore[camera], ObservedAt: view.Catalog.ObservedAt}
	areAllCaughtUp, hasUnreadableDisk := true, false
	for node, response := range responses {
		if len(response.Summary.Spans) > 0 {
			part.ByNode[node] = response.Summary.Spans
		}
		part.Unreadable = part.Unreadable.Add(response.Summary.UnreadableSpans...)
		part.Estimates = append(part.Estimates, response.Summary.Estimates...)
		part.DeletedBefore = max(part.DeletedBefore, response.Summary.ExpiredBefore)
		part.ArchiveRevision = max(part.ArchiveRevision, response.ArchiveRevision)
		info, _ := s.nodes.Get(node)
		areAllCaughtUp, hasUnreadableDisk = areAllCaughtUp && (response.IsCaughtUp || s.HasNeverRecorded(info)), hasUnreadableDisk || response.HasUnreadableDisk
	}
	// The archive itself says which of its frames are missing.
	part.Missing = slices.Clone(part.Unreadable).Add(view.Catalog.Readable[camera]...).Add(view.Catalog.Missing[camera]...).Remove(view.Archived[camera]...)
	absent := repair.FindAbsence(s.repairService, view, nodes, responses)
	part.IsComplete = absent.IsTolerable(areAllCaughtUp) && (!absent.IsOneDomain || s.wasSpread(camera, &part, view, absent))
	part.IsExhaustive, part.HasAllNodes = len(absent.Nodes) == 0 && !hasUnreadableDisk, len(responses) == len(nodes)
	part.IsTransient, part.IsPartitioned = absent.IsTransient, !part.IsComplete && (absent.IsMajority() || absent.IsTransient)
	return part, nil
}

// wasSpread reports whether no acknowledged frame of camera is known to have had all its copies in the absent domain. If some
// had, so may those that followed them after the last inventories.
func (s *Service) wasSpread(camera media.CameraID, part *coveragePart, view *repair.View, absent repair.Absence) bool {
	missing := slices.Clone(part.Missing).Remove(view.Catalog.Lost[camera]...)
	for _, spans := range part.ByNode {
		missing = missing.Remove(spans...)
	}
	missing = s.BuildDeletionFilter()(camera, missing, store.Expiry{Before: part.DeletedBefore}, part.ObservedAt)
	isAcknowledged := func(span store.Span) bool { return span.Sequences.Start.Series().IsBackfilled() }
	return !slices.ContainsFunc(missing, isAcknowledged) && !s.HasPairWithin(camera, absent.Nodes)
}

func (c *coverage) addPart(part coveragePart) {
	for node, spans := range part.ByNode {
		c.byNode[node], c.Readable = spans, c.Readable.Add(spans...)
	}
	c.Missing, c.Unreadable = c.Missing.Add(part.Missing...), c.Unreadable.Add(part.Unreadable...)
	c.Estimates, c.DeletedBefore = append(c.Estimates, part.Estimates...), max(c.DeletedBefore, part.DeletedBefore)
	c.IsComplete, c.IsExhaustive, c.hasAllNodes = c.IsComplete && part.IsComplete, c.IsExhaustive && part.IsExhaustive, c.hasAllNodes && part.HasAllNodes
	c.isTransient, c.isPartitioned = c.isTransient || part.IsTransient, c.isPartitioned || part.IsPartitioned
}
