package index

import (
	"cmp"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/rpc"
)

const (
	entriesPerBatch = 1000
	// minDroppedKeys is the least number of released keys for which a process starts a new origin, of which
	// the index nodes keep a cursor for as long as it has a key.
	minDroppedKeys = 1000
)

// Entry is one key of a Table with its value.
type Entry[Key comparable, Value any] struct {
	_     struct{} `cbor:",toarray"`
	Key   Key
	Value Value
}

// numberedEntry is the element of a Table's Batch.Data.
type numberedEntry[Key comparable, Value any] struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Key    Key
	Value  Value
}

// TableConfig configures a Table.
type TableConfig[Key comparable, Value any] struct {
	// Name is the StreamConfig.Name.
	Name string
	// Supersedes reports whether value replaces stored. It must order all values of a key the same on every node.
	Supersedes func(value, stored Value) bool
	// OnChange, if set, receives the entries that have been stored, from this process or another, and OnDrop the keys
	// that a node has dropped because it is no index node. They run under the table's lock, and must not call it.
	OnChange func([]Entry[Key, Value])
	OnDrop   func([]Key)
	// Sync, if set, makes durable what OnChange has received, before this node confirms it.
	Sync func() error
}

// Table is a Stream in memory that keeps the latest value of each key. An index node has the values of all processes. Any other
// node has those of its own, and those that it has yet to forward. Values are shared, and must not be modified.
type Table[Key comparable, Value any] struct {
	*Stream
	config TableConfig[Key, Value]

	// lastBatch spares the encoding for the second and third receiver, whose cursors are usually equal.
	lastBatchMutex sync.Mutex // Taken before mutex.
	lastBatch      Batch
	lastBatchAt    time.Time

	mutex   sync.RWMutex // Taken before the Stream's.
	origin  Origin
	values  map[Key]Value
	changes ChangeLog[Key]
	// released has the keys of this process that are dropped once they are synced.
	released map[Key]struct{}
}

// NewTable adds the Stream of an empty Table to service.
func NewTable[Key comparable, Value any](service *Service, config TableConfig[Key, Value]) *Table[Key, Value] {
	t := &Table[Key, Value]{config: config, origin: NewOrigin(), values: map[Key]Value{}, released: map[Key]struct{}{}}
	t.Stream = service.AddStream(StreamConfig{Name: config.Name, Store: (*tableStore[Key, Value])(t)})
	return t
}

// PutEntries stores those of entries that supersede the stored values, as changes of this process, and sends them.
func (t *Table[Key, Value]) PutEntries(entries ...Entry[Key, Value]) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stored := make([]Entry[Key, Value], 0, len(entries))
	for _, entry := range entries {
		if value, exists := t.values[entry.Key]; !exists || t.config.Supersedes(entry.Value, value) {
			t.storeValue(t.origin, t.changes.GetCursor(t.origin), entry.Key, entry.Value)
			stored = append(stored, entry)
		}
	}
	if t.reportChanges(stored); len(stored) > 0 {
		t.Publish(t.origin, t.changes.GetCursor(t.origin))
	}
}

func (t *Table[Key, Value]) storeValue(origin Origin, number uint64, key Key, value Value) {
	t.values[key] = value
	t.changes.AddChange(origin, Change[Key]{Key: key, Number: number})
	delete(t.released, key)
}

// isLatest reports whether entry replaces what is stored. Of equal values every holder keeps the same change. Otherwise a new
// receiver could get each of two origins from the holder that has the key under the other.
func (t *Table[Key, Value]) isLatest(origin Origin, entry numberedEntry[Key, Value]) bool {
	stored, exists := t.values[entry.Key]
	if !exists || t.config.Supersedes(entry.Value, stored) {
		return true
	}
	storedOrigin, storedNumber, _ := t.changes.GetLatest(entry.Key)
	return !t.config.Supersedes(stored, entry.Value) && cmp.Or(cmp.Compare(origin, storedOrigin), cmp.Compare(entry.Number, storedNumber)) > 0
}

func (t *Table[Key, Value]) reportChanges(entries []Entry[Key, Value]) {
	if t.config.OnChange != nil && len(entries) > 0 {
		t.config.OnChange(entries)
	}
}

// ReleaseKeys says that this process will not update keys, as when it no longer owns a camera. Unless this node is an
// index node, it drops them once all three have them, and they are at least a thousand and half of its keys.
func (t *Table[Key, Value]) ReleaseKeys(keys ...Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		if origin, _, exists := t.changes.GetLatest(key); exists && origin == t.origin {
			t.released[key] = struct{}{}
		}
	}
}

// DeleteKeys removes keys from this node only. Every node must do the same, as when a camera is deleted.
func (t *Table[Key, Value]) DeleteKeys(keys ...Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteKeys(keys)
}

