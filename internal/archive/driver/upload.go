package driver

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/recording/retention"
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
func (d *Driver) runUploads(ctx context.Context) {
	duration := d.config.Settings.ObjectDuration
	uploader := archive.Uploader{Archive: d.archive, ReadBack: d.readBackObjects, ObjectDuration: duration, MemoryBytes: d.config.Settings.MemoryBytes}
	var nextPeriod time.Time
	var trend backlogTrend
	var lostNodeCount int
	var selectsSingleCopies bool
	uploader.IsPreempted = func() bool { return d.config.GetComparison().CountLostNodes(lostNodeCount) > lostNodeCount }
	for pause := d.getPollInterval(); wait.Sleep(ctx, pause) == nil; {
		if d.archive.IsQuarantined() {
			continue
		}
		d.upload.CompareAndSwap(nil, &uploadState{since: time.Now()})
		var hasUploaded bool
		var err error
		view, previousCount := d.config.GetComparison(), lostNodeCount
		if lostNodeCount = view.CountLostNodes(previousCount); lostNodeCount > previousCount {
			selectsSingleCopies, nextPeriod = true, time.Time{}
		}
		if time.Now().After(nextPeriod) && view.HasTwoRounds && !view.AwaitsNode {
			backlog := d.selectUploads(ctx, view, selectsSingleCopies)
			if err = uploader.SetPending(backlog); err == nil {
				d.isUploadTooSlow.Store(trend.startPeriod(backlog))
				nextPeriod = time.Now().Add(duration)
			}
		}
		if err == nil {
			hasUploaded, err = uploader.UploadNewest(ctx)
		}
		pause = d.getPollInterval()
		if previous := d.upload.Load(); err != nil {
			selectsSingleCopies = false // Otherwise one frame that keeps failing would exclude the others from all later periods.
			if d.upload.Store(&uploadState{previous.since, err, time.Now()}); previous.err == nil && ctx.Err() == nil && d.GetRevision() != 0 {
				d.config.Logger.Warn("upload to the archive failed and will be repeated", "error", err)
			}
			continue
		} else if failure := uploader.GetFailure(); failure != nil {
			d.upload.Store(&uploadState{previous.since, failure, time.Now()})
		} else {
			d.upload.Store(nil)
		}
		if hasUploaded {
			pause = 0
		} else if trend.previousBytes = 0; selectsSingleCopies {
			selectsSingleCopies, nextPeriod = false, time.Time{}
		}
	}
}

// selectUploads returns the unexpired frames for which this node is the preferred holder or, with
// selectsSingleCopies, the only present one.
func (d *Driver) selectUploads(ctx context.Context, view *Comparison, selectsSingleCopies bool) store.Inventory {
	selected, policy, histories := store.Inventory{}, d.retention.BuildPolicy(), d.config.Store.ListHistories()
	for camera, spans := range view.Inventories[d.self] {
		spans = slices.Clone(spans).Remove(view.Archived[camera]...)
		for node, inventory := range view.CurrentInventories {
			_, isPresent := view.Reports[node]
			if selectsSingleCopies && isPresent && node != d.self || view.scoreUploader(node, camera) > view.scoreUploader(d.self, camera) {
				spans = spans.Remove(inventory[camera]...)
			}
		}
		if len(spans) > 0 {
			expiry := d.retention.ExtendHolds(ctx, camera, policy(camera), false)
			expiry.Estimates = slices.Concat(histories[camera].Estimates, d.config.ListEstimates(camera))
			selected[camera] = retention.RemoveExpired(spans, expiry)
		}
	}
	return selected
}
