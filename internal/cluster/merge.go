package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
)

// opsPerMerge keeps a commit small enough to succeed while cameras change owners.
const opsPerMerge = 256

// mergeOp is a write of a merge. origin is 0 for a value that resolves a conflict, which is a new change.
type mergeOp struct {
	control.Op
	origin control.Revision
}

// planMerge is a three-way merge of surviving's entries into current.
func planMerge(current, surviving *stateHistory, mergeEntry control.MergeFunc) (ops []mergeOp, err error) {
	addValue := func(entry, survivor control.Entry, origin control.Revision) {
		value, mergeErr := mergeEntry(entry, survivor, origin == 0)
		if mergeErr != nil {
			err = fmt.Errorf("merge key %q: %w", survivor.Key, mergeErr)
		} else if !bytes.Equal(value, entry.Value) {
			ops = append(ops, mergeOp{control.Put(survivor.Key, value).IfRevision(entry.Revision), origin})
		}
	}
	for key, entry := range current.entries {
		switch {
		case surviving.entries[key].Exists():
		case surviving.includes(current.findOrigin(entry)):
			ops = append(ops, mergeOp{control.Delete(key).IfRevision(entry.Revision), surviving.revision})
		case surviving.hasHeld(key, current):
			addValue(entry, control.Entry{Key: key}, 0)
		}
	}
	for key, survivor := range surviving.entries {
		entry, origin := current.entries[key], surviving.findOrigin(survivor)
		switch {
		case current.includes(origin) || !entry.Exists() && current.hasCarried(key):
		case entry.Exists() && !surviving.includes(current.findOrigin(entry)):
			addValue(entry, survivor, 0)
		default:
			addValue(entry, survivor, origin)
		}
	}
	return ops, err
}

// mergeSurvivingState commits what a state of another lineage has changed since the restored one.
func mergeSurvivingState(ctx context.Context, store *store, snapshot control.Update, mergeEntry control.MergeFunc) error {
	surviving, err := readHistory(snapshot)
	if err != nil {
		return err
	}
	for {
		if err := tryMerge(ctx, store, *surviving, mergeEntry); !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}

func tryMerge(ctx context.Context, store *store, surviving stateHistory, mergeEntry control.MergeFunc) error {
	if err := store.Sync(ctx); err != nil {
		return err
	}
	current, err := readHistory(store.mirror.Snapshot(""))
	if err != nil || current.includes(surviving.revision) {
		return err
	}
	var pauseOps []mergeOp
	if surviving.revision > current.revision && surviving.included[member.GetLineage(current.revision)] != 0 {
		// surviving is a restore of this lineage that was abandoned, such as a drill. Without a common ancestor, the
		// merge ignores its deletions and treats its changes as conflicts. Its new entries may be retention rules.
		surviving.included = map[member.Lineage]control.Revision{member.GetLineage(surviving.revision): surviving.revision}
		pauseOps = []mergeOp{{Op: control.RestoreSchema.PutOp("", control.Restore{RestoredAt: time.Now()})}}
	}
	record, recordErr := readClusterRecord(store.mirror)
	nodeOps, nodeErr := planNodeMerge(current, &surviving, record.Value.LastNodeID)
	ops, err := planMerge(current, &surviving, mergeEntry)
	if err := errors.Join(recordErr, nodeErr, err); err != nil {
		return err
	}
	for ops = slices.Concat(pauseOps, ops, nodeOps); len(ops) > 0; {
		source := stateSource{Revision: surviving.revision, Target: member.GetLineage(current.revision)}
		var batch []control.Op
		for size := 0; len(ops) > 0 && len(batch) < opsPerMerge && size < control.MaxCommitBytes/2; ops = ops[1:] {
			batch, size = append(batch, ops[0].Op), size+ops[0].Size()
			if ops[0].origin != 0 {
				source.addKey(hashKey(ops[0].Key), ops[0].origin)
			}
		}
		if _, err := store.Commit(ctx, append(batch, source.newPutOp())...); err != nil {
			return err
		}
	}
	_, err = store.Commit(ctx, surviving.listInheritedOps()...)
	return err
}
