package recording

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// archiveHolder stands for the archive among the holders of a frame. No node has this ID.
const archiveHolder mesh.NodeID = 0

// addArchive adds the archive to c, after the nodes: revision is the newest that they reported, so the archive's answer
// has every frame that they have evicted.
func (s *Service) addArchive(ctx context.Context, c *coverage, revision control.Revision) {
	if revision == 0 {
		return
	}
	summary, node, err := s.endpoints.archive.summary.callIndexer(ctx, revision, c.camera, c.query)
	if len(summary.Camera.Spans) > 0 || len(summary.Camera.UnreadableSpans) == 0 {
		c.archived, c.archiveReader = summary.Camera.Spans, node
	}
	c.separateReusedSequences()
	c.readable = c.readable.Add(c.archived...)
	c.missing = c.missing.Add(summary.Camera.UnreadableSpans...).Add(summary.Lost...)
	c.estimates = append(c.estimates, summary.Camera.Estimates...)
	c.deletedBefore = max(c.deletedBefore, summary.Camera.ExpiredBefore)
	c.isComplete = c.isComplete && err == nil
	c.isExhaustive = c.isExhaustive && err == nil && len(summary.Camera.UnreadableSpans.Remove(c.readable...)) == 0
}

// reusesSequences is archive.ReusesSequences for spans that may have been cut. Events are not ordered by time, so the
// times of such a span of them prove nothing.
func reusesSequences(a, b store.Span) bool {
	return a.Sequences.Start.Series() != media.SeriesEvent && archive.ReusesSequences(a, b)
}

// separateReusedSequences keeps one of two spans, of the nodes and of the archive, that have different frames with one
// sequence: that which the query selects. If it selects both, c is incomplete.
func (c *coverage) separateReusedSequences() {
	c.archived = slices.DeleteFunc(c.archived, func(archived store.Span) bool {
		local := slices.DeleteFunc(slices.Clone(c.readable.Overlapping(archived.Sequences)), func(span store.Span) bool { return !reusesSequences(span, archived) })
		if slices.ContainsFunc(local, func(span store.Span) bool { return span.Time.Overlaps(c.query.Times) }) {
			c.isComplete = c.isComplete && !archived.Time.Overlaps(c.query.Times)
			return true
		}
		c.readable = c.readable.Remove(local...)
		for node, spans := range c.byNode {
			c.byNode[node] = spans.Remove(local...)
		}
		return false
	})
}

// fetchArchiveSummary returns the zero summary in a cluster without an archive.
func (s *Service) fetchArchiveSummary(ctx context.Context, revision control.Revision, query coverageQuery) (summary archive.Summary, err error) {
	if s.getArchiveRevision() != 0 {
		summary, _, err = s.endpoints.archive.summary.callIndexer(ctx, revision, query.Camera, query)
	}
	return summary, err
}

// HasArchivedObjects reports whether the archive lists an object of camera, also one that is lost or has expired.
func (s *Service) HasArchivedObjects(ctx context.Context, camera media.CameraID) (bool, error) {
	summary, err := s.fetchArchiveSummary(ctx, s.getArchiveRevision(), coverageQuery{Camera: camera, Times: allTimes})
	return len(summary.Camera.Spans)+len(summary.Camera.UnreadableSpans)+len(summary.Lost) > 0, err
}

// needsArchiveSeek reports whether frames that only the archive has may give a better point than best, which is that
// of the nodes. Footage on the nodes therefore replays without the bucket.
func (c *coverage) needsArchiveSeek(request seekRequest, best store.SeekPoint) bool {
	if c.archiveReader == 0 || !best.IsKeyframe {
		return c.archiveReader != 0 // The nodes may have evicted the keyframe since they listed it.
	}
	request.Sequences.Start = best.Sequence
	archived := slices.Clone(c.archived)
	for _, spans := range c.byNode {
		archived = archived.Remove(spans...)
	}
	return slices.ContainsFunc(archived.Overlapping(request.Sequences), func(span store.Span) bool { return span.Time.Start <= request.Target })
}

// holdingsResponse lists the spans of a node that contain the positions of a fixesRequest.
type holdingsResponse struct {
	Inventory       store.Inventory
	ArchiveRevision control.Revision
}

