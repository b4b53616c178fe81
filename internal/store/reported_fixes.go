package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/pebblemonitor"
)

// MaxReportedFixInterval is the longest time between two reported fixes that counts as covered.
const MaxReportedFixInterval = 15 * time.Second

// maxPendingFixes bounds the reported fixes in memory to about 50 MiB. It is a minute of 17,000 moving cameras.
const maxPendingFixes = 1 << 20

// ReportedFixes keeps the positions that cameras report while they defer their footage, until that footage arrives or expires. They
// have the keys of the position index, in a database of their own. It is safe for concurrent use.
type ReportedFixes struct {
	store *Store
	parts []*reportedPart

	mutex sync.Mutex
	// pending have not been written. Its elements are not modified.
	pending []Fix
}

// reportedPart is the database on one disk, which its first write creates.
type reportedPart struct {
	disk  *disk
	index *index
	// writeMutex serializes the changes of index, and guards isOpen and isClosed.
	writeMutex       sync.Mutex
	isOpen, isClosed bool
	// times is immutable. It has the sorted times that index covers of each camera.
	times atomic.Pointer[map[media.CameraID][]media.TimeRange]
}

func newReportedFixes(s *Store) *ReportedFixes {
	r := &ReportedFixes{store: s}
	for _, d := range s.disks {
		part := &reportedPart{disk: d, index: &index{directory: d.directory, name: "reported", logger: d.logger, runUntilStalled: d.runUntilStalled}}
		part.times.Store(&map[media.CameraID][]media.TimeRange{})
		r.parts = append(r.parts, part)
	}
	return r
}

// ReportedFixes returns the store's reported positions.
func (s *Store) ReportedFixes() *ReportedFixes { return s.reported }

// AddFixes keeps fixes in memory until Flush. It drops those beyond maxPendingFixes.
func (r *ReportedFixes) AddFixes(fixes []Fix) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := min(len(fixes), maxPendingFixes-len(r.pending))
	r.pending = append(r.pending, fixes[:count]...)
	r.store.metrics.droppedFixes.Add(float64(len(fixes) - count))
}

func (r *ReportedFixes) listPending() []Fix {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pending
}

// addTimes returns ranges with added, merged across pauses of up to MaxReportedFixInterval. It may modify ranges.
func addTimes(ranges []media.TimeRange, added media.TimeRange) []media.TimeRange {
	first := sort.Search(len(ranges), func(i int) bool { return added.Start.Sub(ranges[i].End) <= MaxReportedFixInterval })
	last := first
	for ; last < len(ranges) && ranges[last].Start.Sub(added.End) <= MaxReportedFixInterval; last++ {
		added = joinTimes(added, ranges[last])
	}
	return slices.Replace(ranges, first, last, added)
}

func (f Fix) getTimes() media.TimeRange { return media.TimeRange{Start: f.Time, End: f.Time + 1} }

