package control

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
)

// Mirror is an in-memory copy of the whole store. A Store implementation feeds it and serves
// Store.Watch from it.
type Mirror struct {
	// mutex is held while watchers run, which serializes them.
	mutex    sync.Mutex
	entries  map[string]Entry
	revision Revision
	watchers []*watcher
	advanced chan struct{} // closed and replaced when revision changes
}

type watcher struct {
	prefix  string
	receive func(Update)
}

// NewMirror returns an empty Mirror at revision 0.
func NewMirror() *Mirror {
	return &Mirror{entries: map[string]Entry{}, advanced: make(chan struct{})}
}

// Watch implements Store.Watch.
func (m *Mirror) Watch(prefix string, receive func(Update)) (stop func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	receive(m.snapshotLocked(prefix))
	added := &watcher{prefix: prefix, receive: receive}
	m.watchers = append(m.watchers, added)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.watchers = slices.DeleteFunc(m.watchers, func(w *watcher) bool { return w == added })
	}
}

// Snapshot returns every entry under prefix, sorted by key.
func (m *Mirror) Snapshot(prefix string) Update {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.snapshotLocked(prefix)
}

func (m *Mirror) snapshotLocked(prefix string) Update {
	snapshot := Update{Revision: m.revision}
	for key, entry := range m.entries {
		if strings.HasPrefix(key, prefix) {
			snapshot.Entries = append(snapshot.Entries, entry)
		}
	}
	slices.SortFunc(snapshot.Entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	return snapshot
}

// Lookup returns the last known state of key.
func (m *Mirror) Lookup(key string) Entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entry := m.entries[key]
	entry.Key = key
	return entry
}

// Revision returns the revision of the newest change applied.
func (m *Mirror) Revision() Revision {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.revision
}

// Apply applies the changes that follow the mirror's revision and passes them to the watchers.
func (m *Mirror) Apply(update Update) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.applyLocked(update)
}

// Replace sets the mirror to a snapshot of the whole store. Watchers receive the difference.
func (m *Mirror) Replace(snapshot Update) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	difference := Update{Revision: snapshot.Revision}
	present := make(map[string]struct{}, len(snapshot.Entries))
	for _, entry := range snapshot.Entries {
		present[entry.Key] = struct{}{}
		if known := m.entries[entry.Key]; known.Revision != entry.Revision || !bytes.Equal(known.Value, entry.Value) {
			difference.Entries = append(difference.Entries, entry)
		}
	}
	for key := range m.entries {
		if _, ok := present[key]; !ok {
			difference.Entries = append(difference.Entries, Entry{Key: key})
		}
	}
	m.applyLocked(difference)
}

func (m *Mirror) applyLocked(update Update) {
	for _, entry := range update.Entries {
		if entry.Exists() {
			m.entries[entry.Key] = entry
		} else {
			delete(m.entries, entry.Key)
		}
	}
	for _, w := range m.watchers {
		var matching []Entry
		for _, entry := range update.Entries {
			if strings.HasPrefix(entry.Key, w.prefix) {
				matching = append(matching, entry)
			}
		}
		if len(matching) > 0 {
			w.receive(Update{Revision: update.Revision, Entries: matching})
		}
	}
	m.revision = update.Revision
	close(m.advanced)
	m.advanced = make(chan struct{})
}

// WaitForRevision waits until the watchers have received all changes up to revision.
func (m *Mirror) WaitForRevision(ctx context.Context, revision Revision) error {
	for {
		m.mutex.Lock()
		reached, advanced := m.revision >= revision, m.advanced
		m.mutex.Unlock()
		if reached {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
