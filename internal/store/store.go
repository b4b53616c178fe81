package store

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// stallChecksPerTimeout is how many times per Config.StallTimeout the disks are checked.
const stallChecksPerTimeout = 20

// Store holds one node's recordings.
type Store struct {
	config   Config
	disks    []*disk
	metrics  *metrics
	reported *ReportedFixes

	// queueMutex guards the fields below and each disk's queue. No other lock is taken under it.
	queueMutex      sync.Mutex
	bufferedBytes   int64
	lastBatchLength int
	appendedBytes   int64
}

// Open recovers the data directories, creating those that do not exist. A directory that cannot be
// opened is marked as failed and tried again at each commit. Open fails if none can be opened, or if
// one belongs to another format version or cluster.
func Open(config Config) (*Store, error) {
	if len(config.Directories) == 0 {
		return nil, errors.New("open store: Directories is empty")
	}
	s := &Store{config: config.withDefaults()}
	for _, dataDirectory := range config.Directories {
		s.disks = append(s.disks, newDisk(s, dataDirectory))
	}
	s.metrics, s.reported = newMetrics(s), newReportedFixes(s)
	errs := s.openDisks()
	if err := errors.Join(errs...); errors.Is(err, errIncompatible) || !slices.Contains(errs, nil) {
		return nil, errors.Join(err, s.Close())
	} else if err != nil {
		s.config.Logger.Error("continuing without a data directory", "error", err)
	}
	return s, nil
}

// openDisks returns the result of each disk. Once one is open, it does not wait for those that are stalled, which
// continue to open.
func (s *Store) openDisks() []error {
	errs, results := make([]error, len(s.disks)), make([]chan error, len(s.disks))
	for i, d := range s.disks {
		errs[i], results[i] = errStalled, make(chan error, 1)
		d.isFailed.Store(true)
		d.commitMutex.Lock()
		go func() {
			defer d.commitMutex.Unlock()
			results[i] <- d.open()
		}()
	}
	for isWaiting := true; isWaiting; {
		isWaiting = false
		for i, d := range s.disks {
			if results[i] == nil {
				continue
			}
			select {
			case errs[i] = <-results[i]:
				results[i] = nil
			case <-time.After(s.config.StallTimeout / stallChecksPerTimeout):
				isWaiting = isWaiting || !d.isStalled.Load() || !slices.Contains(errs, nil)
			}
			d.detectStall()
		}
	}
	return errs
}

// Run commits, indexes and scrubs until ctx ends. It commits what is queued before it returns.
func (s *Store) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	for _, d := range s.disks {
		group.Go(func() { d.runWriter(ctx) })
		group.Go(func() { d.runMaintenance(ctx) })
		group.Go(func() { d.runScrubber(ctx) })
		group.Go(func() { d.runReadRetries(ctx) })
	}
	for wait.Sleep(ctx, s.config.StallTimeout/stallChecksPerTimeout) == nil {
		for _, d := range s.disks {
			d.detectStall()
		}
	}
	return nil
}

// Commit writes all queued frames now and calls Config.OnCommit before it returns.
func (s *Store) Commit() {
	for _, d := range s.disks {
		d.commitQueue()
	}
}

// Close releases the files, after Run has returned. It discards frames that are still queued.
func (s *Store) Close() (err error) {
	s.reported.close()
	for _, d := range s.disks {
		d.commitMutex.Lock()
		d.maintenanceMutex.Lock()
		err, d.isClosed = errors.Join(err, d.closeFiles()), true
		d.maintenanceMutex.Unlock()
		d.commitMutex.Unlock()
	}
	return err
}

// Health reports whether the store accepts frames. It takes no lock.
func (s *Store) Health() Health {
	if slices.ContainsFunc(s.disks, (*disk).isWritable) && !s.config.IsQuarantined() {
		return Health{}
	}
	isWorking := slices.ContainsFunc(s.disks, (*disk).isWorking)
	return Health{Stalled: !isWorking, Full: isWorking}
}

// HasUnreadableDisk reports whether a data directory has failed, is stalled or has files of unknown content. It takes no lock.
func (s *Store) HasUnreadableDisk() bool {
	return slices.ContainsFunc(s.disks, func(d *disk) bool { return !d.isWorking() || d.unloadedSegmentCount.Load() > 0 })
}

// Disks returns the status of each data directory.
func (s *Store) Disks() []DiskStatus {
	statuses := make([]DiskStatus, len(s.disks))
	for i, d := range s.disks {
		statuses[i] = d.getStatus()
	}
	return statuses
}

func (s *Store) listWorkingDisks() iter.Seq[*disk] {
	return func(yield func(*disk) bool) {
		for _, d := range s.disks {
			if d.isWorking() && !yield(d) {
				return
			}
		}
	}
}

// Contents is what a store holds of all cameras.
type Contents struct {
	// Readable are the durable frames that count as copies.
	Readable Inventory
	// Unreadable are the frames whose files may be intact, but whose disk has failed or stalled, or whose last read has
	// failed. A frame can be in both.
	Unreadable Inventory
	// IsIncomplete is set if a disk may hold frames that neither inventory lists.
	IsIncomplete bool
}

