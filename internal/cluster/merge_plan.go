package cluster

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// mergeOp is a write of a merge. origin is 0 for a value that resolves a conflict, which is a new change.
type mergeOp struct {
	control.Op
	origin control.Revision
}

// mergePlan is a three-way merge of surviving into current.
type mergePlan struct {
	current, surviving *stateHistory
	config             Config
	// isAbandoned ignores the deletions of surviving.
	isAbandoned bool
	// rollbackRevision, unless 0, is the revision of a rollback that the edits of surviving follow. They win each conflict
	// with an edit that current has from before its restore.
	rollbackRevision control.Revision
	ops              map[string]mergeOp
	err              error
}

// getResult returns the entry of key after the planned operations.
func (p *mergePlan) getResult(key string) control.Entry {
	entry := p.current.getEntry(key)
	switch op := p.ops[key]; op.Action {
	case control.ActionPut:
		entry.Value, entry.Revision = op.Value, p.current.revision+1
	case control.ActionDelete:
		entry = control.Entry{Key: key}
	}
	return entry
}

func (p *mergePlan) mergeValue(key string, origin control.Revision) {
	entry := p.current.getEntry(key)
	value, err := p.mergeEntries(entry, p.surviving.getEntry(key), origin == 0)
	if err != nil {
		p.err = fmt.Errorf("merge key %q: %w", key, err)
	} else if !bytes.Equal(value, entry.Value) {
		p.ops[key] = mergeOp{control.Put(key, value).IfRevision(entry.Revision), origin}
	}
}

func (p *mergePlan) mergeEntries(entry, survivor control.Entry, isConflict bool) (_ []byte, err error) {
	switch {
	case p.isAbandoned:
		return p.config.MergeAbandonedEntry(entry, survivor, isConflict)
	case p.rollbackRevision != 0 && isConflict && entry.Exists() && survivor.Exists():
		// Both histories have issued the same revisions, so those cannot order the changes.
		lost := entry
		if lost.Revision = p.current.findOrigin(entry); p.current.mergeCommits[lost.Revision] || !p.current.ancestors.includes(lost.Revision) {
			lost.Revision = p.rollbackRevision // The merge of an older copy of surviving is no edit after the restore.
		}
		if survivor.Value, err = p.config.MergeLostEntry(survivor, lost, p.rollbackRevision); err != nil {
			return nil, err
		}
		isConflict = false
	}
	return p.config.MergeEntry(entry, survivor, isConflict)
}

func (p *mergePlan) deleteEntry(entry control.Entry) {
	p.ops[entry.Key] = mergeOp{control.Delete(entry.Key).IfRevision(entry.Revision), p.surviving.findLastChange(entry.Key)}
}

func (p *mergePlan) planEntries() {
	current, surviving := p.current, p.surviving
	for key, entry := range current.entries {
		switch {
		case surviving.entries[key].Exists() || isTombstone(key):
		case surviving.includes(current.findOrigin(entry)):
			p.deleteEntry(entry)
		case surviving.hasHeld(key, current):
			p.mergeValue(key, 0)
		}
	}
	for key, survivor := range surviving.entries {
		switch entry := current.entries[key]; {
		case isTombstone(key) || p.isSuperseded(survivor):
		case entry.Exists() && !surviving.includes(current.findOrigin(entry)):
			p.mergeValue(key, 0)
		default:
			p.mergeValue(key, surviving.findOrigin(survivor))
		}
	}
}

// isSuperseded reports whether current has replaced or deleted survivor, or has deleted its key concurrently.
func (p *mergePlan) isSuperseded(survivor control.Entry) bool {
	entry, includes := p.current.getEntry(survivor.Key), p.current.includes
	if p.config.ShortensRetention(survivor, entry) { // What a drill has seen or deleted does not count against a hold.
		includes = p.current.ancestors.includes
	}
	if isIncluded := includes(p.surviving.findOrigin(survivor)); isIncluded || entry.Exists() {
		return isIncluded
	}
	if tombstone := p.current.getTombstone(survivor.Key); tombstone.Exists() && !includes(p.current.findOrigin(tombstone)) {
		return false
	}
	return p.current.hasDeletedConcurrently(survivor.Key, p.surviving)
}

// protectFootage drops the changes by which a drill would release a hold or shorten a rule, and keeps the records that a
// hold needs.
func (p *mergePlan) protectFootage() {
	for key := range p.ops {
		entry := p.current.getEntry(key)
		if entry.Exists() && !p.current.ancestors.hasLineageOf(p.surviving.findLastChange(key)) && p.config.ShortensRetention(entry, p.getResult(key)) {
			delete(p.ops, key)
		}
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(p.ops)), maps.Keys(p.current.entries)) {
		for _, required := range p.config.ListRequiredKeys(p.getResult(key)) {
			switch survivor := p.surviving.entries[required]; {
			case p.getResult(required).Exists():
			case survivor.Exists():
				p.ops[required] = mergeOp{Op: control.Put(required, survivor.Value).IfRevision(0)}
			default:
				delete(p.ops, required)
			}
		}
	}
}

// needsConfirmation reports whether the result may delete footage that current or surviving would keep.
func (p *mergePlan) needsConfirmation() bool {
	for key, survivor := range p.surviving.entries {
		if p.config.ShortensRetention(survivor, p.getResult(key)) {
			return true
		}
	}
	return !p.current.ancestors.hasLineageOf(p.surviving.revision) && !p.current.includes(p.surviving.revision)
}

// listOps returns the tombstones before the other operations, so that no deletion is committed without one.
func (p *mergePlan) listOps() []mergeOp {
	tombstones := map[string]mergeOp{}
	for key, survivor := range p.surviving.entries {
		entry, origin := p.current.entries[key], p.surviving.findOrigin(survivor)
		isLater := !entry.Exists() || !p.current.includes(origin) && origin > p.current.findOrigin(entry)
		if isTombstone(key) && !p.isAbandoned && isLater {
			tombstones[key] = mergeOp{control.Put(key, survivor.Value).IfRevision(entry.Revision), origin}
		}
	}
	for key, op := range p.ops {
		if tombstone := newTombstoneOp(hashKey(key)); op.Action == control.ActionDelete {
			tombstones[tombstone.Key] = mergeOp{tombstone.IfRevision(p.current.entries[tombstone.Key].Revision), op.origin}
		}
	}
	ops := slices.Collect(maps.Values(tombstones))
	for _, key := range slices.Sorted(maps.Keys(p.ops)) { // Cameras precede holds, and holds precede retention rules.
		ops = append(ops, p.ops[key])
	}
	return ops
}
