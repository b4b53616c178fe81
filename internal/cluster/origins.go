package cluster

import (
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
)

// Origins tells which entries of the control state date from before its last restore. It serves a merge from a source
// other than a data directory, whose writes a later merge must not take for changes after the restore.
type Origins struct {
	history *stateHistory
	store   *store
}

// ReadOrigins describes the last known state.
func (c *Cluster) ReadOrigins() (Origins, error) {
	history, err := readHistory(c.store.mirror.Snapshot(sourceSchema.Prefix))
	return Origins{history, c.store}, err
}

func (o Origins) isEarlier(revision control.Revision) bool {
	return member.GetLineage(revision) != member.GetLineage(o.history.revision)
}

// HasTombstone reports whether key was ever deleted.
func (o Origins) HasTombstone(key string) bool {
	return o.store.mirror.Lookup(formatTombstoneKey(hashKey(key))).Exists()
}

// FindOrigin returns the revision of another lineage that gave entry its value, or 0 if it has changed since the restore.
func (o Origins) FindOrigin(entry control.Entry) control.Revision {
	if origin := o.history.findOrigin(entry); o.isEarlier(origin) {
		return origin
	}
	return 0
}

// NewOriginOps returns what to commit with ops so that each counts as the change at origins[op.Key], unless that is 0.
func (o Origins) NewOriginOps(ops []control.Op, origins map[string]control.Revision) []control.Op {
	source := stateSource{Target: member.GetLineage(o.history.revision)}
	for _, op := range ops {
		if origin := origins[op.Key]; origin != 0 && o.isEarlier(origin) {
			if op.Action == control.ActionDelete {
				op.Key = formatTombstoneKey(hashKey(op.Key))
			}
			source.addKey(hashKey(op.Key), origin)
		}
	}
	if len(source.KeyHashes) == 0 {
		return nil
	}
	return []control.Op{source.newPutOp()}
}
