package member

import (
	"context"
	"errors"
	"sort"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	// ChangesTimeout is the longest time for which WaitForChanges waits.
	ChangesTimeout = time.Second
	// The change log keeps minChangeLogBytes, and the updates of changeLogDuration up to maxChangeLogBytes. That holds
	// the takeovers of a site, or an import of 100,000 cameras. A node that is further behind calls ReadDelta.
	minChangeLogBytes = 4 << 20
	maxChangeLogBytes = 64 << 20
	changeLogDuration = time.Minute
	// maxChangesBytes limits one answer, except for its last update, so that a slow reader keeps its progress.
	maxChangesBytes = 2 << 20
	// entryOverheadBytes approximates the memory of an entry or an update beside its content.
	entryOverheadBytes = 64
)

var errNoLeader = errors.New("the etcd member has no leader")

// Changes brings a copy of the control state up to date. It is empty if nothing has changed.
type Changes struct {
	// Updates holds one update for each of the next revisions after the requested one.
	Updates []control.Update
	// IsTooFarBehind is set instead if those updates are no longer kept.
	IsTooFarBehind bool
}

// WaitForChanges returns as soon as there are changes after the given revision, or after
// ChangesTimeout. Only a member with a leader confirms that nothing has changed.
func (m *Member) WaitForChanges(ctx context.Context, after control.Revision) (Changes, error) {
	timeout := time.After(ChangesTimeout)
	for {
		updates, complete, appended := m.changes.listUpdates(after)
		if !complete {
			return Changes{IsTooFarBehind: true}, nil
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

type loggedUpdate struct {
	control.Update
	byteCount  int
	appendedAt time.Time
}

// changeLog holds the most recent updates.
type changeLog struct {
	mutex     sync.Mutex
	start     control.Revision // updates holds every revision after this one
	updates   []loggedUpdate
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
	l.evictLocked()
	for _, update := range updates {
		logged := loggedUpdate{update, measureUpdate(update), time.Now()}
		l.updates, l.byteCount = append(l.updates, logged), l.byteCount+logged.byteCount
	}
	l.notifyLocked()
}

// evictLocked keeps the newest update, however large, for the requests that wait for it.
func (l *changeLog) evictLocked() {
	for len(l.updates) > 1 && l.byteCount > minChangeLogBytes {
		oldest := l.updates[0]
		if l.byteCount <= maxChangeLogBytes && time.Since(oldest.appendedAt) < changeLogDuration {
			return
		}
		l.start, l.byteCount = oldest.Revision, l.byteCount-oldest.byteCount
		l.updates[0] = loggedUpdate{}
		l.updates = l.updates[1:]
	}
}

func (l *changeLog) reachesBackTo(revision control.Revision) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return revision >= l.start
}

// listUpdates returns the next updates after a revision, and whether the log reaches back that far.
func (l *changeLog) listUpdates(after control.Revision) (updates []control.Update, complete bool, appended <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.evictLocked()
	index := sort.Search(len(l.updates), func(index int) bool { return l.updates[index].Revision > after })
	for byteCount := 0; index < len(l.updates) && byteCount < maxChangesBytes; index++ {
		updates, byteCount = append(updates, l.updates[index].Update), byteCount+l.updates[index].byteCount
	}
	return updates, after >= l.start, l.appended
}

func measureUpdate(update control.Update) int {
	byteCount := entryOverheadBytes
	for _, entry := range update.Entries {
		byteCount += entryOverheadBytes + len(entry.Key) + len(entry.Value)
	}
	return byteCount
}
