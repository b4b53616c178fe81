package store

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/fieldcam/internal/media"
)

const (
	// maxConsecutiveErrors is the number of failed writes in a row after which a disk has failed.
	maxConsecutiveErrors = 3
	maxReservedBytes     = 1 << 30
)

// disk is one data directory. It shares no file with the others, so its loss costs only its own
// copies.
//
// Lock order: commitMutex, maintenanceMutex, mutex. Only the first two are held during I/O.
type disk struct {
	store         *Store
	dataDirectory string
	directory     directory
	index         *index
	logger        *slog.Logger
	readSlots     [priorityCount]*semaphore.Weighted
	// packReaderCount counts the calls of WritePacks that are reading the disk.
	packReaderCount atomic.Int32

	// commitMutex serializes commits and guards the fields below.
	commitMutex         sync.Mutex
	directoryLock       io.Closer
	writer              *segmentWriter
	active              *unindexedSegment
	staging             stagingBuffer
	consecutiveErrors   int
	commitsSinceFailure int
	lastWrite           time.Time

	// maintenanceMutex serializes all changes to table files and the index.
	maintenanceMutex sync.Mutex
	// needsLoad is set until cameras and the index agree with the files.
	needsLoad bool

	mutex       sync.RWMutex
	cameras     cameraRecords // every durable frame, indexed or not
	unindexed   []*unindexedSegment
	lastSegment segmentID
	// corruptOffsets holds the extents that failed a read and await removal.
	corruptOffsets map[segmentID]map[int64]bool

	// evictionRetries has the time before which Store.Evict, its only user, skips a segment.
	evictionRetries map[segmentID]time.Time

	// queue is guarded by Store.queueMutex.
	queue *batch
	// busySince is when the writer goroutine began its current I/O, or nil.
	busySince atomic.Pointer[time.Time]
	// inFlight is the batch being written.
	inFlight                            atomic.Pointer[batch]
	commitRequests, maintenanceRequests chan struct{}
	isFull, isFailed, isStalled         atomic.Bool
	totalBytes, freeBytes               atomic.Int64
}

// unindexedSegment is a segment whose extents are listed in memory: the one being written, and any
// that await indexing. Its fields are guarded by disk.mutex and constant once it is closed.
type unindexedSegment struct {
	id          segmentID
	createdAt   time.Time
	size        int64
	extents     map[media.CameraID][]extent
	extentCount int
	isClosed    bool
}

func (u *unindexedSegment) addExtents(extents []extent, size int64) {
	if u.extents == nil {
		u.extents = map[media.CameraID][]extent{}
	}
	for _, e := range extents {
		u.extents[e.camera] = append(u.extents[e.camera], e)
	}
	u.extentCount += len(extents)
	u.size = size
}

func newDisk(store *Store, dataDirectory string) *disk {
	d := &disk{
		store:               store,
		dataDirectory:       dataDirectory,
		directory:           newDirectory(store.config.FS, dataDirectory),
		logger:              store.config.Logger.With("data_directory", dataDirectory),
		cameras:             cameraRecords{},
		corruptOffsets:      map[segmentID]map[int64]bool{},
		evictionRetries:     map[segmentID]time.Time{},
		commitRequests:      make(chan struct{}, 1),
		maintenanceRequests: make(chan struct{}, 1),
		lastWrite:           time.Now(),
	}
	d.index = &index{directory: d.directory, logger: d.logger}
	for priority, count := range readSlotCounts {
		d.readSlots[priority] = semaphore.NewWeighted(count)
	}
	return d
}

func (d *disk) isWorking() bool  { return !d.isFailed.Load() && !d.isStalled.Load() }
func (d *disk) isWritable() bool { return d.isWorking() && !d.isFull.Load() }

func (d *disk) allocateSegmentID() segmentID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastSegment = max(d.lastSegment+1, segmentID(time.Now().UnixNano()))
	return d.lastSegment
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// recordWriteResult updates the disk's state after a commit or a probe. It requires commitMutex.
func (d *disk) recordWriteResult(err error) {
	d.lastWrite = time.Now()
	if err == nil {
		d.consecutiveErrors = 0
		return
	}
	d.logger.Error("write to data directory failed", "error", err)
	d.store.metrics.writeErrors.Inc()
	if isOutOfSpace(err) {
		d.isFull.Store(true)
	} else if d.consecutiveErrors++; d.consecutiveErrors >= maxConsecutiveErrors {
		d.isFailed.Store(true)
	}
}

// refreshUsage reads the free space and updates isFull. It requires commitMutex.
func (d *disk) refreshUsage() {
	hasRoom := true
	// A file system that reports no usage is full only when a write says so.
	if usage, err := d.directory.fs.GetDiskUsage(d.directory.path); err == nil {
		reserved := cmp.Or(d.store.config.ReservedBytes, min(maxReservedBytes, int64(usage.TotalBytes/20)))
		free := int64(usage.AvailBytes) - reserved
		d.totalBytes.Store(int64(usage.TotalBytes))
		d.freeBytes.Store(max(free, 0))
		// The margin keeps cameras from moving back and forth at the limit.
		hasRoom = free > reserved/4 || free > 0 && !d.isFull.Load()
	}
	switch {
	case !hasRoom && !d.isFull.Swap(true):
		d.logger.Error("data directory is full")
	case hasRoom && d.isFull.Load() && d.directory.probeWrite() == nil:
		d.isFull.Store(false)
		d.logger.Info("data directory has free space again")
	}
}

func (d *disk) getStatus() DiskStatus {
	status := DiskStatus{
		Directory: d.dataDirectory, TotalBytes: d.totalBytes.Load(), FreeBytes: d.freeBytes.Load(),
		Full: d.isFull.Load(), Stalled: d.isStalled.Load(), Failed: d.isFailed.Load(),
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, record := range d.cameras {
		status.RecordedBytes += record.spans.Bytes()
	}
	return status
}

// closeFiles releases the disk's files. It requires commitMutex and maintenanceMutex.
func (d *disk) closeFiles() (err error) {
	d.closeActiveSegment()
	d.index.close()
	if d.directoryLock != nil {
		err = d.directoryLock.Close()
		d.directoryLock = nil
	}
	return err
}
