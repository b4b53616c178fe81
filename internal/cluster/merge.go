package cluster

import (
	"context"
	"errors"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/media"
)

// opsPerMerge keeps a commit small enough to succeed while cameras change owners.
const opsPerMerge = 256

// mergeSurvivingState commits what a state of another lineage has changed since the restored one.
func mergeSurvivingState(ctx context.Context, store *store, surviving *stateHistory, config Config) error {
	for {
		if err := tryMerge(ctx, store, *surviving, config); !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}

func tryMerge(ctx context.Context, store *store, surviving stateHistory, config Config) error {
	if err := store.Sync(ctx); err != nil {
		return err
	}
	record, recordErr := readClusterRecord(store.mirror)
	current, err := readHistory(store.mirror.Snapshot(""))
	if err := errors.Join(recordErr, err); err != nil {
		return err
	}
	isSeparated, rollbackRevision := surviving.separateLineagesFrom(current)
	plan := &mergePlan{current: current, surviving: &surviving, config: config, rollbackRevision: rollbackRevision, ops: map[string]mergeOp{}}
	isAncestor := current.ancestors.hasLineageOf(surviving.revision)
	if current.ancestors.includes(surviving.revision) || !isAncestor && current.includes(surviving.revision) {
		return plan.pauseDeletionIfNeeded(ctx, store)
	}
	if plan.isAbandoned = !isAncestor && !isSeparated && isAbandoned(&surviving, current); plan.isAbandoned {
		// Without a common ancestor, the merge ignores its deletions and treats its changes as conflicts.
		surviving.included = revisionSet{member.GetLineage(surviving.revision): surviving.revision}
	}
	plan.planEntries()
	plan.protectFootage()
	if err := errors.Join(plan.err, plan.planNodes(record, isAncestor)); err != nil {
		return err
	}
	if err := plan.pauseDeletionIfNeeded(ctx, store); err != nil {
		return err
	}
	if err := plan.commitOps(ctx, store); err != nil {
		return err
	}
	if !isAncestor {
		surviving.ancestors = nil
	}
	_, err = store.Commit(ctx, surviving.listInheritedOps()...)
	return err
}

// isAbandoned reports whether restored, which is no ancestor of current, is a declared drill or began while current or its
// ancestor was in use. Otherwise it may be a drill or the cluster's real state between two restores of one backup.
func isAbandoned(restored, current *stateHistory) bool {
	if restored.restore.IsDrill || restored.included.hasLineageOf(current.revision) {
		return true
	}
	restoredAt := restored.restore.RestoredAt
	if restoredAt.IsZero() || current.restore.RestoredAt.IsZero() {
		return restored.revision > current.revision
	}
	return restoredAt.Before(current.restore.StateSavedAt) || media.NewTimestamp(restoredAt) < current.inUseAt ||
		restoredAt.After(current.restore.RestoredAt)
}

func (p *mergePlan) pauseDeletionIfNeeded(ctx context.Context, store *store) error {
	if !p.needsConfirmation() {
		return nil
	}
	return store.pauseDeletion(ctx)
}

func (p *mergePlan) commitOps(ctx context.Context, store *store) error {
	for ops := p.listOps(); len(ops) > 0; {
		source := stateSource{Revision: p.surviving.revision, Target: member.GetLineage(p.current.revision)}
		var batch []control.Op
		for size := 0; len(ops) > 0 && len(batch) < opsPerMerge && size < control.MaxCommitBytes/2; ops = ops[1:] {
			batch, size = append(batch, ops[0].Op), size+ops[0].Size()
			if ops[0].origin != 0 {
				source.addKey(hashKey(ops[0].Key), ops[0].origin)
			}
		}
		if _, err := store.commitOps(ctx, append(batch, source.newPutOp())); err != nil {
			return err
		}
	}
	return nil
}
