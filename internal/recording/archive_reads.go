package recording

import (
	"context"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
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
	summary, node, err := s.SummarizeArchived(ctx, revision, c.query)
	if len(summary.Camera.Spans) > 0 || len(summary.Camera.UnreadableSpans) == 0 {
		c.archived, c.archiveReader = summary.Camera.Spans, node
	}
	c.separateReusedSequences()
	c.Readable = c.Readable.Add(c.archived...)
	c.Missing = c.Missing.Add(summary.Camera.UnreadableSpans...).Add(summary.Lost...)
	c.Estimates = append(c.Estimates, summary.Camera.Estimates...)
	c.DeletedBefore = max(c.DeletedBefore, summary.Camera.ExpiredBefore)
	c.IsComplete = c.IsComplete && err == nil
	c.IsExhaustive = c.IsExhaustive && err == nil && len(summary.Camera.UnreadableSpans.Remove(c.Readable...)) == 0
}

// separateReusedSequences keeps one of two spans, of the nodes and of the archive, that have different frames with one
// sequence: that which the query selects. If it selects both, c is incomplete.
func (c *coverage) separateReusedSequences() {
	c.archived = slices.DeleteFunc(c.archived, func(archived store.Span) bool {
		local := slices.DeleteFunc(slices.Clone(c.Readable.Overlapping(archived.Sequences)), func(span store.Span) bool { return !driver.ReusesSequences(span, archived) })
		if slices.ContainsFunc(local, func(span store.Span) bool { return span.Time.Overlaps(c.query.Times) }) {
			c.IsComplete = c.IsComplete && !archived.Time.Overlaps(c.query.Times)
			return true
		}
		c.Readable = c.Readable.Remove(local...)
		for node, spans := range c.byNode {
			c.byNode[node] = spans.Remove(local...)
		}
		return false
	})
}

// needsArchiveSeek reports whether frames that only the archive has may give a better point than best, which is that
// of the nodes. Footage on the nodes therefore replays without the bucket.
func (c *coverage) needsArchiveSeek(request driver.SeekRequest, best store.SeekPoint) bool {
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
	return holdingsResponse{request.selectSpans(inventory), s.GetRevision()}, nil
}

// searchArchive returns the fixes that the archive adds to a search that nodes have answered. What those nodes hold
// afterward they have searched, so a search within their footage does not need the bucket.
func (s *Service) searchArchive(
	ctx context.Context, nodes []mesh.NodeID, camera media.CameraID, area Area, times media.TimeRange,
) (archive.Positions, error) {
	revision, searched := s.GetRevision(), store.Inventory{}
	if revision == 0 {
		return archive.Positions{}, nil
	}
	for _, response := range s.endpoints.holdings.CallNodes(ctx, nodes, fixesRequest{camera, times}) {
		revision = max(revision, response.ArchiveRevision)
		for camera, spans := range response.Inventory {
			searched[camera] = searched[camera].Add(spans...)
		}
	}
	positions, err := s.SearchArchivedPositions(ctx, revision, archive.PositionQuery{Times: times, Searched: searched}, camera, area)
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

func (UnreadablePositionsError) Unwrap() error { return footage.ErrUnavailable }

func checkReadable(archived archive.Positions) error {
	if len(archived.Unreadable) == 0 {
		return nil
	}
	return UnreadablePositionsError(archived.Unreadable)
}
