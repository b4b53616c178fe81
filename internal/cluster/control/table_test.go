package control_test

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

var counters = control.Schema[int]{Prefix: "counters/", Version: 1}

func TestTableFollowsItsPrefix(t *testing.T) {
	store := controltest.NewStore()
	_, err := store.Commit(t.Context(), counters.PutOp("a", 1), counters.PutOp("b", 2), control.Put("other/a", nil))
	require.NoError(t, err)
	var changes []control.Change[int]
	table := control.NewTable(control.TableConfig[int]{
		Store: store, Schema: counters, Logger: slog.New(slog.DiscardHandler), OnChange: func(batch []control.Change[int]) { changes = batch },
	})
	assert.Len(t, changes, 2)

	newer := control.Schema[string]{Prefix: counters.Prefix, Version: 2}
	_, err = store.Commit(t.Context(), counters.DeleteOp("a"), counters.PutOp("b", 3), newer.PutOp("c", "unreadable"))
	require.NoError(t, err)
	assert.Equal(t, control.Change[int]{Old: control.Row[int]{Name: "a", Value: 1, Revision: 1}, New: control.Row[int]{Name: "a"}}, changes[0])
	assert.Equal(t, []control.Row[int]{{Name: "b", Value: 3, Revision: 2}}, table.Rows())
	_, err = counters.Read(t.Context(), store, "c")
	require.ErrorContains(t, err, "format version 2 is not the supported version 1")

	table.Close()
	_, err = store.Commit(t.Context(), counters.PutOp("d", 4))
	require.NoError(t, err)
	assert.Equal(t, 1, table.Len())
}

func TestModifyLosesNoConcurrentUpdate(t *testing.T) {
	store := controltest.NewStore()
	var group sync.WaitGroup
	for range 100 {
		group.Go(func() {
			_, err := counters.Modify(t.Context(), store, "total", func(value *int, _ bool) error { *value++; return nil })
			assert.NoError(t, err)
		})
	}
	group.Wait()
	row, err := counters.Read(t.Context(), store, "total")
	require.NoError(t, err)
	assert.Equal(t, 100, row.Value)
}

func TestReplacePassesOnlyTheDifferenceToWatchers(t *testing.T) {
	kept, changed := control.Entry{Key: "kept", Revision: 1}, control.Entry{Key: "changed", Revision: 5}
	mirror := control.NewMirror()
	mirror.Replace(control.Update{Revision: 1, Entries: []control.Entry{kept, {Key: "changed", Revision: 1}, {Key: "deleted", Revision: 1}}})
	var last control.Update
	mirror.Watch("", func(update control.Update) { last = update })
	mirror.Replace(control.Update{Revision: 6, Entries: []control.Entry{kept, changed}})
	assert.Equal(t, control.Update{Revision: 6, Entries: []control.Entry{changed, {Key: "deleted"}}}, last)
}

func TestDrainingLeavesTwoServingNodes(t *testing.T) {
	store := controltest.NewStore(
		control.NodeInfo{ID: 1, Name: "a"}, control.NodeInfo{ID: 2, Name: "b"},
		control.NodeInfo{ID: 10, Name: "c"}, control.NodeInfo{ID: 11, Name: "voter", VoterOnly: true})
	nodes := control.NewNodeTable(store, nil, nil)
	require.ErrorIs(t, nodes.SetDraining(t.Context(), "x", true), control.ErrUnknownNode)
	require.NoError(t, nodes.SetDraining(t.Context(), "b", true))
	require.ErrorIs(t, nodes.SetDraining(t.Context(), "a", true), control.ErrTooFewNodes)
	require.NoError(t, nodes.Remove(t.Context(), "b"))
	require.NoError(t, nodes.Remove(t.Context(), "voter"))
	assert.Equal(t, []control.NodeInfo{{ID: 1, Name: "a"}, {ID: 10, Name: "c"}}, nodes.List())
}
