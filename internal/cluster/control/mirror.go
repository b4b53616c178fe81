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
	mutex sync.Mutex
	// partitions holds the entries by getPartitionName, so that a prefix with few entries costs little.
	partitions map[string]map[string]Entry
	entryCount int
	trackers   []*Tracker
	revision   Revision
	watchers   []*watcher
	advanced   chan struct{} // closed and replaced when revision changes
}

type watcher struct {
	prefix  string
	receive func(Update)
}

// NewMirror returns an empty Mirror at revision 0.
func NewMirror() *Mirror {
	return &Mirror{partitions: map[string]map[string]Entry{}, advanced: make(chan struct{})}
}

// Watch implements Store.Watch.
func (m *Mirror) Watch(prefix string, receive func(Update)) (stop func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	receive(sortEntries(m.collectLocked(prefix)))
	added := &watcher{prefix: prefix, receive: receive}
	m.watchers = append(m.watchers, added)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.watchers = slices.DeleteFunc(m.watchers, func(w *watcher) bool { return w == added })
	}
}

// Snapshot returns every entry under prefix, sorted by key.
func (m *Mirror) Snapshot(prefix string) Update { return sortEntries(m.Collect(prefix)) }

// Collect is Snapshot in no order.
func (m *Mirror) Collect(prefix string) Update {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.collectLocked(prefix)
}

// getPartitionName returns key up to and including its first slash. That of a key with no slash is empty.
func getPartitionName(key string) string { return key[:strings.IndexByte(key, '/')+1] }

func (m *Mirror) collectLocked(prefix string) Update {
	snapshot := Update{Revision: m.revision}
	if prefix == "" {
		snapshot.Entries = slices.Grow(snapshot.Entries, m.entryCount)
	}
	for name, partition := range m.partitions {
		if name != getPartitionName(prefix) && !strings.HasPrefix(name, prefix) {
			continue
		}
		for key, entry := range partition {
			if strings.HasPrefix(key, prefix) {
				snapshot.Entries = append(snapshot.Entries, entry)
			}
		}
	}
	return snapshot
}

func sortEntries(update Update) Update {
	slices.SortFunc(update.Entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	return update
}

// Lookup returns the last known state of key.
func (m *Mirror) Lookup(key string) Entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lookUpLocked(key)
}

func (m *Mirror) lookUpLocked(key string) Entry {
	entry := m.partitions[getPartitionName(key)][key]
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
	keptCount := 0
	for _, entry := range snapshot.Entries {
		known := m.lookUpLocked(entry.Key)
		if known.Exists() {
			keptCount++
		}
		if known.Revision != entry.Revision || !bytes.Equal(known.Value, entry.Value) {
			difference.Entries = append(difference.Entries, entry)
		}
	}
	if keptCount < m.entryCount {
		present := make(map[string]struct{}, len(snapshot.Entries))
		for _, entry := range snapshot.Entries {
			present[entry.Key] = struct{}{}
		}
		for _, known := range m.collectLocked("").Entries {
			if _, ok := present[known.Key]; !ok {
				difference.Entries = append(difference.Entries, Entry{Key: known.Key})
			}
		}
	}
	m.applyLocked(difference)
}

func (m *Mirror) storeLocked(entry Entry) {
	name := getPartitionName(entry.Key)
	partition := m.partitions[name]
	if partition == nil {
		partition = map[string]Entry{}
		m.partitions[name] = partition
	}
	m.entryCount -= len(partition)
	if entry.Exists() {
		partition[entry.Key] = entry
	} else {
		delete(partition, entry.Key)
	}
	m.entryCount += len(partition)
}

func (m *Mirror) applyLocked(update Update) {
	for _, entry := range update.Entries {
		m.storeLocked(entry)
	}
	for _, tracker := range m.trackers {
		tracker.addEntriesLocked(update.Entries)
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
