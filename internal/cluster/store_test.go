package cluster

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/member"
)

// TestStoreContract holds the in-memory store, a voter and a node with no member to one behavior.
func TestStoreContract(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	require.False(t, c.nodes[3].Self().Voter)
	for name, store := range map[string]control.Store{"memory": controltest.NewStore(), "voter": c.nodes[1].Store(), "client": c.nodes[3].Store()} {
		t.Run(name, func(t *testing.T) { checkStoreContract(t, store, name+"/") })
	}
}

func checkStoreContract(t *testing.T, store control.Store, prefix string) {
	ctx := t.Context()
	a, b, absent := prefix+"a", prefix+"b\xff", prefix+"absent"
	var watched sync.Map
	defer store.Watch(prefix, func(update control.Update) {
		for _, entry := range update.Entries {
			watched.Store(entry.Key, entry.Revision)
		}
	})()
	getWatched := func(key string) any { revision, _ := watched.Load(key); return revision }

	first, err := store.Commit(ctx, control.Put(a, []byte("1")).IfRevision(0), control.Put(b, []byte("2")))
	require.NoError(t, err)
	assert.Equal(t, first, getWatched(b), "watchers have a commit when it returns")

	_, err = store.Commit(ctx, control.Put(a, []byte("lost")), control.Check(b, 0))
	require.ErrorIs(t, err, control.ErrConflict)
	_, err = store.Commit(ctx, control.Put(a, nil), control.Delete(a))
	require.ErrorContains(t, err, "more than once")
	entries, err := store.Get(ctx, absent, a)
	require.NoError(t, err)
	assert.Equal(t, []control.Entry{{Key: absent}, {Key: a, Value: []byte("1"), Revision: first}}, entries)

	results, err := store.CommitEach(ctx, []control.Op{
		control.Put(a, []byte("lost")).IfRevision(0), control.Put(b, []byte("3")).IfRevision(first), control.Delete(absent).IfRevision(first),
	})
	require.NoError(t, err)
	second := results[1].Entry.Revision
	assert.Greater(t, second, first)
	assert.Equal(t, []control.Result{
		{Entry: entries[1]}, {Applied: true, Entry: control.Entry{Key: b, Value: []byte("3"), Revision: second}}, {Entry: entries[0]},
	}, results)
	require.NoError(t, store.Sync(ctx))
	assert.Equal(t, second, getWatched(b))

	_, err = store.Commit(ctx, control.Delete(b).IfRevision(second))
	require.NoError(t, err)
	assert.Equal(t, control.Revision(0), getWatched(b))
}

func TestDuplicateTransactionIsExecutedOnce(t *testing.T) {
	t.Parallel()
	n := startTestCluster(t, 1).nodes[0]
	etcd := n.store.endpoints.local.Load()
	transaction := member.Transaction{ID: "one", Base: n.store.mirror.Revision(), Ops: []control.Op{control.Put("key", []byte("old")).IfRevision(0)}}
	first, err := etcd.Execute(t.Context(), transaction)
	require.NoError(t, err)
	deletedAt, err := n.Store().Commit(t.Context(), control.Delete("key"))
	require.NoError(t, err)

	duplicate, err := etcd.Execute(t.Context(), transaction)
	require.NoError(t, err)
	assert.Equal(t, first, duplicate)

	require.NoError(t, etcd.Compact(t.Context(), deletedAt))
	_, err = etcd.Execute(t.Context(), transaction)
	require.ErrorContains(t, err, "has been compacted")
	assert.Empty(t, n.getValue("key"))
	n.putValue("key", "new")
	assert.Equal(t, "new", n.getValue("key"))
}

func TestSplitOpsKeepsEachBatchWithinTheLimits(t *testing.T) {
	ops := make([]control.Op, control.MaxCommitOps+10)
	for index := range ops {
		ops[index] = control.Put(fmt.Sprint(index), nil)
	}
	ops[len(ops)-1].Value, ops[len(ops)-2].Value = make([]byte, control.MaxCommitBytes/2), make([]byte, control.MaxCommitBytes/2)
	var lengths []int
	for batch := range splitOps(ops) {
		require.NoError(t, control.ValidateCommit(batch))
		lengths = append(lengths, len(batch))
	}
	assert.Equal(t, []int{control.MaxCommitOps, 9, 1}, lengths)
}

func TestVoterWithoutAQuorumAnswersNoRead(t *testing.T) {
	t.Parallel()
	leader, others := startTestCluster(t, 3).findLeader()
	for _, n := range others {
		n.crash()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := leader.Store().Get(ctx, "seed")
	require.ErrorIs(t, err, control.ErrUnavailable)
}
