package cluster

import (
	"context"
	"errors"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/division"
)

// buildDivisionOps returns a commit that writes the result of division.Plan for rows, and the number of nodes that it moves.
// It fails if any of rows has changed, so no node is moved after it is bound. The row of joined is always written.
func buildDivisionOps(rows []control.Row[control.NodeInfo], joined control.NodeID) (ops []control.Op, movedCount int) {
	slices.SortFunc(rows, func(a, b control.Row[control.NodeInfo]) int { return int(a.Value.ID) - int(b.Value.ID) })
	nodes := make([]control.NodeInfo, len(rows))
	for index, row := range rows {
		nodes[index] = row.Value
	}
	for index, planned := range division.Plan(nodes) {
		op := control.Check(control.NodeSchema.Key(planned.ID.String()), rows[index].Revision)
		if planned != nodes[index] || planned.ID == joined {
			op = control.NodeSchema.PutOp(planned.ID.String(), planned).IfRevision(rows[index].Revision)
			movedCount++
		}
		ops = append(ops, op)
	}
	return ops, movedCount
}

// divideNodes moves nodes after a drain, a removal or a change of configuration. A join moves them in its own commit.
func (d *leaderDuties) divideNodes(ctx context.Context) error {
	nodes := d.store.nodes.List()
	if slices.Equal(nodes, d.dividedNodes) {
		return nil
	}
	ops, movedCount := buildDivisionOps(d.store.nodes.ListRows(), 0)
	if movedCount == 0 {
		d.dividedNodes = nodes
		return nil
	}
	d.logger.Info("moving nodes that have no footage between subclusters", "node_count", movedCount)
	if _, err := d.store.Commit(ctx, ops...); !errors.Is(err, control.ErrConflict) {
		return err
	}
	return nil
}
