package recording

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"iter"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
	"example.com/fieldcam/internal/store"
)

// ExportPublicKey returns the key that verifies this cluster's exports.
func (s *Service) ExportPublicKey() ed25519.PublicKey {
	return s.config.ExportKey.Public().(ed25519.PublicKey)
}

func validateExport(request export.Request) error {
	if len(request.Cameras) == 0 || len(request.Cameras) > export.MaxCameras {
		return fmt.Errorf("%w: an export has 1 to %d cameras, not %d", ErrInvalidArgument, export.MaxCameras, len(request.Cameras))
	}
	if len(request.CaseNumber) > MaxCaseNumberLength {
		return fmt.Errorf("%w: case_number has %d bytes, and the limit is %d", ErrInvalidArgument, len(request.CaseNumber), MaxCaseNumberLength)
	}
	isListed := map[media.CameraID]bool{}
	for _, camera := range request.Cameras {
		if isListed[camera.ID] {
			return fmt.Errorf("%w: camera %q is listed twice", ErrInvalidArgument, camera.Name)
		}
		isListed[camera.ID] = true
	}
	return validateTimes(request.Range)
}

// EstimateExportSize validates request and returns the approximate size of its video, assuming a steady
// bit rate. A client shows progress as the share of it that has arrived. It reads no disk.
func (s *Service) EstimateExportSize(ctx context.Context, request export.Request) (int64, error) {
	if err := validateExport(request); err != nil {
		return 0, err
	}
	var size float64
	for _, camera := range request.Cameras {
		c, err := s.fetchCoverage(ctx, camera.ID)
		if err != nil {
			return 0, err
		}
		for _, span := range c.readable {
			if span.Time.Overlaps(request.Range) {
				shared := min(span.Time.End, request.Range.End) - max(span.Time.Start, request.Range.Start)
				size += float64(span.Bytes) * float64(shared) / float64(span.Time.End-span.Time.Start)
			}
		}
	}
	return int64(size), nil
}

// Export streams a signed archive of the requested footage to w. It returns ErrInvalidArgument and
// ErrBusy before it writes anything. After any other error the archive is incomplete.
func (s *Service) Export(ctx context.Context, w io.Writer, request export.Request) error {
	if err := validateExport(request); err != nil {
		return err
	}
	if !s.exportSlots.TryAcquire(1) {
		return fmt.Errorf("%w: this node runs its limit of %d exports", ErrBusy, s.config.MaxExports)
	}
	defer s.exportSlots.Release(1)
	readTrack := func(camera media.CameraID, track media.Track, times media.TimeRange, addGap func(export.Gap)) iter.Seq2[media.Frame, error] {
		return func(yield func(media.Frame, error) bool) {
			r := replay{service: s, camera: camera, priority: store.PriorityExport, isOptional: track != media.TrackVideo}
			for item, err := range r.readSeries(ctx, times, track.Series()) {
				if gap := item.Gap; gap != nil {
					addGap(export.Gap{TimeRange: gap.TimeRange, State: string(gap.State), Track: item.GapTrack})
				} else if !yield(item.Frame, err) {
					return
				}
			}
		}
	}
	exporter := export.Exporter{ReadTrack: readTrack, Key: s.config.ExportKey, Now: s.getClusterTime()}
	return exporter.WriteArchive(w, request)
}
