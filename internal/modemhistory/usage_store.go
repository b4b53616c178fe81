package modemhistory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
)

// usageTimeout bounds one index node's attempt to read a camera's usage, which may wait twice for a second.
const usageTimeout = 3 * time.Second

var (
	cameraUsageMethod = rpc.Method[media.CameraID, countList]{Path: "/modem-history/v1/usage", MaxRequestBytes: 1 << 10}

	errUsageNotLoaded = errors.New("this node has not loaded it from its disk")
)

// usageStore holds the byte counts in an index.Table, with a copy on disk.
type usageStore struct {
	config      Config
	database    *database
	table       *index.Table[usageKey, usageValue]
	fetchCamera index.Call[media.CameraID, countList]
	// loadedOpenCount is the database's open count at the last load, or 0.
	loadedOpenCount atomic.Uint64

	// Lock order: saveMutex, the table's, mutex.
	saveMutex sync.Mutex
	mutex     sync.RWMutex
	byCamera  map[media.CameraID]cameraUsage
	// unsaved has the keys whose rows on disk are outdated, or must be deleted.
	unsaved map[usageKey]struct{}
}

func newUsageStore(config Config, database *database) *usageStore {
	s := &usageStore{config: config, database: database, byCamera: map[media.CameraID]cameraUsage{}, unsaved: map[usageKey]struct{}{}}
	s.table = index.NewTable(config.Index, index.TableConfig[usageKey, usageValue]{
		Name:       "modem-usage-v1",
		Supersedes: func(value, stored usageValue) bool { return value.ByteCount > stored.ByteCount },
		OnChange:   s.storeEntries, OnDrop: s.forgetKeys, Sync: s.saveChanges,
	})
	s.fetchCamera = index.NewCall(config.Index, cameraUsageMethod, usageTimeout, s.readCamera)
	return s
}

func (s *usageStore) putEntries(entries []usageEntry) {
	s.table.PutEntries(slices.DeleteFunc(entries, func(entry usageEntry) bool { return entry.Value.ByteCount == 0 })...)
}

// putFinalEntries is putEntries for entries that this process will not update, which a node that is no index node may drop.
func (s *usageStore) putFinalEntries(entries []usageEntry) {
	keys := make([]usageKey, len(entries))
	for position, entry := range entries {
		keys[position] = entry.Key
	}
	s.putEntries(entries)
	s.table.ReleaseKeys(keys...)
}

func (s *usageStore) storeEntries(entries []usageEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		usage := s.byCamera[entry.Key.Camera]
		start, exists := slices.BinarySearchFunc(usage, entry.Key, compareUsageKeys)
		end := start
		if exists {
			end++
		}
		s.byCamera[entry.Key.Camera], s.unsaved[entry.Key] = slices.Concat(usage[:start], cameraUsage{entry}, usage[end:]), struct{}{}
	}
}

func (s *usageStore) forgetKeys(keys []usageKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		usage := slices.DeleteFunc(slices.Clone(s.byCamera[key.Camera]), func(entry usageEntry) bool { return entry.Key == key })
		if s.byCamera[key.Camera], s.unsaved[key] = usage, struct{}{}; len(usage) == 0 {
			delete(s.byCamera, key.Camera)
		}
	}
}

func (s *usageStore) getCamera(camera media.CameraID) cameraUsage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.byCamera[camera]
}

// saveChanges writes and syncs the unsaved entries.
func (s *usageStore) saveChanges() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	keys := s.unsaved
	s.unsaved = map[usageKey]struct{}{}
	s.mutex.Unlock()
	if len(keys) == 0 {
		return nil
	}
	var err error
	// A run's readings are deleted only after the settled usage that replaces them has been written.
	for _, isDeletion := range []bool{false, true} {
		for chunk := range slices.Chunk(slices.Collect(maps.Keys(keys)), rowsPerBatch) {
			if err == nil {
				err = s.writeKeys(chunk, isDeletion)
			}
		}
	}
	if err == nil {
		err = s.database.sync()
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		maps.Copy(s.unsaved, keys)
	}
	return err
}

