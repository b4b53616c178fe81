package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

func newNodeTable(t *testing.T, nodes ...control.NodeInfo) (*control.NodeTable, *controltest.Store) {
	store := controltest.NewStore()
	for index, node := range nodes {
		node.ID = control.NodeID(index + 1)
		_, err := store.Commit(t.Context(), control.NodeSchema.PutOp(node.ID.String(), node))
		require.NoError(t, err)
	}
	return control.NewNodeTable(store, nil, nil), store
}

func listNodeIDs(table *control.NodeTable, isIncluded func(control.NodeInfo) bool) (ids []control.NodeID) {
	for _, node := range control.FilterNodes(table.List(), isIncluded) {
		ids = append(ids, node.ID)
	}
	return ids
}

func TestBindFixesAllNodesOrNoneAndThenNeedsNoQuorum(t *testing.T) {
	table, store := newNodeTable(t, control.NodeInfo{Movable: true}, control.NodeInfo{Movable: true}, control.NodeInfo{Movable: true, Subcluster: 1})
	isMovable := func(node control.NodeInfo) bool { return node.Movable }
	require.ErrorIs(t, table.Bind(t.Context(), 0, 1, 3), control.ErrOtherSubcluster)
	require.ErrorIs(t, table.Bind(t.Context(), 0, 1, 4), control.ErrUnknownNode)
	require.Len(t, listNodeIDs(table, isMovable), 3)

	require.NoError(t, table.Bind(t.Context(), 0, 2, 1, 2))
	require.Equal(t, []control.NodeID{3}, listNodeIDs(table, isMovable))
	store.SetQuorum(false)
	require.NoError(t, table.Bind(t.Context(), 0, 1, 2))
	require.ErrorIs(t, table.Bind(t.Context(), 1, 3), control.ErrUnavailable)
}

func TestDomainIsDrainedWholeUnlessTooFewNodesRemain(t *testing.T) {
	var nodes []control.NodeInfo
	for _, domain := range []string{"a", "b", "a", "b", ""} {
		nodes = append(nodes, control.NodeInfo{FailureDomain: domain})
	}
	table, _ := newNodeTable(t, nodes...)
	require.NoError(t, table.SetDomainDraining(t.Context(), "A", true))
	require.ErrorIs(t, table.SetDomainDraining(t.Context(), "b", true), control.ErrTooFewNodes)
	require.ErrorIs(t, table.SetDomainDraining(t.Context(), "", true), control.ErrUnknownNode)
	require.EqualError(t, table.SetDomainDraining(t.Context(), "c", true), `failure domain "c": no such node`)
	require.Equal(t, []control.NodeID{2, 4, 5}, listNodeIDs(table, control.NodeInfo.IsServing))
	require.NoError(t, table.SetDomainDraining(t.Context(), "a", false))
	require.Len(t, listNodeIDs(table, control.NodeInfo.IsServing), len(nodes))
}
