package cluster

import (
	"errors"
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// planNodes removes the nodes that surviving has removed, unless they have joined again, and adds those
// that it has admitted. Each node maintains its own row, so of the other changes only a binding is merged.
func (p *mergePlan) planNodes(record control.Row[clusterRecord], isAncestor bool) error {
	current, surviving := p.current, p.surviving
	rows, currentErr := decodeNodeRows(current)
	survivors, err := decodeNodeRows(surviving)
	if err := errors.Join(currentErr, err); err != nil || len(survivors) == 0 {
		return err
	}
	var remaining []control.NodeInfo
	for key, row := range rows {
		isRemoved := !survivors[key].Exists() && surviving.hasHeld(key, current) && surviving.includes(row.Value.JoinRevision)
		if isRemoved && (isAncestor || row.Value.PredatesRestore) { // A drill must not remove a node that runs in this lineage.
			p.deleteEntry(current.nodes[key])
		} else {
			remaining = append(remaining, row.Value)
			p.planBinding(key, row, survivors)
		}
	}
	for key, row := range survivors {
		node := row.Value
		isInUse := slices.ContainsFunc(remaining, func(other control.NodeInfo) bool {
			return other.ID == node.ID || strings.EqualFold(other.Name, node.Name) || other.ControlAddress == node.ControlAddress
		})
		// The hosts that only an abandoned restore has admitted are no part of this cluster.
		isAbandoned := p.isAbandoned && !current.ancestors.hasLineageOf(node.JoinRevision)
		if !isInUse && !isAbandoned && !current.hasDeletedConcurrently(key, surviving) && !current.includes(row.Revision) {
			node.Voter, node.PredatesRestore = false, true
			p.ops[key] = mergeOp{control.NodeSchema.PutOp(row.Name, node).IfRevision(0), row.Revision}
		}
		if node.ID > record.Value.LastNodeID { // Another restore of the same state has issued it.
			record.Value.LastNodeID = node.ID
			op := clusterSchema.PutOp(clusterRecordName, record.Value).IfRevision(record.Revision)
			p.ops[op.Key] = mergeOp{Op: op}
		}
	}
	return nil
}

// planBinding returns a node that is movable in the restored state to the subcluster in which it has since stored footage.
func (p *mergePlan) planBinding(key string, row control.Row[control.NodeInfo], survivors map[string]control.Row[control.NodeInfo]) {
	for _, survivor := range survivors {
		if row.Value.Movable && !survivor.Value.Movable && strings.EqualFold(survivor.Value.Name, row.Value.Name) {
			row.Value.Subcluster, row.Value.Movable = survivor.Value.Subcluster, false
			p.ops[key] = mergeOp{Op: control.NodeSchema.PutOp(row.Name, row.Value).IfRevision(row.Revision)}
		}
	}
}

func decodeNodeRows(history *stateHistory) (rows map[string]control.Row[control.NodeInfo], err error) {
	rows = map[string]control.Row[control.NodeInfo]{}
	for key, entry := range history.nodes {
		if rows[key], err = control.NodeSchema.DecodeEntry(entry); err != nil {
			return nil, err
		}
	}
	return rows, nil
}