// ListContents answers from memory. A data directory is unreadable once it has failed, or has been stalled for longer
// than maxStall.
func (s *Store) ListContents(maxStall time.Duration) Contents {
	contents := newContents()
	for _, d := range s.disks {
		d.mutex.RLock()
		d.addToContents(&contents, maps.Keys(d.cameras), d.countsAsWorking(maxStall))
		d.mutex.RUnlock()
	}
	return contents
}

func newContents() Contents { return Contents{Readable: Inventory{}, Unreadable: Inventory{}} }

func (d *disk) countsAsWorking(maxStall time.Duration) bool {
	return !d.isFailed.Load() && (!d.isStalled.Load() || d.getBusyDuration() <= maxStall)
}

// addToContents requires d.mutex.
func (d *disk) addToContents(contents *Contents, cameras iter.Seq[media.CameraID], isWorking bool) {
	for camera := range cameras {
		if _, isListed := d.cameras[camera]; isListed {
			readable, unreadable := d.splitSpans(camera, isWorking)
			contents.Readable.addSpans(camera, readable)
			contents.Unreadable.addSpans(camera, unreadable)
		}
	}
	contents.IsIncomplete = contents.IsIncomplete || !isWorking || d.unloadedSegmentCount.Load() > 0
}

// Inventory returns Contents.Readable.
func (s *Store) Inventory(maxStall time.Duration) Inventory { return s.ListContents(maxStall).Readable }

func (d *disk) addToInventory(inventory Inventory) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for camera, record := range d.cameras {
		inventory.addSpans(camera, record.spans)
	}
}

func (i Inventory) addSpans(camera media.CameraID, spans SpanSet) {
	if len(spans) > 0 {
		i[camera] = i[camera].Add(spans...)
	}
}

// splitSpans divides the frames of camera on d. It requires mutex, and the results must not be modified.
func (d *disk) splitSpans(camera media.CameraID, isWorking bool) (readable, unreadable SpanSet) {
	readable, unreadable = d.cameras[camera].spans, d.unreadable.listSpans(camera)
	if !isWorking {
		readable, unreadable = nil, slices.Clone(readable)
	} else if len(unreadable) > 0 {
		readable = slices.Clone(readable).Remove(unreadable...)
	}
	return readable, unreadable.Add(d.unloadedSpans[camera]...)
}

// CameraHistory is what deciding on a camera's expiry needs to know of one node, beyond its Inventory.
type CameraHistory struct {
	Estimates Estimates `cbor:"1,keyasint,omitempty"`
	// ExpiredBefore is the end of the newest footage that retention has deleted.
	ExpiredBefore media.Timestamp `cbor:"2,keyasint,omitempty"`
}

// ListHistories returns the history of every camera for which it is not zero.
func (s *Store) ListHistories() map[media.CameraID]CameraHistory {
	histories := map[media.CameraID]CameraHistory{}
	for _, d := range s.disks {
		d.mutex.RLock()
		d.addToHistories(histories, maps.Keys(d.cameras))
		d.mutex.RUnlock()
	}
	return histories
}

// addToHistories requires d.mutex.
func (d *disk) addToHistories(histories map[media.CameraID]CameraHistory, cameras iter.Seq[media.CameraID]) {
	for camera := range cameras {
		if known, record := histories[camera], d.cameras[camera]; len(record.estimates) > 0 || record.expiredBefore != 0 {
			histories[camera] = CameraHistory{append(known.Estimates, record.estimates...), max(known.ExpiredBefore, record.expiredBefore)}
		}
	}
}

// CameraSummary describes what a node holds of one camera.
type CameraSummary struct {
	// Spans are the readable frames on working data directories, and UnreadableSpans the others.
	Spans           SpanSet `cbor:"1,keyasint"`
	UnreadableSpans SpanSet `cbor:"2,keyasint"`
	// ExpiredBefore is the end of the newest footage that retention has deleted.
	ExpiredBefore media.Timestamp `cbor:"3,keyasint"`
	Estimates     Estimates       `cbor:"4,keyasint"`
}

// SummarizeCamera describes the durable frames of camera, from memory.
func (s *Store) SummarizeCamera(camera media.CameraID) (summary CameraSummary) {
	for _, d := range s.disks {
		d.mutex.RLock()
		record := d.cameras[camera]
		readable, unreadable := d.splitSpans(camera, d.isWorking())
		summary.Spans, summary.UnreadableSpans = summary.Spans.Add(readable...), summary.UnreadableSpans.Add(unreadable...)
		summary.Estimates = append(summary.Estimates, record.estimates...)
		summary.ExpiredBefore = max(summary.ExpiredBefore, record.expiredBefore)
		d.mutex.RUnlock()
	}
	return summary
}

// Sequences returns the sequences of camera that are durable on working data directories.
func (s *Store) Sequences(camera media.CameraID) media.SequenceSet {
	return s.SummarizeCamera(camera).Spans.ListSequences()
}
