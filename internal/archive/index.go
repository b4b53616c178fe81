package archive

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/pebblemonitor"
	"example.com/fieldcam/internal/store"
)

const (
	indexVersion       = 1
	indexDirectory     = "archive-index"
	indexMemTableBytes = 2 << 20
	indexCacheBytes    = 4<<20 + 2*indexMemTableBytes
	indexMaxOpenFiles  = 128
	// indexBlockBytes lets a replay read a camera's day in about one seek. Each level inherits it from the first.
	indexBlockBytes = 64 << 10
)

// Totals counts the objects of the archive.
type Totals struct {
	Bytes, ObjectCount int64
	// MissingObjectCount counts those that have lost frames.
	MissingObjectCount int64
}

// indexState says which manifests the index includes.
type indexState struct {
	Version    int
	Generation Generation
	// Revision is that of the newest head whose manifests are all applied.
	Revision control.Revision
	Logs     map[Generation]logCursor
	// AppliedCount counts the manifests of all logs, and GapCount the lost ones since the last comparison.
	AppliedCount, GapCount uint64
	Totals                 Totals
	// NewestObject is the last one with frames that a manifest has listed.
	NewestObject ObjectID
	// IsCounted is unset in an index of an earlier release, which did not notice that Pebble had dropped a table.
	IsCounted bool
	// Homes says, for each home that a manifest has stated, whether the index has its objects. It is replaced, never modified.
	Homes map[control.SubclusterID]bool
}

type logCursor struct {
	Count  uint64
	Policy string
}

func (s *indexState) isCompleteFor(h head) bool {
	return s.Revision != 0 && s.Generation == h.Generation && s.GapCount == 0
}

// index is a Pebble database that is derived from the manifests, so it is rebuilt after damage. Calls of open, clear
// and update must be serialized.
type index struct {
	fs          vfs.FS
	store       *store.Store
	logger      *slog.Logger
	state       atomic.Pointer[indexState]
	isIndexerOf func(home control.SubclusterID) bool
	changes     changeLog

	mutex    sync.RWMutex // held for writing only to replace the fields below
	database *pebble.DB
	monitor  *pebblemonitor.Monitor
	path     string
}

// getState returns the zero state while the database is closed. The result must not be modified.
func (x *index) getState() *indexState { return cmp.Or(x.state.Load(), &indexState{}) }

// open opens the database if it is closed or has failed, and empties it if it is damaged or of another version.
func (x *index) open() (err error) {
	if x.database != nil {
		err = x.monitor.Err()
	}
	if x.database == nil || err != nil && !pebblemonitor.IsCorruption(err) {
		err = x.openDatabase()
	}
	if version := x.getState().Version; err != nil && pebblemonitor.IsCorruption(err) || version != 0 && version != indexVersion {
		x.logger.Warn("rebuilding the archive index", "version", version, "error", err)
		return x.clear()
	}
	return err
}

func (x *index) clear() error {
	x.close()
	return cmp.Or(x.fs.RemoveAll(x.path), x.openDatabase())
}

// isOnWorkingDisk is false while a read could block.
func (x *index) isOnWorkingDisk() bool {
	if !x.store.HasUnreadableDisk() {
		return true
	}
	if !x.mutex.TryRLock() {
		return false
	}
	defer x.mutex.RUnlock()
	return slices.Contains(x.listWorkingPaths(), x.path)
}

func (x *index) listWorkingPaths() (paths []string) {
	for _, disk := range x.store.Disks() {
		if !disk.Failed && !disk.Stalled {
			paths = append(paths, x.fs.PathJoin(disk.Directory, indexDirectory))
		}
	}
	return paths
}

// openDatabase uses the first working disk that has an index, or else the first working disk.
func (x *index) openDatabase() error {
	x.close()
	paths := x.listWorkingPaths()
	if len(paths) == 0 {
		return fmt.Errorf("open the archive index: no data directory works: %w", syscall.EIO)
	}
	x.mutex.Lock()
	x.path = paths[max(0, slices.IndexFunc(paths, func(path string) bool {
		_, err := x.fs.Stat(path)
		return err == nil
	}))]
	x.monitor = pebblemonitor.New(x.logger.With("database", "archive index"))
	database, err := x.monitor.OpenDatabase(x.fs, x.path, &pebble.Options{
		CacheSize: indexCacheBytes, MemTableSize: indexMemTableBytes, MaxOpenFiles: indexMaxOpenFiles,
		Levels: [7]pebble.LevelOptions{{BlockSize: indexBlockBytes, IndexBlockSize: indexBlockBytes}},
		// Opening a table costs several seeks, so the upper levels have few.
		TargetFileSizes: [7]int64{16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20, 64 << 20, 64 << 20},
		// Opening replays every flush and compaction in Pebble's MANIFEST, which by default grows to 128 MiB.
		MaxManifestFileSize: 32 << 10,
	})
	x.mutex.Unlock()
	var state indexState
	if err == nil {
		state, err = readState(database)
		if err = cmp.Or(x.monitor.Err(), err); err != nil {
			_ = database.Close() // err is the cause of any error here.
		}
	}
	if err != nil {
		return fmt.Errorf("open the archive index %q: %w", x.path, err)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.database = database
	x.changes.reset()
	x.state.Store(&state)
	return nil
}

// readState fails if the objects of an index that was never counted differ in number from its totals.
func readState(database *pebble.DB) (indexState, error) {
	v := view{reader: database}
	state, _ := getValue[indexState](&v, encodeKey(prefixState))
	if state.Homes == nil && state.AppliedCount > 0 {
		state.Homes = map[control.SubclusterID]bool{0: true} // A release without subclusters has built the index.
	}
	if state.IsCounted || state.Version != 0 && state.Version != indexVersion {
		return state, v.err
	}
	var objectCount int64
	for range v.scan(encodeKey(prefixObject), encodeKey(prefixObject+1), false) {
		objectCount++
	}
	if state.IsCounted = true; v.err == nil && objectCount != state.Totals.ObjectCount {
		return state, fmt.Errorf("it has %d objects, expected %d", objectCount, state.Totals.ObjectCount)
	}
	return state, v.err
}

func (x *index) close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.state.Store(nil); x.database != nil {
		if err := x.database.Close(); err != nil {
			x.logger.Warn("close the archive index", "error", err)
		}
	}
	x.database = nil
}