// removeTimes returns ranges without removed.
func removeTimes(ranges []media.TimeRange, removed media.TimeRange) (rest []media.TimeRange) {
	for _, r := range ranges {
		for _, part := range []media.TimeRange{{Start: r.Start, End: min(r.End, removed.Start)}, {Start: max(r.Start, removed.End), End: r.End}} {
			if part.Start < part.End {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// scanEntries calls visit with the key and the fixes of each entry in [start, end). It requires writeMutex.
func (p *reportedPart) scanEntries(start, end []byte, visit func(key []byte, fixes []Fix)) error {
	var fixes []Fix
	return p.index.viewPartial(start, end, func(key, value []byte) bool {
		fixes = slices.AppendSeq(fixes[:0], parseFixes(media.CameraID(getField(key[1:], 0)), value))
		visit(key, fixes)
		return true
	})
}

// open loads the database, and empties one that is damaged. It requires writeMutex.
func (p *reportedPart) open() error {
	if p.isOpen && !p.index.isInvalid() {
		return nil
	}
	times := map[media.CameraID][]media.TimeRange{}
	p.times.Store(&map[media.CameraID][]media.TimeRange{})
	p.index.close()
	err := p.index.openExisting()
	if err == nil {
		err = p.scanEntries(encodeKey(prefixFixes), encodeKey(prefixFixes+1), func(_ []byte, fixes []Fix) {
			for _, fix := range fixes {
				times[fix.Camera] = addTimes(times[fix.Camera], fix.getTimes())
			}
		})
	}
	if pebblemonitor.IsCorruption(err) && !isIOError(err) {
		p.disk.logger.Warn("discarding the damaged database of reported positions", "error", err)
		clear(times)
		err = p.index.deleteDatabase()
	}
	if p.isOpen = err == nil; p.isOpen {
		p.index.markComplete()
		p.times.Store(&times)
	}
	return err
}

// runChange calls change on the open database, unless an earlier call is still blocked.
func (p *reportedPart) runChange(ctx context.Context, change func() error) error {
	return p.disk.runUntilStalled(ctx, func(context.Context) error {
		if !p.writeMutex.TryLock() {
			return errStalled
		}
		defer p.writeMutex.Unlock()
		if p.isClosed {
			return fs.ErrClosed
		} else if err := p.open(); err != nil {
			return err
		}
		err := change()
		p.isOpen = err == nil // Otherwise times may differ from the database.
		return err
	})
}

// Flush writes the pending fixes to the first writable disk. After an error they stay pending. Calls of Flush and DeleteFixes must not overlap.
func (r *ReportedFixes) Flush(ctx context.Context) error {
	fixes := r.listPending()
	first := slices.IndexFunc(r.parts, func(p *reportedPart) bool { return p.disk.isWritable() })
	if len(fixes) == 0 || first < 0 {
		return nil // A store without a writable disk has its own alarm.
	}
	p := r.parts[first]
	err := p.runChange(ctx, func() error {
		// The ID keeps the entries of one camera and minute apart that several calls write.
		batch, times, update := table{segment: segmentID(time.Now().UnixNano())}, maps.Clone(*p.times.Load()), indexUpdate{}
		for _, fix := range fixes {
			batch.extents = append(batch.extents, extent{camera: fix.Camera, fixes: fix.Append(appendFields(nil, uint64(fix.Time)))})
			times[fix.Camera] = addTimes(slices.Clone(times[fix.Camera]), fix.getTimes())
		}
		addPositionEntries(update, batch)
		if err := p.index.applyUpdate(update); err != nil {
			return err
		}
		p.times.Store(&times)
		return nil
	})
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.pending = slices.Clone(r.pending[len(fixes):])
	}
	return err
}

// DeleteFixes deletes the entries, of up to a minute each, that lie within one of the times that listObsolete returns for their camera and for
// which isObsolete is true. It reads no others. It also opens the databases, which are not searched before its first call.
func (r *ReportedFixes) DeleteFixes(
	ctx context.Context, listObsolete func(media.CameraID) []media.TimeRange, isObsolete func(media.CameraID, media.TimeRange) bool,
) (err error) {
	for _, p := range r.parts {
		if p.disk.isWorking() {
			err = errors.Join(err, p.runChange(ctx, func() error { return p.deleteEntries(listObsolete, isObsolete) }))
		}
	}
	return err
}

func (p *reportedPart) deleteEntries(listObsolete func(media.CameraID) []media.TimeRange, isObsolete func(media.CameraID, media.TimeRange) bool) error {
	times, update := maps.Clone(*p.times.Load()), indexUpdate{}
	for camera, ranges := range times {
		for _, obsolete := range listObsolete(camera) {
			if !slices.ContainsFunc(ranges, obsolete.Overlaps) {
				continue
			}
			ranges = removeTimes(ranges, obsolete)
			start, end := encodeKey(prefixFixes, uint64(camera), getMinute(obsolete.Start)), encodeKey(prefixFixes, uint64(camera), getMinute(obsolete.End)+1)
			if err := p.scanEntries(start, end, func(key []byte, fixes []Fix) {
				entryTimes := media.TimeRange{Start: math.MaxInt64, End: math.MinInt64}
				for _, fix := range fixes {
					entryTimes = joinTimes(entryTimes, fix.getTimes())
				}
				if _, isDeleted := update[string(key)]; isDeleted || joinTimes(obsolete, entryTimes) == obsolete && isObsolete(camera, entryTimes) {
					update[string(key)], update[string(encodeKey(prefixBounds, getField(key[1:], 1), uint64(camera), getField(key[1:], 2)))] = nil, nil
					return
				}
				for _, fix := range fixes {
					ranges = addTimes(ranges, fix.getTimes())
				}
			}); err != nil {
				return err
			}
		}
		if times[camera] = ranges; len(ranges) == 0 {
			delete(times, camera)
		}
	}
	if len(update) == 0 {
		return nil
	}
	p.times.Store(&times)
	return p.index.applyUpdate(update)
}

func (r *ReportedFixes) close() {
	for _, p := range r.parts {
		p.writeMutex.Lock()
		p.index.close()
		p.isClosed = true
		p.writeMutex.Unlock()
	}
}