func (t *Table[Key, Value]) deleteKeys(keys []Key) {
	for _, key := range keys {
		delete(t.values, key)
		delete(t.released, key)
		t.changes.RemoveKey(key)
	}
}

// GetValue returns this node's value of key.
func (t *Table[Key, Value]) GetValue(key Key) (value Value, exists bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	value, exists = t.values[key]
	return value, exists
}

// All yields this node's entries under the table's read lock.
func (t *Table[Key, Value]) All() iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		for key, value := range t.values {
			if !yield(key, value) {
				return
			}
		}
	}
}

// tableStore is a Table as its Stream sees it.
type tableStore[Key comparable, Value any] Table[Key, Value]

func (s *tableStore[Key, Value]) ReadCursors(origins []Origin) (Cursors, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.changes.GetCursors(origins), nil
}

func (s *tableStore[Key, Value]) ReadBatch(origin Origin, start uint64) (Batch, error) {
	s.lastBatchMutex.Lock()
	defer s.lastBatchMutex.Unlock()
	if last := s.lastBatch; last.Origin == origin && last.Start == start && last.End > start && time.Since(s.lastBatchAt) < pushInterval {
		return last, nil
	}
	s.mutex.RLock()
	changes, end := s.changes.ListChanges(origin, start, entriesPerBatch)
	entries := make([]numberedEntry[Key, Value], len(changes))
	for position, change := range changes {
		entries[position] = numberedEntry[Key, Value]{Number: change.Number, Key: change.Key, Value: s.values[change.Key]}
	}
	s.mutex.RUnlock()
	data, err := cbor.Marshal(entries)
	if err != nil {
		return Batch{}, err
	}
	s.lastBatch, s.lastBatchAt = Batch{Origin: origin, Start: start, End: end, Data: data}, time.Now()
	return s.lastBatch, nil
}

func (s *tableStore[Key, Value]) ApplyBatch(batch Batch) error {
	if cursors, _ := s.ReadCursors([]Origin{batch.Origin}); batch.End <= cursors[batch.Origin] {
		return nil
	}
	var entries []numberedEntry[Key, Value]
	if err := rpc.Decoding.Unmarshal(batch.Data, &entries); err != nil {
		return fmt.Errorf("decode a batch of table %s: %w", s.config.Name, err)
	}
	t := (*Table[Key, Value])(s)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if batch.Start > t.changes.GetCursor(batch.Origin) {
		return nil
	}
	stored := make([]Entry[Key, Value], 0, len(entries))
	for _, entry := range entries {
		if entry.Number >= t.changes.GetCursor(batch.Origin) && t.isLatest(batch.Origin, entry) {
			t.storeValue(batch.Origin, entry.Number, entry.Key, entry.Value)
			stored = append(stored, Entry[Key, Value]{Key: entry.Key, Value: entry.Value})
		}
	}
	t.changes.AdvanceCursor(batch.Origin, batch.End)
	t.changes.RemoveEmptyOrigins(t.origin)
	t.reportChanges(stored)
	return nil
}

func (s *tableStore[Key, Value]) Sync() error {
	if s.config.Sync == nil {
		return nil
	}
	return s.config.Sync()
}

// DropSynced drops only whole origins. A holder that lacked some changes of an origin would move a new receiver's cursor past them.
func (s *tableStore[Key, Value]) DropSynced(synced Cursors) {
	t := (*Table[Key, Value])(s)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var keys []Key
	for origin, cursor := range synced {
		if origin != t.origin && cursor >= t.changes.GetCursor(origin) {
			keys = append(keys, t.changes.RemoveOrigin(origin)...)
			t.Reset()
		}
	}
	if len(t.released) >= minDroppedKeys && 2*len(t.released) >= len(t.values)-len(keys) {
		keys = append(keys, t.replaceOrigin(synced[t.origin])...)
	}
	if t.deleteKeys(keys); t.config.OnDrop != nil && len(keys) > 0 {
		t.config.OnDrop(keys)
	}
}

// replaceOrigin moves the keys that are not released to a new origin, and returns the others. It does nothing unless
// those are all among the first syncedCount changes.
func (t *Table[Key, Value]) replaceOrigin(syncedCount uint64) (dropped []Key) {
	for key := range t.released {
		if _, number, _ := t.changes.GetLatest(key); number >= syncedCount {
			return nil
		}
	}
	keys := t.changes.RemoveOrigin(t.origin)
	t.origin = NewOrigin()
	for _, key := range keys {
		if _, isReleased := t.released[key]; isReleased {
			dropped = append(dropped, key)
		} else {
			t.changes.AddChange(t.origin, Change[Key]{Key: key, Number: t.changes.GetCursor(t.origin)})
		}
	}
	t.Publish(t.origin, t.changes.GetCursor(t.origin))
	t.Reset()
	return dropped
}
