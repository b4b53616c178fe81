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

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"example.com/fieldcam/internal/media"
)

const (
	// maxConsecutiveErrors is the number of failed writes in a row after which a disk has failed.
	maxConsecutiveErrors = 3
	maxReservedBytes     = 1 << 30
	maxReserveFileBytes  = 16 << 20
	reserveFile          = "reserve"
)

// disk is one data directory. It shares no file with the others, so its loss costs only its own
// copies.
//
// Lock order: commitMutex, maintenanceMutex, mutex. Only the first two are held during I/O.
type disk struct {
	operationTimer
	store         *Store
	dataDirectory string
	directory     directory
	index         *index
	logger        *slog.Logger
	readSlots     [priorityCount]*semaphore.Weighted
	// packReaderCount counts the calls of WritePacks that are reading the disk.
	packReaderCount atomic.Int32
	commits         commitMeter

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
	// isClosed is set by Store.Close.
	isClosed bool
	// needsRebuild is set if the next load must not trust the index.
	needsRebuild bool
	// salvagedSegments are the unloaded segments whose readable frames were copied.
	salvagedSegments map[segmentID]bool

	mutex       sync.RWMutex
	cameras     cameraRecords // every durable frame, indexed or not
	unindexed   []*unindexedSegment
	lastSegment segmentID
	// corruptOffsets holds the extents that failed a read and await removal.
	corruptOffsets map[segmentID]map[int64]bool
	unreadable     unreadableSet
	// unloadedSpans are the frames that were listed before their segments became impossible to load.
	unloadedSpans Inventory
	changes       changeSet
	// recordedBytes is the size of the spans of cameras while isRecordedBytesCurrent is set.
	recordedBytes          int64
	isRecordedBytesCurrent bool

	hasUnreadableExtents, isUnreadableUnsaved, hasReserveFile atomic.Bool
	// unloadedSegmentCount counts the segment files that the last load could not read.
	unloadedSegmentCount atomic.Int64

	// These serialize the calls of SaveCatalog, DeleteExpired and Evict with one that was abandoned in a stall.
	catalogMutex, expiryMutex, evictionMutex sync.Mutex
	// evictionRetries has the time before which Store.Evict skips a segment. It is guarded by evictionMutex.
	evictionRetries map[segmentID]time.Time

	// queue is guarded by Store.queueMutex.
	queue *batch
	// inFlight is the batch being written.
	inFlight                                 atomic.Pointer[batch]
	commitRequests, maintenanceRequests      chan struct{}
	isFull, isFailed, isStalled, isUnmounted atomic.Bool
	totalBytes, freeBytes                    atomic.Int64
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
	// obsoleteTables are the table files to remove once the segment has a new one.
	obsoleteTables []tableID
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
		unreadable:          unreadableSet{},
		salvagedSegments:    map[segmentID]bool{},
		logger:              store.config.Logger.With("data_directory", dataDirectory),
		cameras:             cameraRecords{},
		corruptOffsets:      map[segmentID]map[int64]bool{},
		evictionRetries:     map[segmentID]time.Time{},
		commitRequests:      make(chan struct{}, 1),
		maintenanceRequests: make(chan struct{}, 1),
		lastWrite:           time.Now(),
	}
	d.directory = newDirectory(timedFS{store.config.FS, &d.operationTimer}, dataDirectory)
	d.index = &index{directory: d.directory, name: "index", logger: d.logger, runUntilStalled: d.runUntilStalled}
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
		if size := min(maxReserveFileBytes, reserved/4); int64(usage.AvailBytes) > 2*size && !d.hasReserveFile.Load() {
			d.createReserveFile(size)
		}
	}
	switch {
	case !hasRoom && !d.isFull.Swap(true):
		d.logger.Error("data directory is full")
	case hasRoom && d.isFull.Load() && d.directory.probeWrite() == nil:
		d.isFull.Store(false)
		d.logger.Info("data directory has free space again")
	}
}

// createReserveFile allocates space for releaseReserveFile. A file system that cannot preallocate has no such reserve.
func (d *disk) createReserveFile(size int64) {
	if file, err := d.directory.fs.Create(d.directory.joinPath(reserveFile), vfs.WriteCategoryUnspecified); err == nil {
		d.hasReserveFile.Store(!isOutOfSpace(errors.Join(file.Preallocate(0, size), file.Close())))
	}
}

// releaseReserveFile makes room for the table files and the index, without which nothing can be deleted.
func (d *disk) releaseReserveFile() (isReleased bool) {
	defer d.hasReserveFile.Store(false)
	return d.directory.fs.Remove(d.directory.joinPath(reserveFile)) == nil
}

func (d *disk) getStatus() DiskStatus {
	status := DiskStatus{
		Directory: d.dataDirectory, TotalBytes: d.totalBytes.Load(), FreeBytes: d.freeBytes.Load(),
		Full: d.isFull.Load(), Stalled: d.isStalled.Load(), Failed: d.isFailed.Load(), UnreadableFileCount: d.unloadedSegmentCount.Load(),
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isRecordedBytesCurrent {
		d.recordedBytes, d.isRecordedBytesCurrent = 0, true
		for _, record := range d.cameras {
			d.recordedBytes += record.spans.Bytes()
		}
	}
	status.RecordedBytes = d.recordedBytes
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
