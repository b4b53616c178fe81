package cluster

import (
	"errors"
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// planNodeMerge removes the nodes that surviving has removed, unless they have joined again, and adds those
// that it has admitted. Each node maintains its own row, so no other change is merged.
func planNodeMerge(current, surviving *stateHistory, lastNodeID control.NodeID) (ops []mergeOp, err error) {
	rows, currentErr := decodeNodeRows(current)
	survivors, err := decodeNodeRows(surviving)
	if err := errors.Join(currentErr, err); err != nil || len(survivors) == 0 {
		return nil, err
	}
	var remaining []control.NodeInfo
	for key, row := range rows {
		if !survivors[key].Exists() && surviving.hasHeld(key, current) && surviving.includes(row.Value.JoinRevision) {
			ops = append(ops, mergeOp{control.Delete(key).IfRevision(row.Revision), surviving.revision})
		} else {
			remaining = append(remaining, row.Value)
		}
	}
	for key, row := range survivors {
		node := row.Value
		isInUse := slices.ContainsFunc(remaining, func(other control.NodeInfo) bool {
			return other.ID == node.ID || strings.EqualFold(other.Name, node.Name) || other.ControlAddress == node.ControlAddress
		})
		// An ID above lastNodeID is from another restore of the same state, and this lineage may issue it again.
		if !isInUse && !current.hasCarried(key) && !current.includes(row.Revision) && node.ID <= lastNodeID {
			node.Voter, node.PredatesRestore = false, true
			ops = append(ops, mergeOp{control.NodeSchema.PutOp(row.Name, node).IfRevision(0), row.Revision})
		}
	}
	return ops, nil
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
