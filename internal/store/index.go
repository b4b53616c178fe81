package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/pebblemonitor"
)

const (
	indexCacheBytes    = 2 << 20
	indexMemTableBytes = 1 << 20
	indexBlockBytes    = 16 << 10
	indexMaxOpenFiles  = 128
)

var errIndexInvalid = errors.New("index must be rebuilt")

// index is the Pebble database of one directory. All of its content is derived from table files, so
// it has no write-ahead log, and any error but a lack of space is answered by a rebuild. The database is created
// by the first update; until then the index is empty. Calls other than view must be serialized.
type index struct {
	directory       directory
	name            string
	logger          *slog.Logger
	runUntilStalled func(context.Context, func(context.Context) error) error

	mutex    sync.RWMutex // held for writing only to replace the fields below
	database *pebble.DB
	monitor  *pebblemonitor.Monitor
	readOnly bool
	// isComplete is set while the index has every segment that is not in memory.
	isComplete bool
}

func (x *index) path() string { return x.directory.joinPath(x.name) }

// openExisting opens the database if there is one. Until the first update it is read-only, which
// works on a disk with no free space.
func (x *index) openExisting() error {
	if _, err := x.directory.fs.Stat(x.path()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return x.openDatabase(true)
}

func (x *index) openDatabase(readOnly bool) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	err := x.openLocked(readOnly)
	if isOutOfSpace(err) && !readOnly {
		_ = x.openLocked(true) // After an error the index is invalid.
	}
	return err
}

func (x *index) markComplete() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isComplete = true
}

func (x *index) openLocked(readOnly bool) error {
	x.closeLocked()
	options := &pebble.Options{
		ReadOnly: readOnly, DisableWAL: true,
		CacheSize: indexCacheBytes + 2*indexMemTableBytes, MemTableSize: indexMemTableBytes, MaxOpenFiles: indexMaxOpenFiles,
	}
	options.Levels[0].BlockSize = indexBlockBytes
	x.monitor, x.readOnly = pebblemonitor.New(x.logger.With("database", "recording index")), readOnly
	var err error
	if x.database, err = x.monitor.OpenDatabase(x.directory.fs, x.path(), options); err != nil {
		return fmt.Errorf("open index %q: %w", x.path(), err)
	}
	return nil
}

func (x *index) close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.closeLocked()
	x.isComplete = false
}

func (x *index) closeLocked() {
	if x.database != nil {
		if err := x.database.Close(); err != nil {
			x.logger.Warn("close recording index", "error", err)
		}
	}
	x.database, x.monitor = nil, nil
}

// deleteDatabase empties the index.
func (x *index) deleteDatabase() error {
	x.close()
	return x.directory.fs.RemoveAll(x.path())
}

// invalidate requests a rebuild, because the index contradicts the files.
func (x *index) invalidate(cause error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.monitor != nil {
		x.monitor.ReportFailure(cause)
	}
}

func (x *index) isInvalid() bool { return x.monitor != nil && x.monitor.Err() != nil }

// view calls visit for each key in [start, end) until it returns false. The arguments of visit are
// valid only during the call, and it must not use the index. It fails while the index is closed or being rebuilt.
func (x *index) view(start, end []byte, visit func(key, value []byte) bool) error {
	// visitMutex stays locked after the call, so that an abandoned iteration does not call visit.
	var visitMutex sync.Mutex
	defer visitMutex.Lock()
	return x.runUntilStalled(context.Background(), func(context.Context) error {
		x.mutex.RLock()
		defer x.mutex.RUnlock()
		if !x.isComplete {
			return errIndexInvalid
		}
		return x.viewPartial(start, end, func(key, value []byte) bool {
			if !visitMutex.TryLock() {
				return false
			}
			defer visitMutex.Unlock()
			return visit(key, value)
		})
	})
}

// viewPartial is view for the serialized calls, which also use an index that is being rebuilt.
func (x *index) viewPartial(start, end []byte, visit func(key, value []byte) bool) error {
	if x.database == nil {
		if x.isInvalid() {
			return errIndexInvalid
		}
		return nil
	}
	iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && visit(iterator.Key(), iterator.Value()); {
		valid = iterator.Next()
	}
	if err = iterator.Close(); isMediaError(err) || pebble.IsCorruptionError(err) {
		x.monitor.ReportFailure(err)
	}
	return err
}

// indexUpdate maps keys to new values. A nil value deletes its key.
type indexUpdate map[string][]byte

// applyUpdate applies update atomically and durably.
func (x *index) applyUpdate(update indexUpdate) error {
	if x.reopenAfterLackOfSpace(); x.isInvalid() {
		return errIndexInvalid
	}
	if x.database == nil || x.readOnly {
		if err := x.openDatabase(false); err != nil {
			return err
		}
	}
	batch := x.database.NewBatch()
	defer batch.Close()
	var err error
	for key, value := range update {
		if value == nil {
			err = errors.Join(err, batch.Delete([]byte(key), nil))
		} else {
			err = errors.Join(err, batch.Set([]byte(key), value, nil))
		}
	}
	if err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	flushed, err := x.database.AsyncFlush()
	if err != nil {
		return err
	}
	// Pebble retries a failed flush for ever.
	select {
	case <-flushed:
	case <-x.monitor.Failed():
	}
	err = x.monitor.Err()
	x.reopenAfterLackOfSpace()
	return err
}

// reopenAfterLackOfSpace makes the index read-only after a flush or a compaction has found the disk full. Its files are
// intact, and a rebuild would need more space.
func (x *index) reopenAfterLackOfSpace() {
	if x.monitor != nil && isOutOfSpace(x.monitor.Err()) {
		_ = x.openDatabase(true) // After an error the index is invalid.
	}
}
