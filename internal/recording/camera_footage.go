package recording

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// HasKnownFootage reports whether the last comparison of inventories found camera in the catalog or the archive. It does not block.
func (s *Service) HasKnownFootage(camera media.CameraID) bool {
	_, isArchived := s.latest.Load().archivedCameras[camera]
	return isArchived || s.IsInCatalog(camera)
}

// HasRecorded is HasKnownFootage, but queries the archive while a restore is unconfirmed. It then fails until a node has built its index.
func (s *Service) HasRecorded(ctx context.Context, camera media.CameraID) (bool, error) {
	if isKnown := s.HasKnownFootage(camera); isKnown || !s.hasUnconfirmedRestore.Load() {
		return isKnown, nil
	}
	return s.HasArchivedObjects(ctx, camera)
}

// ListKnownSpans returns the spans of camera in the catalog and the archive, unsorted. It fails if no node has an index of the archive.
func (s *Service) ListKnownSpans(ctx context.Context, camera media.CameraID) (_ []store.Span, err error) {
	known := s.latest.Load().catalog
	var archived store.CameraSummary
	if revision := s.getArchiveRevision(); revision != 0 {
		archived, _, err = callArchive(ctx, s.endpoints.archive.all, s.listArchiveReaders(), revision, camera)
	}
	return slices.Concat(known.Readable[camera], known.Missing[camera], archived.Spans), err
}