// handleHoldings takes camera zero for all cameras.
func (s *Service) handleHoldings(_ context.Context, request fixesRequest) (holdingsResponse, error) {
	inventory := store.Inventory{request.Camera: s.config.Store.SummarizeCamera(request.Camera).Spans}
	if request.Camera == 0 {
		inventory = s.config.Store.Inventory(0)
	}
	return holdingsResponse{request.selectSpans(inventory), s.getArchiveRevision()}, nil
}

// searchArchive returns the fixes that the archive adds to a search that nodes have answered. What those nodes hold
// afterward they have searched, so a search within their footage does not need the bucket.
func (s *Service) searchArchive(
	ctx context.Context, nodes []mesh.NodeID, camera media.CameraID, area Area, times media.TimeRange,
) (archive.Positions, error) {
	revision, searched := s.getArchiveRevision(), store.Inventory{}
	if revision == 0 {
		return archive.Positions{}, nil
	}
	for _, response := range s.endpoints.holdings.callNodes(ctx, nodes, fixesRequest{camera, times}) {
		revision = max(revision, response.ArchiveRevision)
		for camera, spans := range response.Inventory {
			searched[camera] = searched[camera].Add(spans...)
		}
	}
	query := archivePositionQuery{archive.PositionQuery{Times: times, Searched: searched}, camera, area}
	positions, _, err := s.endpoints.archive.fixes.callIndexer(ctx, revision, camera, query)
	if err != nil {
		return positions, fmt.Errorf("search positions: %w", err)
	}
	return positions, nil
}

// UnreadablePositionsError is the error of a search whose result is valid, but may lack positions of these cameras.
type UnreadablePositionsError []media.CameraID

func (e UnreadablePositionsError) Error() string {
	return fmt.Sprintf("positions of %d cameras cannot be read", len(e))
}

func (UnreadablePositionsError) Unwrap() error { return ErrUnavailable }

func checkReadable(archived archive.Positions) error {
	if len(archived.Unreadable) == 0 {
		return nil
	}
	return UnreadablePositionsError(archived.Unreadable)
}

// selectArchived returns the archived part of stored. Without an answer, nothing counts as archived.
func (s *Service) selectArchived(ctx context.Context, stored store.Inventory) store.Inventory {
	archived, _ := s.fetchArchived(ctx, s.getArchiveRevision(), slices.Collect(maps.Keys(stored)), stored)
	return intersectInventories(stored, archived.Spans)
}

// fetchArchiveChanges returns no camera for a cluster without an archive.
func (s *Service) fetchArchiveChanges(ctx context.Context, revision control.Revision, cursor archive.Cursor) (changes archive.Changes, err error) {
	if revision != 0 {
		changes, _, err = s.endpoints.archive.changes.callIndexer(ctx, revision, 0, cursor)
	}
	return changes, err
}

// fetchArchived returns the archived spans of cameras that overlap inventories, without the sequences that those have reused, and
// the cameras for which no node has answered. It is empty for a cluster without an archive.
func (s *Service) fetchArchived(
	ctx context.Context, revision control.Revision, cameras []media.CameraID, inventories ...store.Inventory,
) (_ archive.Inventory, failed []media.CameraID) {
	archived := archive.Inventory{Spans: store.Inventory{}, ExpiredBefore: map[media.CameraID]media.Timestamp{}}
	if revision == 0 || len(cameras) == 0 {
		return archived, nil
	}
	selection := make(map[media.CameraID]media.SequenceSet, len(cameras))
	for _, camera := range cameras {
		var selected media.SequenceSet
		for _, inventory := range inventories {
			for _, span := range inventory[camera] {
				selected.Add(span.Sequences)
			}
		}
		selection[camera] = selected
	}
	responses, failed := callIndexers(ctx, s.endpoints.archive.inventory, revision, selection)
	for _, response := range responses {
		maps.Copy(archived.ExpiredBefore, response.ExpiredBefore)
		for camera, spans := range response.Spans {
			for _, inventory := range inventories {
				for _, span := range inventory[camera] {
					if slices.ContainsFunc(spans.Overlapping(span.Sequences), func(other store.Span) bool { return reusesSequences(span, other) }) {
						spans = spans.Remove(span)
					}
				}
			}
			archived.Spans[camera] = spans
		}
	}
	return archived, failed
}
