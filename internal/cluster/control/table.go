package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Schema describes the rows of type T that are stored under one key prefix.
type Schema[T any] struct {
	// Prefix precedes each row's name in its key, such as "users/".
	Prefix string
	// Version is the format version of T.
	Version int
	// Tracking selects the writes that get a change marker.
	Tracking Tracking
}

// Row is one decoded entry. Slices and maps in a cached Value are shared and must not be modified.
type Row[T any] struct {
	Name  string
	Value T
	// Revision is 0 if the row does not exist.
	Revision Revision
}

// Exists reports whether the row exists.
func (r Row[T]) Exists() bool { return r.Revision != 0 }

// Key returns the store key of the row called name.
func (s Schema[T]) Key(name string) string { return s.Prefix + name }

// PutOp returns an unconditional write of a row. Add a condition with Op.IfRevision.
func (s Schema[T]) PutOp(name string, value T) Op {
	return Op{Action: ActionPut, Key: s.Key(name), Value: Codec[T]{Version: s.Version}.Encode(value), IsTracked: s.Tracking == TrackWrites}
}

// DeleteOp returns an unconditional deletion of a row.
func (s Schema[T]) DeleteOp(name string) Op {
	return Op{Action: ActionDelete, Key: s.Key(name), IsTracked: s.Tracking != 0}
}

// DecodeEntry converts an entry, which need not exist, to a row.
func (s Schema[T]) DecodeEntry(entry Entry) (Row[T], error) {
	row := Row[T]{Name: strings.TrimPrefix(entry.Key, s.Prefix)}
	if !entry.Exists() {
		return row, nil
	}
	value, err := Codec[T]{Version: s.Version}.Decode(entry.Value)
	if err != nil {
		return row, fmt.Errorf("key %q: %w", entry.Key, err)
	}
	row.Value, row.Revision = value, entry.Revision
	return row, nil
}

// Read reads one row linearizably. The row need not exist.
func (s Schema[T]) Read(ctx context.Context, store Store, name string) (Row[T], error) {
	entries, err := store.Get(ctx, s.Key(name))
	if err != nil {
		return Row[T]{}, err
	}
	return s.DecodeEntry(entries[0])
}

// Modify reads a row, calls modify on a private copy and writes it back, starting again on a
// conflict. An error from modify ends the call and writes nothing.
func (s Schema[T]) Modify(ctx context.Context, store Store, name string, modify func(value *T, exists bool) error) (Row[T], error) {
	return s.ModifyRow(ctx, store, name, func(row *Row[T]) error { return modify(&row.Value, row.Exists()) })
}

// ModifyRow is Modify for a change that depends on the row's revision.
func (s Schema[T]) ModifyRow(ctx context.Context, store Store, name string, modify func(*Row[T]) error) (Row[T], error) {
	for {
		row, err := s.Read(ctx, store, name)
		if err != nil {
			return Row[T]{}, err
		}
		if err := modify(&row); err != nil {
			return Row[T]{}, err
		}
		row.Revision, err = store.Commit(ctx, s.PutOp(name, row.Value).IfRevision(row.Revision))
		if !errors.Is(err, ErrConflict) {
			return row, err
		}
	}
}

// Change is the state of a row before and after an update. Both rows carry the name.
type Change[T any] struct {
	Old, New Row[T]
}

// TableConfig configures a Table.
type TableConfig[T any] struct {
	Store  Store
	Schema Schema[T]
	// OnChange, if set, receives the initial rows during NewTable, and each later batch of changes
	// after the table has applied it. It must not block or call the Store.
	OnChange func([]Change[T])
	// Logger reports rows that cannot be decoded, which the table treats as absent. It defaults to
	// slog.Default().
	Logger *slog.Logger
}

// Table caches all rows of a Schema. Reads need no quorum. They reflect every successful
// Store.Commit of this node, and may lag behind other nodes' commits until Store.Sync.
type Table[T any] struct {
	Schema[T]
	stopWatch func()

	mutex sync.RWMutex
	rows  map[string]Row[T]
}

// NewTable returns a table that already holds the last known rows.
func NewTable[T any](config TableConfig[T]) *Table[T] {
	table := &Table[T]{Schema: config.Schema, rows: map[string]Row[T]{}}
	logger := cmp.Or(config.Logger, slog.Default())
	table.stopWatch = config.Store.Watch(config.Schema.Prefix, func(update Update) {
		changes := make([]Change[T], len(update.Entries))
		for index, entry := range update.Entries {
			row, err := table.DecodeEntry(entry)
			if err != nil {
				logger.Error("ignoring a control record that cannot be decoded", "error", err)
			}
			changes[index].New = row
		}
		table.applyChanges(changes)
		if config.OnChange != nil && len(changes) > 0 {
			config.OnChange(changes)
		}
	})
	return table
}

// applyChanges stores each Change.New and fills in Change.Old.
func (t *Table[T]) applyChanges(changes []Change[T]) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range changes {
		change := &changes[index]
		name := change.New.Name
		change.Old = t.rows[name]
		change.Old.Name = name
		if change.New.Exists() {
			t.rows[name] = change.New
		} else {
			delete(t.rows, name)
		}
	}
}

// Close stops the updates.
func (t *Table[T]) Close() { t.stopWatch() }

// Get returns the cached row called name.
func (t *Table[T]) Get(name string) (Row[T], bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	row, ok := t.rows[name]
	return row, ok
}

// Len returns the number of cached rows.
func (t *Table[T]) Len() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.rows)
}

// Rows returns all cached rows, sorted by name.
func (t *Table[T]) Rows() []Row[T] {
	t.mutex.RLock()
	rows := slices.AppendSeq(make([]Row[T], 0, len(t.rows)), maps.Values(t.rows))
	t.mutex.RUnlock()
	slices.SortFunc(rows, func(a, b Row[T]) int { return strings.Compare(a.Name, b.Name) })
	return rows
}