// view reads one state of the index. It keeps its first error, after which its results are meaningless.
type view struct {
	reader pebble.Reader
	err    error
}

func (v *view) recordError(err error) { v.err = cmp.Or(v.err, err) }

// view calls read, which must neither block nor use the index otherwise.
func (x *index) view(read func(*view)) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.database == nil {
		return ErrNoIndex
	}
	v := view{reader: x.database.NewSnapshot()}
	defer v.reader.Close()
	if read(&v); v.err != nil {
		x.monitor.ReportFailure(v.err)
	}
	return x.monitor.Err()
}

// scan yields the entries in [start, end), backward if isReversed. They are valid until the next one.
func (v *view) scan(start, end []byte, isReversed bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator, err := v.reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if v.recordError(err); err != nil {
			return
		}
		first, next := iterator.First, iterator.Next
		if isReversed {
			first, next = iterator.Last, iterator.Prev
		}
		for isValid := first(); isValid && yield(iterator.Key(), iterator.Value()); {
			isValid = next()
		}
		v.recordError(iterator.Close())
	}
}

func parseValue[T any](v *view, data []byte) (value T) {
	v.recordError(decoder.Unmarshal(data, &value))
	return value
}

func getValue[T any](v *view, key []byte) (value T, exists bool) {
	data, closer, err := v.reader.Get(key)
	if err == nil {
		defer closer.Close()
		return parseValue[T](v, data), true
	} else if !errors.Is(err, pebble.ErrNotFound) {
		v.recordError(err)
	}
	return value, false
}

// transaction is an atomic change of the index, which reads its own writes.
type transaction struct {
	view
	batch       *pebble.Batch
	state       indexState
	isIndexerOf func(home control.SubclusterID) bool
	// changed are the cameras of the applied manifests.
	changed []media.CameraID
}

func (t *transaction) setValue(key []byte, value any) {
	data, err := cbor.Marshal(value)
	t.recordError(cmp.Or(err, t.batch.Set(key, data, nil)))
}

func (t *transaction) deleteKey(key []byte) { t.recordError(t.batch.Delete(key, nil)) }

func (x *index) update(change func(*transaction)) error {
	if x.database == nil {
		return ErrNoIndex
	} else if err := x.monitor.Err(); err != nil {
		return err
	}
	batch := x.database.NewIndexedBatch()
	defer batch.Close()
	t := transaction{view: view{reader: batch}, batch: batch, state: *x.getState(), isIndexerOf: x.isIndexerOf}
	t.state.Version, t.state.Logs = indexVersion, maps.Collect(maps.All(t.state.Logs))
	change(&t)
	if t.setValue(encodeKey(prefixState), t.state); t.err == nil {
		t.err = batch.Commit(pebble.NoSync)
	}
	if t.err != nil {
		x.monitor.ReportFailure(t.err)
	} else {
		x.changes.addCameras(t.changed) // A reader that has seen the state must find its changes.
		x.state.Store(new(t.state))
	}
	return x.monitor.Err()
}

// syncWrites makes all updates durable. They do not wait for that themselves, since queries wait for them.
func (x *index) syncWrites() error {
	return x.view(func(v *view) { v.recordError(x.database.LogData(nil, pebble.Sync)) })
}

// viewComplete is view for a query that must not take an index that is being rebuilt for an empty archive.
func (x *index) viewComplete(read func(*view)) error {
	result := ErrNoIndex
	if !x.isOnWorkingDisk() {
		return result
	}
	err := x.view(func(v *view) {
		if state, _ := getValue[indexState](v, encodeKey(prefixState)); state.Revision != 0 && state.GapCount == 0 {
			read(v)
			result = nil
		}
	})
	return cmp.Or(err, result)
}
