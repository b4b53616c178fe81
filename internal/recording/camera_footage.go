package recording

import (
	"context"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// IsInCatalog reports whether the last comparison of inventories knew of any footage of camera, or its record lists another subcluster.
func (s *Service) IsInCatalog(camera media.CameraID) bool {
	view := s.GetView()
	if len(view.Catalog.Readable[camera])+len(view.Catalog.Missing[camera]) > 0 {
		return true
	}
	registration, _ := s.config.FindCamera(camera)
	if registration.Record == nil {
		return false
	}
	// Every record of a release without subclusters lists subcluster 0, even if its camera has never had a pair.
	current := registration.Record
	hasRecorded := current.Subcluster != view.Catalog.Subcluster && !current.IsUnplaced && (current.Subcluster != 0 || current.IsAssigned())
	return hasRecorded || slices.ContainsFunc(current.FormerSubclusters, func(id control.SubclusterID) bool { return id != view.Catalog.Subcluster })
}

// HasKnownFootage is IsInCatalog, or reports that the archive has camera. It does not block.
func (s *Service) HasKnownFootage(camera media.CameraID) bool {
	_, isArchived := s.GetView().ArchivedCameras[camera]
	return isArchived || s.IsInCatalog(camera)
}

// mayBeArchived is false if the last comparison of inventories found no object of camera.
func (s *Service) mayBeArchived(camera media.CameraID) bool {
	view := s.GetView()
	_, isArchived := view.ArchivedCameras[camera]
	return isArchived || s.GetRevision() != 0 && view.ArchivedCameras == nil
}

// HasRecorded is HasKnownFootage, but asks the other subclusters, and the archive while a restore is unconfirmed. It then fails
// until a node has built its index.
func (s *Service) HasRecorded(ctx context.Context, camera media.CameraID) (bool, error) {
	if s.HasKnownFootage(camera) {
		return true, nil
	}
	if known, err := s.fetchWholeExcerpt(ctx, camera); err != nil || known.HasFootage() || !s.HasUnconfirmedRestore() {
		return known.HasFootage(), err
	}
	return s.HasArchivedObjects(ctx, camera)
}

func (s *Service) fetchWholeExcerpt(ctx context.Context, camera media.CameraID) (footage.Excerpt, error) {
	known := s.FetchExcerpts(ctx, camera)(camera)
	if known.IsPartial {
		return known, fmt.Errorf("%w: a subcluster that may have footage of camera %d does not answer", footage.ErrUnavailable, camera)
	}
	return known, nil
}

// ListKnownSpans returns the spans of camera in the catalogs and the archive, unsorted. It fails if no node has an index of the archive.
func (s *Service) ListKnownSpans(ctx context.Context, camera media.CameraID) ([]store.Span, error) {
	known, err := s.fetchWholeExcerpt(ctx, camera)
	var archived store.CameraSummary
	if err == nil {
		archived, err = s.ListArchived(ctx, camera)
	}
	return slices.Concat(known.Readable, known.Missing, archived.Spans), err
}
