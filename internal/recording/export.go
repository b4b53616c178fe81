package recording

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"iter"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// ExportPublicKey returns the key that verifies this cluster's exports.
func (s *Service) ExportPublicKey() ed25519.PublicKey {
	return s.config.ExportKey.Public().(ed25519.PublicKey)
}

func validateExport(request export.Request) error {
	if len(request.Cameras) == 0 || len(request.Cameras) > export.MaxCameras {
		return fmt.Errorf("%w: an export has 1 to %d cameras, not %d", footage.ErrInvalidArgument, export.MaxCameras, len(request.Cameras))
	}
	if len(request.CaseNumber) > retention.MaxCaseNumberLength {
		return fmt.Errorf("%w: case_number has %d bytes, and the limit is %d", footage.ErrInvalidArgument, len(request.CaseNumber), retention.MaxCaseNumberLength)
	}
	isListed := map[media.CameraID]bool{}
	for _, camera := range request.Cameras {
		if isListed[camera.ID] {
			return fmt.Errorf("%w: camera %q is listed twice", footage.ErrInvalidArgument, camera.Name)
		}
		isListed[camera.ID] = true
	}
	return footage.ValidateTimes(request.Range)
}

// EstimateExportSize validates request and returns the approximate size of its video, assuming a steady
// bit rate. A client shows progress as the share of it that has arrived. It reads no disk.
func (s *Service) EstimateExportSize(ctx context.Context, request export.Request) (int64, error) {
	if err := validateExport(request); err != nil {
		return 0, err
	}
	var size int64
	for _, camera := range request.Cameras {
		c, err := s.fetchCoverage(ctx, driver.CoverageQuery{Camera: camera.ID, Times: request.Range, HidesExpired: true})
		if err != nil {
			return 0, err
		}
		for _, span := range c.Readable {
			size += footage.EstimateBytes(span, request.Range)
		}
	}
	return size, nil
}

// Export streams a signed archive of the requested footage to w. It returns ErrInvalidArgument before it
// writes anything. After any other error the archive is incomplete.
func (s *Service) Export(ctx context.Context, w io.Writer, request export.Request) error {
	if err := validateExport(request); err != nil {
		return err
	}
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
	exporter := export.Exporter{ReadTrack: readTrack, Key: s.config.ExportKey, Now: s.GetClusterTime()}
	return exporter.WriteArchive(w, request)
}
