package member

import (
	"context"
	"fmt"
	"runtime"
	"weak"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"example.com/fieldcam/internal/cluster/control"
)

// snapshotCache lets the nodes that catch up at one time, as after a site's return, share one read of etcd.
type snapshotCache struct {
	// semaphore has room for one element, whose sender may use latest.
	semaphore chan struct{}
	// latest lasts until the garbage collector finds it unused.
	latest weak.Pointer[control.Update]
}

// ReadDelta returns a recent snapshot, abridged for a copy of the control state at the revision after. WaitForChanges
// continues from it. It fails if this member has not reached after, or belongs to another lineage.
func (m *Member) ReadDelta(ctx context.Context, after control.Revision) (control.Delta, error) {
	current := m.lineage.toRevision(m.server.KV().Rev())
	if after != 0 && (current < after || GetLineage(after) != m.lineage) {
		return control.Delta{}, fmt.Errorf("the etcd member, at revision %d, does not continue revision %d", current, after)
	}
	select {
	case m.snapshots.semaphore <- struct{}{}:
	case <-ctx.Done():
		return control.Delta{}, ctx.Err()
	}
	snapshot := m.snapshots.latest.Value()
	if snapshot == nil || snapshot.Revision < after || after == 0 && snapshot.Revision < current || !m.changes.reachesBackTo(snapshot.Revision) {
		// The read outlives a request that times out, for the sake of those that wait.
		read, err := m.ReadSnapshot(context.WithoutCancel(ctx))
		if err != nil {
			<-m.snapshots.semaphore
			return control.Delta{}, err
		}
		snapshot = &read
		m.snapshots.latest = weak.Make(snapshot)
	}
	<-m.snapshots.semaphore
	defer runtime.KeepAlive(snapshot)
	return control.NewDelta(*snapshot, after), nil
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
