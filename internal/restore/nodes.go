package restore

import (
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// planNodes removes the nodes that other has removed, and adds those that it has admitted. Only an earlier, promoted lineage counts:
// the hosts of any other are no part of this cluster.
func (p *plan) planNodes(other *state) error {
	if other.isQuarantined || !p.current.revision.HasLaterLineageThan(other.revision) {
		return nil
	}
	rows, err := p.current.listNodeRows()
	if err != nil {
		return err
	}
	otherRows, err := other.listNodeRows()
	for key := range other.markers {
		if version := p.current.findUnmergedVersion(other, key); strings.HasPrefix(key, control.NodeSchema.Prefix) && version != "" {
			p.groups[key] = []control.Op{control.NewChangeMarkerOp(key, version)} // An older copy then does not add the node again.
		}
	}
	rows = slices.DeleteFunc(rows, func(row control.Row[control.NodeInfo]) bool {
		key, hasRejoined := control.NodeSchema.Key(row.Name), row.Value.JoinRevision.HasLaterLineageThan(other.revision)
		if hasRejoined || other.entries[key].Exists() || p.current.findUnmergedVersion(other, key) == "" {
			return false
		}
		p.groups[key] = []control.Op{control.NodeSchema.DeleteOp(row.Name).IfRevision(row.Revision)}
		return true
	})
	for _, otherRow := range otherRows {
		node, key := otherRow.Value, control.NodeSchema.Key(otherRow.Name)
		index := slices.IndexFunc(rows, func(row control.Row[control.NodeInfo]) bool {
			return row.Value.ID == node.ID || strings.EqualFold(row.Value.Name, node.Name) || row.Value.ControlAddress == node.ControlAddress
		})
		if index < 0 && !p.current.hasDeleted(key) {
			node.Voter, node.PredatesRestore = false, true
			p.groups[key] = []control.Op{control.NodeSchema.PutOp(otherRow.Name, node).IfRevision(0)}
		} else if index >= 0 && rows[index].Value.Movable && !node.Movable && strings.EqualFold(rows[index].Value.Name, node.Name) {
			row := rows[index] // The node has since stored footage in that subcluster.
			row.Value.Subcluster, row.Value.Movable = node.Subcluster, false
			p.groups[control.NodeSchema.Key(row.Name)] = []control.Op{control.NodeSchema.PutOp(row.Name, row.Value).IfRevision(row.Revision)}
		}
	}
	return err
}

func (s *state) listNodeRows() (rows []control.Row[control.NodeInfo], _ error) {
	for key, entry := range s.entries {
		if strings.HasPrefix(key, control.NodeSchema.Prefix) {
			row, err := control.NodeSchema.DecodeEntry(entry)
			if rows = append(rows, row); err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}
