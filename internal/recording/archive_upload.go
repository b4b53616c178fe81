package recording

import (
	"context"
	"errors"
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
	since    time.Time
	err      error
	failedAt time.Time
}

// describeFailure returns the text of err, or "". An attempt returns archive.ErrNoIndex at once, so one that is older than
// maxAge shows that a later attempt has passed that check and is still running.
func (u *uploadState) describeFailure(maxAge time.Duration) string {
	switch {
	case u.err == nil:
		return ""
	case errors.Is(u.err, archive.ErrNoIndex) && time.Since(u.failedAt) > maxAge:
		return "an upload or its read-back is still running"
	}
	return u.err.Error()
}

// minGrowingPeriods is the number of consecutive periods with a growing backlog after which uploads are too slow.
const minGrowingPeriods = 3

// backlogTrend follows the footage that a node has to upload at the start of each period.
type backlogTrend struct {
	// previousBytes is zero once that backlog has been uploaded.
	previousBytes int64
	growthCount   int
}

func (t *backlogTrend) startPeriod(backlog store.Inventory) (isTooSlow bool) {
	var bytes int64
	for _, spans := range backlog {
		bytes += spans.Bytes()
	}
	if t.growthCount++; t.previousBytes == 0 || bytes <= t.previousBytes {
		t.growthCount = 0
	}
	t.previousBytes = bytes
	return t.growthCount >= minGrowingPeriods
}

// runUploads takes this node's share of the frames that the archive lacks once per ObjectDuration. It uploads the
// newest of every camera first, and older ones for as long as the period lasts. The loss of a node preempts that: the frames
// that have no other copy are uploaded at once, and the next period starts after them.
func (s *Service) runUploads(ctx context.Context) {
	duration := s.config.Archive.ObjectDuration
	uploader := archive.Uploader{Archive: s.archive, ReadBack: s.readBackObjects, ObjectDuration: duration, MemoryBytes: s.config.Archive.MemoryBytes}
	var nextPeriod time.Time
	var trend backlogTrend
	var lostNodeCount int
	var selectsSingleCopies bool
	uploader.IsPreempted = func() bool { return s.latest.Load().countLostNodes(lostNodeCount) > lostNodeCount }
	for pause := s.getArchiveInterval(); wait.Sleep(ctx, pause) == nil; {
		s.upload.CompareAndSwap(nil, &uploadState{since: time.Now()})
		var hasUploaded bool
		var err error
		view, previousCount := s.latest.Load(), lostNodeCount
		if lostNodeCount = view.countLostNodes(previousCount); lostNodeCount > previousCount {
			selectsSingleCopies, nextPeriod = true, time.Time{}
		}
		if time.Now().After(nextPeriod) && view.status.CheckedAt != 0 && !view.awaitsNode {
			backlog := s.selectUploads(ctx, view, selectsSingleCopies)
			if err = uploader.SetPending(backlog); err == nil {
				s.isUploadTooSlow.Store(trend.startPeriod(backlog))
				nextPeriod = time.Now().Add(duration)
			}
		}
		if err == nil {
			hasUploaded, err = uploader.UploadNewest(ctx)
		}
		pause = s.getArchiveInterval()
		if previous := s.upload.Load(); err != nil {
			selectsSingleCopies = false // Otherwise one frame that keeps failing would exclude the others from all later periods.
			if s.upload.Store(&uploadState{previous.since, err, time.Now()}); previous.err == nil && ctx.Err() == nil && s.getArchiveRevision() != 0 {
				s.config.Logger.Warn("upload to the archive failed and will be repeated", "error", err)
			}
			continue
		} else if failure := uploader.GetFailure(); failure != nil {
			s.upload.Store(&uploadState{previous.since, failure, time.Now()})
		} else {
			s.upload.Store(nil)
		}
		if hasUploaded {
			pause = 0
		} else if trend.previousBytes = 0; selectsSingleCopies {
			selectsSingleCopies, nextPeriod = false, time.Time{}
		}
	}
}

// countLostNodes returns the number of nodes that have been absent for Config.RepairDelay, or previousCount while one
// is still expected back.
func (v *clusterView) countLostNodes(previousCount int) int {
	if v.expectsNode {
		return previousCount
	}
	return len(v.currentInventories) - len(v.archiveReports)
}

// selectUploads returns the unexpired frames for which this node is the preferred holder or, with
// selectsSingleCopies, the only present one.
func (s *Service) selectUploads(ctx context.Context, view *clusterView, selectsSingleCopies bool) store.Inventory {
	selected, policy, histories := store.Inventory{}, s.buildPolicy(), s.config.Store.ListHistories()
	for camera, spans := range view.inventories[s.self] {
		spans = slices.Clone(spans).Remove(view.archived[camera]...)
		for node, inventory := range view.currentInventories {
			_, isPresent := view.archiveReports[node]
			if selectsSingleCopies && isPresent && node != s.self || view.scoreUploader(node, camera) > view.scoreUploader(s.self, camera) {
				spans = spans.Remove(inventory[camera]...)
			}
		}
		if len(spans) > 0 {
			expiry := s.extendHolds(ctx, camera, policy(camera), false)
			expiry.Estimates = slices.Concat(histories[camera].Estimates, listEstimates(view.nodes, camera))
			selected[camera] = removeExpired(spans, expiry)
		}
	}
	return selected
}

// scoreUploader orders the holders of a camera by hash, except that one that is absent, stalled or building its index yields.
func (v *clusterView) scoreUploader(node mesh.NodeID, camera media.CameraID) float64 {
	report, hash := v.archiveReports[node], store.ScorePlacement(camera, uint64(node)<<16|1, 1)
	return float64(computeRank(report.IsConfigured, report.HasIndex, !report.IsStalled)) + hash/(1+hash)
}
