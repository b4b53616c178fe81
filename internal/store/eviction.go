package store

import (
	"context"
	"maps"
	"math"
	"time"
)

const (
	// A disk needs space while less than 1/minFreeDivisor of it is free.
	minFreeDivisor = 20
	// Without a maxAge, recordings may take 1/maxCacheDivisor of the space that they could use. The rest is the buffer
	// for an outage of the archive, during which nothing can be evicted.
	maxCacheDivisor = 10
	// A segment that could not be evicted whole is examined again after 1/evictionRetryDivisor of the time recorded
	// after it, which bounds the cost of a long backlog. Its age would also count the time for which the disk was full.
	evictionRetryDivisor = 4
)

// Evict removes copies that are safe elsewhere, oldest first: from a disk that needs space, and from segments older
// than maxAge or, if that is zero, beyond the share of maxCacheDivisor. confirm, which is called concurrently, receives
// the frames of one segment and returns those that may go.
// Eviction is not expiry, so it does not change ExpiredBefore. Calls must not overlap.
func (s *Store) Evict(ctx context.Context, maxAge time.Duration, confirm func(context.Context, Inventory) (Inventory, error)) error {
	return s.visitWorkingDisks(ctx, func(ctx context.Context, d *disk) error {
		d.evictionMutex.Lock()
		defer d.evictionMutex.Unlock()
		isDue := func(id segmentID) bool {
			status := d.getStatus()
			exceedsShare := status.TotalBytes > 0 && status.RecordedBytes > (status.RecordedBytes+status.FreeBytes)/maxCacheDivisor
			return maxAge != 0 && id.computeAge() >= maxAge || maxAge == 0 && exceedsShare || status.Full || status.FreeBytes < status.TotalBytes/minFreeDivisor
		}
		// runMaintenance reports an error, which on a full disk must not prevent eviction.
		_ = d.closeAndIndex(func(active *unindexedSegment) bool { return maxAge != 0 && active.id.computeAge() >= maxAge })
		maps.DeleteFunc(d.evictionRetries, func(_ segmentID, retryAt time.Time) bool { return !time.Now().Before(retryAt) })
		ids, err := d.index.listTables(0, 1)
		if len(ids) > 0 && isDue(ids[0].segment) {
			ids, err = d.index.listTables(0, math.MaxInt)
		}
		for ; err == nil && len(ids) > 0 && isDue(ids[0].segment); ids = ids[1:] {
			if id := ids[0].segment; d.evictionRetries[id].IsZero() {
				recordedAfter := min(id.computeAge(), time.Duration(len(ids)-1)*s.config.SegmentDuration)
				d.evictionRetries[id] = time.Now().Add(recordedAfter / evictionRetryDivisor)
				err = d.evictSegment(ctx, id, confirm)
			}
		}
		return err
	})
}

func (id segmentID) computeAge() time.Duration { return time.Since(time.Unix(0, int64(id))) }

func (d *disk) evictSegment(ctx context.Context, id segmentID, confirm func(context.Context, Inventory) (Inventory, error)) error {
	d.maintenanceMutex.Lock()
	contents, err := d.readIndexedTable(id)
	d.maintenanceMutex.Unlock()
	if err != nil {
		return err
	}
	stored := Inventory{}
	for r := range splitRuns(id, contents.extents) {
		stored[r.camera] = append(stored[r.camera], r.Span)
	}
	confirmed, err := confirm(ctx, stored)
	if err != nil || len(confirmed) == 0 {
		return err
	}
	return d.deleteExtents(ctx, id, false, func(e *extent) bool {
		return len(SpanSet{e.Span}.Remove(confirmed[e.camera].Overlapping(e.Sequences)...)) == 0
	})
}
