package driver

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// FetchSummary returns the zero summary in a cluster without an archive.
func (d *Driver) FetchSummary(ctx context.Context, revision control.Revision, query CoverageQuery) (summary archive.Summary, err error) {
	if d.GetRevision() != 0 {
		summary, _, err = d.SummarizeArchived(ctx, revision, query)
	}
	return summary, err
}

// HasArchivedObjects reports whether the archive lists an object of camera, also one that is lost or has expired.
func (d *Driver) HasArchivedObjects(ctx context.Context, camera media.CameraID) (bool, error) {
	summary, err := d.FetchSummary(ctx, d.GetRevision(), CoverageQuery{Camera: camera, Times: footage.AllTimes})
	return len(summary.Camera.Spans)+len(summary.Camera.UnreadableSpans)+len(summary.Lost) > 0, err
}

// SelectArchived returns the archived part of stored. Without an answer, nothing counts as archived.
func (d *Driver) SelectArchived(ctx context.Context, stored store.Inventory) store.Inventory {
	archived, _ := d.FetchArchived(ctx, d.GetRevision(), slices.Collect(maps.Keys(stored)), stored)
	return footage.IntersectInventories(stored, archived.Spans)
}

// FetchChanges returns no camera for a cluster without an archive.
func (d *Driver) FetchChanges(ctx context.Context, revision control.Revision, cursor archive.Cursor) (changes archive.Changes, err error) {
	if revision != 0 {
		changes, _, err = d.endpoints.changes.callIndexer(ctx, revision, 0, cursor)
	}
	return changes, err
}

// FetchArchived returns the archived spans of cameras that overlap inventories, without the sequences that those have reused, and
// the cameras for which no node has answered. It is empty for a cluster without an archive.
func (d *Driver) FetchArchived(
	ctx context.Context, revision control.Revision, cameras []media.CameraID, inventories ...store.Inventory,
) (_ archive.Inventory, failed []media.CameraID) {
	archived := archive.Inventory{Spans: store.Inventory{}, Inherited: store.Inventory{}, ExpiredBefore: map[media.CameraID]media.Timestamp{}}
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
	responses, failed := callIndexers(ctx, d.endpoints.inventory, revision, selection)
	for _, response := range responses {
		maps.Copy(archived.Inherited, response.Inherited)
		maps.Copy(archived.ExpiredBefore, response.ExpiredBefore)
		for camera, spans := range response.Spans {
			for _, inventory := range inventories {
				for _, span := range inventory[camera] {
					if slices.ContainsFunc(spans.Overlapping(span.Sequences), func(other store.Span) bool { return ReusesSequences(span, other) }) {
						spans = spans.Remove(span)
					}
				}
			}
			archived.Spans[camera] = spans
		}
	}
	return archived, failed
}

// SummarizeArchived returns what the archive has of the camera of query, as of revision or later, and the node that can read it.
func (d *Driver) SummarizeArchived(ctx context.Context, revision control.Revision, query CoverageQuery) (archive.Summary, mesh.NodeID, error) {
	return d.endpoints.summary.callIndexer(ctx, revision, query.Camera, query)
}

// ListArchived returns all archived spans of camera, including those that have expired.
func (d *Driver) ListArchived(ctx context.Context, camera media.CameraID) (summary store.CameraSummary, err error) {
	if revision := d.GetRevision(); revision != 0 {
		summary, _, err = d.endpoints.all.callIndexer(ctx, revision, camera, camera)
	}
	return summary, err
}

// FindArchivedSeekPoint is store.Store.FindSeekPoint for the archive.
func (d *Driver) FindArchivedSeekPoint(ctx context.Context, request SeekRequest) (store.SeekPoint, error) {
	point, _, err := d.endpoints.seek.callIndexer(ctx, d.GetRevision(), request.Camera, request)
	return point, err
}

// SearchArchivedPositions returns the fixes of camera or, if that is zero, those of this subcluster's sightings in area.
func (d *Driver) SearchArchivedPositions(
	ctx context.Context, revision control.Revision, query archive.PositionQuery, camera media.CameraID, area store.Area,
) (archive.Positions, error) {
	positions, _, err := d.endpoints.fixes.callIndexer(ctx, revision, camera, archivePositionQuery{query, camera, area})
	return positions, err
}

// CoverageQuery selects a coverage. Times and HidesExpired concern only the archive, whose footage is too much to list
// and whose objects outlast their expired parts.
type CoverageQuery struct {
	Camera       media.CameraID
	Times        media.TimeRange
	HidesExpired bool
}

// verificationTimeout applies to the objects that overlap what one node holds of one camera.
const verificationTimeout = time.Hour

func (d *Driver) handleConfirmArchived(ctx context.Context, stored store.Inventory) (store.Inventory, error) {
	if !d.archive.HasBucket() {
		return nil, archive.ErrNoBucket
	}
	return d.archive.ConfirmArchived(ctx, stored)
}

// confirmArchived is archive.Archive.ConfirmArchived for the cameras of any subcluster. This node reads those of its own.
func (d *Driver) confirmArchived(ctx context.Context, stored store.Inventory) (store.Inventory, error) {
	indexers, err := d.archive.FindIndexers(slices.Collect(maps.Keys(stored))...)
	if err != nil {
		return nil, err
	}
	confirmed, err := d.archive.ConfirmArchived(ctx, stored)
	if err != nil || len(indexers) == 0 {
		return confirmed, err
	}
	foreign := footage.ReplaceEntries(store.Inventory{}, slices.Collect(maps.Keys(indexers)), stored)
	// The frames of a subcluster that does not answer stay on the disk.
	responses, _ := callIndexers(ctx, d.endpoints.confirm, d.GetRevision(), foreign)
	return footage.MergeInventories(append(responses, confirmed)...), nil
}

// RemoveVerified returns stored without the frames that eviction would accept as archived now.
func (d *Driver) RemoveVerified(ctx context.Context, stored store.Inventory) store.Inventory {
	verified := store.Inventory{}
	for camera, spans := range d.SelectArchived(ctx, stored) {
		confirmed, _, _ := d.endpoints.confirm.callIndexer(ctx, d.GetRevision(), camera, store.Inventory{camera: spans})
		verified[camera] = confirmed[camera]
	}
	return footage.SubtractInventory(stored, verified)
}

// SeekRequest has the arguments of store.Store.FindSeekPoint.
type SeekRequest struct {
	Camera    media.CameraID
	Sequences media.SequenceRange
	Target    media.Timestamp
}

// MaxFixes is the largest result of ListFixes: 27 hours at one fix per second.
const MaxFixes = 100_000

// ReusesSequences is archive.ReusesSequences for spans that may have been cut. Events are not ordered by time, so the
// times of such a span of them prove nothing.
func ReusesSequences(a, b store.Span) bool {
	return a.Sequences.Start.Series() != media.SeriesEvent && archive.ReusesSequences(a, b)
}
