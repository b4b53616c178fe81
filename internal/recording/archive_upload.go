package recording

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// uploadState describes the attempts of this node since its last successful upload.
type uploadState struct {
	since time.Time
	err   error
}

// runUploads takes this node's share of the frames that the archive lacks once per ObjectDuration. It uploads the
// newest of every camera first, and older ones for as long as the period lasts.
func (s *Service) runUploads(ctx context.Context) {
	duration := s.config.Archive.ObjectDuration
	uploader := archive.Uploader{Archive: s.archive, ReadBack: s.readBackObjects, ObjectDuration: duration, MemoryBytes: s.config.Archive.MemoryBytes}
	var nextPeriod time.Time
	for pause := s.getArchiveInterval(); wait.Sleep(ctx, pause) == nil; {
		s.upload.CompareAndSwap(nil, &uploadState{since: time.Now()})
		var hasUploaded bool
		var err error
		if view := s.latest.Load(); time.Now().After(nextPeriod) && view.status.CheckedAt != 0 && !view.awaitsNode {
			if err = uploader.SetPending(s.selectUploads(ctx, view)); err == nil {
				nextPeriod = time.Now().Add(duration)
			}
		}
		if err == nil {
			hasUploaded, err = uploader.UploadNewest(ctx)
		}
		pause = s.getArchiveInterval()
		if previous := s.upload.Load(); err != nil {
			if s.upload.Store(&uploadState{previous.since, err}); previous.err == nil && ctx.Err() == nil && s.getArchiveRevision() != 0 {
				s.config.Logger.Warn("upload to the archive failed and will be repeated", "error", err)
			}
		} else if s.upload.Store(nil); hasUploaded {
			pause = 0
		}
	}
}

// selectUploads returns the unexpired frames for which this node is the preferred holder.
func (s *Service) selectUploads(ctx context.Context, view *clusterView) store.Inventory {
	selected, policy, histories := store.Inventory{}, s.buildPolicy(), s.config.Store.ListHistories()
	for camera, spans := range view.inventories[s.self] {
		spans = slices.Clone(spans).Remove(view.archived[camera]...)
		for node, inventory := range view.currentInventories {
			if view.scoreUploader(node, camera) > view.scoreUploader(s.self, camera) {
				spans = spans.Remove(inventory[camera]...)
			}
		}
		if len(spans) > 0 {
			expiry := s.extendHolds(ctx, camera, policy(camera), false)
			expiry.Estimates = histories[camera].Estimates
			selected[camera] = removeExpired(spans, expiry)
		}
	}
	return selected
}

// scoreUploader orders the holders of a camera by hash, except that one that is absent or stalled yields to the other.
func (v *clusterView) scoreUploader(node mesh.NodeID, camera media.CameraID) float64 {
	report, hash := v.archiveReports[node], store.ScorePlacement(camera, uint64(node)<<16|1, 1)
	return float64(computeRank(report.IsConfigured, !report.IsStalled)) + hash/(1+hash)
}
