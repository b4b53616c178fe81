package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	// ChangesTimeout is the longest time for which WaitForChanges waits.
	ChangesTimeout = time.Second
	// A node that is further behind than the change log reaches gets a snapshot.
	maxChangeLogBytes = 4 << 20
	// entryOverheadBytes approximates the memory of an entry or an update beside its content.
	entryOverheadBytes = 64
)

var errNoLeader = errors.New("the etcd member has no leader")

// Changes brings a copy of the control state up to date. It is empty if nothing has changed.
type Changes struct {
	// Updates holds one update for each revision after the requested one.
	Updates []control.Update
	// Snapshot holds the whole state instead, if those updates are no longer kept.
	Snapshot *control.Update
}

// WaitForChanges returns as soon as there are changes after the given revision, or after
// ChangesTimeout. Only a member with a leader confirms that nothing has changed.
func (m *Member) WaitForChanges(ctx context.Context, after control.Revision) (Changes, error) {
	timeout := time.After(ChangesTimeout)
	for {
		updates, complete, appended := m.changes.listUpdates(after)
		if !complete {
			snapshot, err := m.ReadSnapshot(ctx)
			return Changes{Snapshot: &snapshot}, err
		}
		if len(updates) > 0 {
			return Changes{Updates: updates}, nil
		}
		select {
		case <-appended:
		case <-timeout:
			if m.server.Lead() == 0 {
				return Changes{}, errNoLeader
			}
			return Changes{}, nil
		case <-m.server.StoppingNotify():
			return Changes{}, errStopped
		case <-ctx.Done():
			return Changes{}, ctx.Err()
		}
	}
}

// ReadSnapshot returns the whole control state, as far as this member has applied it.
func (m *Member) ReadSnapshot(ctx context.Context) (control.Update, error) {
	result, err := runAttached(ctx, m, func(ctx context.Context) (*mvcc.RangeResult, error) {
		return m.server.KV().Range(ctx, []byte{spaceState}, []byte{spaceState + 1}, mvcc.RangeOptions{})
	})
	if err != nil {
		return control.Update{}, fmt.Errorf("read a snapshot of the control state: %w", err)
	}
	snapshot := control.Update{Revision: m.lineage.toRevision(result.Rev), Entries: make([]control.Entry, len(result.KVs))}
	for index, pair := range result.KVs {
		snapshot.Entries[index] = m.convertKeyValue(pair)
	}
	return snapshot, nil
}

// recordChanges feeds the change log from one etcd watcher until the member stops. A watcher for
// each request would add up to 100 ms, the interval at which etcd serves watchers that are behind.
func (m *Member) recordChanges() {
	stream := m.server.KV().NewWatchStream()
	defer stream.Close()
	startWatcher := func() {
		etcdRevision := stream.Rev()
		m.changes.reset(m.lineage.toRevision(etcdRevision))
		// Watch fails only for an empty range, a closed stream or an ID in use; 0 picks a free ID.
		_, _ = stream.Watch(context.Background(), 0, []byte{spaceHorizon}, []byte{spaceState + 1}, etcdRevision+1)
	}
	startWatcher()
	for {
		select {
		case response := <-stream.Chan():
			if response.CompactRevision != 0 { // The member received a snapshot from the leader.
				startWatcher()
			} else {
				m.changes.appendUpdates(m.convertEvents(response.Events))
			}
		case <-m.server.StoppingNotify():
			return
		}
	}
}

// convertEvents groups events by revision. etcd never splits a revision over two responses.
func (m *Member) convertEvents(events []*mvccpb.Event) []control.Update {
	var updates []control.Update
	for _, event := range events {
		entry := m.convertKeyValue(event.Kv)
		if len(updates) == 0 || updates[len(updates)-1].Revision != entry.Revision {
			updates = append(updates, control.Update{Revision: entry.Revision})
		}
		if event.Type == mvccpb.Event_DELETE {
			entry.Revision = 0
		}
		if last := &updates[len(updates)-1]; event.Kv.Key[0] == spaceState {
			last.Entries = append(last.Entries, entry)
		}
	}
	return updates
}

// changeLog holds the most recent updates.
type changeLog struct {
	mutex     sync.Mutex
	start     control.Revision // updates holds every revision after this one
	updates   []control.Update
	byteCount int
	appended  chan struct{} // closed and replaced on each change
}

func newChangeLog(start control.Revision) *changeLog {
	return &changeLog{start: start, appended: make(chan struct{})}
}

func (l *changeLog) reset(start control.Revision) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.start, l.updates, l.byteCount = start, nil, 0
	l.notifyLocked()
}

func (l *changeLog) notifyLocked() {
	close(l.appended)
	l.appended = make(chan struct{})
}

func (l *changeLog) appendUpdates(updates []control.Update) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Evicting first keeps the newest updates, however large, for the requests that wait for them.
	for l.byteCount > maxChangeLogBytes {
		l.start = l.updates[0].Revision
		l.byteCount -= measureUpdate(l.updates[0])
		l.updates[0] = control.Update{}
		l.updates = l.updates[1:]
	}
	for _, update := range updates {
		l.byteCount += measureUpdate(update)
	}
	l.updates = append(l.updates, updates...)
	l.notifyLocked()
}

// listUpdates returns the updates after a revision, and whether the log reaches back that far.
func (l *changeLog) listUpdates(after control.Revision) (updates []control.Update, complete bool, appended <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first := sort.Search(len(l.updates), func(index int) bool { return l.updates[index].Revision > after })
	return slices.Clone(l.updates[first:]), after >= l.start, l.appended
}

func measureUpdate(update control.Update) int {
	byteCount := entryOverheadBytes
	for _, entry := range update.Entries {
		byteCount += entryOverheadBytes + len(entry.Key) + len(entry.Value)
	}
	return byteCount
}
