package control

import (
	"context"
	"errors"
	"fmt"
)

// minServingNodes is the number of nodes that can hold both copies of a frame.
const minServingNodes = 2

var (
	// ErrUnknownNode reports a node name that is not in the node table.
	ErrUnknownNode = errors.New("no such node")
	// ErrTooFewNodes reports a change that would leave no room for two copies of each frame.
	ErrTooFewNodes = errors.New("fewer than two other nodes would be left to store recordings; add a node first")
	// ErrNotDraining reports an attempt to remove a node that has not been drained.
	ErrNotDraining = errors.New("the node is in service; drain it first")
)

// SetDraining starts or cancels the draining of the node called name.
func (t *NodeTable) SetDraining(ctx context.Context, name string, draining bool) error {
	return t.changeNode(ctx, name, func(node NodeInfo, otherServingCount int) (Op, error) {
		if draining && node.IsServing() && otherServingCount < minServingNodes {
			return Op{}, ErrTooFewNodes
		}
		node.Draining = draining
		return NodeSchema.PutOp(node.ID.String(), node), nil
	})
}

// Remove deletes the node called name, which must be draining or a voter only. Another node takes over its vote.
// checks verify that its recordings have been copied. No row changes between their start and the deletion.
func (t *NodeTable) Remove(ctx context.Context, name string, checks ...func() error) error {
	return t.changeNode(ctx, name, func(node NodeInfo, _ int) (Op, error) {
		if node.IsServing() {
			return Op{}, ErrNotDraining
		}
		for _, check := range checks {
			if err := check(); err != nil {
				return Op{}, err
			}
		}
		return NodeSchema.DeleteOp(node.ID.String()), nil
	})
}

// changeNode commits the operation that change returns, provided that no row has changed since.
func (t *NodeTable) changeNode(ctx context.Context, name string, change func(node NodeInfo, otherServingCount int) (Op, error)) error {
	for {
		if err := t.store.Sync(ctx); err != nil {
			return err
		}
		var target Row[NodeInfo]
		var ops []Op
		otherServingCount := 0
		for _, row := range t.table.Rows() {
			if row.Value.Name == name {
				target = row
				continue
			}
			ops = append(ops, Check(NodeSchema.Key(row.Name), row.Revision))
			if row.Value.IsServing() {
				otherServingCount++
			}
		}
		if !target.Exists() {
			return fmt.Errorf("node %q: %w", name, ErrUnknownNode)
		}
		op, err := change(target.Value, otherServingCount)
		if err != nil {
			return fmt.Errorf("node %q: %w", name, err)
		}
		if _, err := t.store.Commit(ctx, append(ops, op.IfRevision(target.Revision))...); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}