func (s *usageStore) writeKeys(keys []usageKey, isDeletion bool) error {
	loadedOpenCount := s.loadedOpenCount.Load() // From then on the table has the newest version of every row.
	var rows []row
	var deletedKeys [][]byte
	for _, key := range keys {
		usage := s.getCamera(key.Camera)
		if position, exists := slices.BinarySearchFunc(usage, key, compareUsageKeys); exists && !isDeletion {
			rows = append(rows, encodeUsageRow(usage[position]))
		} else if !exists && isDeletion {
			deletedKeys = append(deletedKeys, key.encode())
		}
	}
	return s.database.writeRows(rows, deletedKeys, loadedOpenCount)
}

// ensureLoaded merges the rows of a newly opened database into the table, and has it written again, since it may have lost some.
func (s *usageStore) ensureLoaded() error {
	openCount := s.database.openCount.Load()
	if s.loadedOpenCount.Load() == openCount {
		return nil
	}
	s.mutex.Lock()
	for _, usage := range s.byCamera {
		for _, entry := range usage {
			s.unsaved[entry.Key] = struct{}{}
		}
	}
	s.mutex.Unlock()
	var entries []usageEntry
	err := s.database.scanRows([][]byte{{keyUsage}}, func(r row) error {
		entry, err := decodeUsageRow(r)
		if entries = append(entries, entry); err == nil && len(entries) == rowsPerBatch {
			s.putFinalEntries(entries)
			entries = nil
		}
		return err
	})
	if err == nil {
		s.putFinalEntries(entries)
		s.loadedOpenCount.Store(openCount)
	}
	return err
}

// settleOldRuns replaces the readings of old runs by their sum, on an index node that has all of them.
func (s *usageStore) settleOldRuns(ctx context.Context, now media.Timestamp) error {
	if !s.config.Index.IsIndexNode() {
		return nil
	}
	if err := s.waitUntilCaughtUp(ctx); err != nil {
		return err
	}
	s.mutex.RLock()
	cameras := slices.Collect(maps.Keys(s.byCamera))
	s.mutex.RUnlock()
	for _, camera := range cameras {
		if settled, replaced := s.getCamera(camera).settleOldRuns(now); len(replaced) > 0 {
			s.saveMutex.Lock()
			s.putFinalEntries([]usageEntry{{Key: usageKey{Camera: camera}, Value: settled}})
			s.table.DeleteKeys(replaced...)
			s.forgetKeys(replaced)
			s.saveMutex.Unlock()
		}
	}
	return nil
}

// waitUntilCaughtUp precedes a read of the whole table on an index node.
func (s *usageStore) waitUntilCaughtUp(ctx context.Context) error {
	err := errUsageNotLoaded
	if !s.config.Index.IsIndexNode() {
		err = index.ErrNoIndexNode
	} else if s.loadedOpenCount.Load() != 0 {
		_, err = s.table.WaitUntilCaughtUp(ctx, index.IndexNodes)
	}
	if err != nil {
		return fmt.Errorf("read the modems' usage: %w", err)
	}
	return nil
}

func (s *usageStore) readCamera(ctx context.Context, camera media.CameraID) (countList, error) {
	if err := s.waitUntilCaughtUp(ctx); err != nil {
		return nil, err
	}
	return s.getCamera(camera).sumMonths(nil, findFirstKeptMonth(s.config.Now()), math.MaxUint32), nil
}

// OpenMonth returns a function that appends a camera's traffic in month to buffer, from this node's copy. It fails while an index
// node has yet to receive the other nodes' counts. On any other node it also fails, since that has almost none.
func (h *History) OpenMonth(ctx context.Context, month Month) (func(buffer []ModemCounts, camera media.CameraID) []ModemCounts, error) {
	err := h.usage.waitUntilCaughtUp(ctx)
	firstMonth := max(month, findFirstKeptMonth(h.config.Now()))
	return func(buffer []ModemCounts, camera media.CameraID) []ModemCounts {
		return append(buffer, h.usage.getCamera(camera).sumMonths(buffer[len(buffer):], firstMonth, month)...)
	}, err
}
