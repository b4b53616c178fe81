package recording

import (
	"context"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// IsInCatalog reports whether the last comparison of inventories knew of any footage of camera, or its record lists another subcluster.
func (s *Service) IsInCatalog(camera media.CameraID) bool {
	view := s.latest.Load()
	if len(view.catalog.Readable[camera])+len(view.catalog.Missing[camera]) > 0 {
		return true
	}
	registration, _ := s.config.FindCamera(camera)
	if registration.Record == nil {
		return false
	}
	// Every record of a release without subclusters lists subcluster 0, even if its camera has never had a pair.
	current := registration.Record
	hasRecorded := current.Subcluster != view.catalog.Subcluster && !current.IsUnplaced && (current.Subcluster != 0 || current.IsAssigned())
	return hasRecorded || slices.ContainsFunc(current.FormerSubclusters, func(id control.SubclusterID) bool { return id != view.catalog.Subcluster })
}

// HasKnownFootage is IsInCatalog, or reports that the archive has camera. It does not block.
func (s *Service) HasKnownFootage(camera media.CameraID) bool {
	_, isArchived := s.latest.Load().archivedCameras[camera]
	return isArchived || s.IsInCatalog(camera)
}

// mayBeArchived is false if the last comparison of inventories found no object of camera.
func (s *Service) mayBeArchived(camera media.CameraID) bool {
	view := s.latest.Load()
	_, isArchived := view.archivedCameras[camera]
	return isArchived || s.getArchiveRevision() != 0 && view.archivedCameras == nil
}

// HasRecorded is HasKnownFootage, but asks the other subclusters, and the archive while a restore is unconfirmed. It then fails
// until a node has built its index.
func (s *Service) HasRecorded(ctx context.Context, camera media.CameraID) (bool, error) {
	if s.HasKnownFootage(camera) {
		return true, nil
	}
	if known, err := s.fetchWholeExcerpt(ctx, camera); err != nil || known.hasFootage() || !s.hasUnconfirmedRestore.Load() {
		return known.hasFootage(), err
	}
	return s.HasArchivedObjects(ctx, camera)
}

func (s *Service) fetchWholeExcerpt(ctx context.Context, camera media.CameraID) (excerpt, error) {
	known := s.fetchExcerpts(ctx, camera)(camera)
	if known.isPartial {
		return known, fmt.Errorf("%w: a subcluster that may have footage of camera %d does not answer", ErrUnavailable, camera)
	}
	return known, nil
}

// ListKnownSpans returns the spans of camera in the catalogs and the archive, unsorted. It fails if no node has an index of the archive.
func (s *Service) ListKnownSpans(ctx context.Context, camera media.CameraID) ([]store.Span, error) {
	known, err := s.fetchWholeExcerpt(ctx, camera)
	var archived store.CameraSummary
	if revision := s.getArchiveRevision(); revision != 0 && err == nil {
		archived, _, err = s.endpoints.archive.all.callIndexer(ctx, revision, camera, camera)
	}
	return slices.Concat(known.Readable, known.Missing, archived.Spans), err
}
