// Package restore carries the control state through a restore. It builds the first state of a new lineage, keeps a copy of the
// state in each data directory, and merges the facts of any other history: such a copy, a fork, or a policy in the archive.
//
// It knows no kind of record but the nodes; package bootstrap supplies the Rules. It imports control, statedir and diskcall. Copies
// runs one goroutine for each data directory.
package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	// opsPerCommit keeps a commit small enough to succeed while cameras change owners.
	opsPerCommit = 256
	// MaxBatchBytes leaves room in a commit for one more row of the largest size, which is a hold.
	MaxBatchBytes = 1 << 20
)

var (
	// ErrQuarantined refuses a step that only the real cluster may take.
	ErrQuarantined = errors.New(`the restored cluster is in quarantine; unless it is a drill, run "fieldcam cluster promote" first`)
	// ErrPromotionRefused reports that there was no restore, or that a promotion would leave two clusters with the same cameras.
	ErrPromotionRefused = errors.New("cannot promote the cluster")
)

// Rule says how one kind of record passes through a restore. The zero Rule keeps the restored rows and merges nothing.
type Rule struct {
	// Advance, unless nil, moves the counters of a restored entry past all that were issued in elapsed. A nil Value drops the entry.
	Advance func(entry control.Entry, elapsed time.Duration) (control.Entry, error)
	Merge   control.MergeFunc
	// MergesQuarantined passes Merge the rows of a quarantined cluster too. It must take only holds, revocations and counters from them.
	MergesQuarantined bool
}

// Rules has the Rule of each key prefix. No prefix begins with another.
type Rules struct {
	ByPrefix map[string]Rule
	// GuardOps are part of each commit of a merge. They fail the conditions of a deletion in progress.
	GuardOps []control.Op
}

func (r Rules) findRule(key string) Rule {
	for prefix, rule := range r.ByPrefix {
		if strings.HasPrefix(key, prefix) {
			return rule
		}
	}
	return Rule{}
}

// MergeState commits the facts of the whole control state of another history.
func (r Rules) MergeState(ctx context.Context, store control.Store, snapshot control.Update) error {
	other := newState(snapshot)
	return r.commitPlans(ctx, store, func(p *plan) error {
		for key := range other.entries {
			if strings.HasPrefix(key, legacyTombstonePrefix) && !other.isQuarantined && !p.current.entries[key].Exists() {
				p.groups[key] = []control.Op{control.Put(key, []byte{1})}
			}
		}
		keys := slices.Concat(slices.Collect(maps.Keys(other.entries)), slices.Collect(maps.Keys(other.markers)), slices.Collect(maps.Keys(p.current.entries)))
		return errors.Join(r.planKeys(p, other, keys), p.planNodes(other))
	})
}

// MergePolicy commits the facts of entries, which include all rows and change markers that another history has under completePrefix.
func (r Rules) MergePolicy(ctx context.Context, store control.Store, entries []control.Entry, completePrefix string) error {
	other := newState(control.Update{Entries: entries})
	for _, entry := range entries {
		other.revision = max(other.revision, entry.Revision)
	}
	other.isPolicy = true
	return r.commitPlans(ctx, store, func(p *plan) error {
		other.revision = max(other.revision, p.current.untracked.After+1) // An earlier release's deletion leaves no revision.
		keys := slices.DeleteFunc(slices.Collect(maps.Keys(p.current.entries)), func(key string) bool { return !strings.HasPrefix(key, completePrefix) })
		return r.planKeys(p, other, slices.AppendSeq(keys, maps.Keys(other.entries)))
	})
}

// plan holds the writes of one merge. Those under one key of groups are committed together.
type plan struct {
	current *state
	groups  map[string][]control.Op
	// pausesDeletion is set if the merge deletes a row or lists a change, which an administrator must see before footage is deleted.
	pausesDeletion bool
}

func (r Rules) planKeys(p *plan, other *state, keys []string) error {
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		rule, entry, otherEntry := r.findRule(key), p.current.getEntry(key), other.getEntry(key)
		if rule.Merge == nil || other.isQuarantined && (!rule.MergesQuarantined || !entry.Exists() && !otherEntry.Exists()) {
			continue
		}
		version := p.current.findUnmergedVersion(other, key)
		value, unapplied, err := rule.Merge(entry, otherEntry, control.MergeContext{
			IsChanged: version != "", WasDeleted: p.current.hasDeleted(key), IsQuarantined: other.isQuarantined,
			IsEarlier: p.current.revision.HasLaterLineageThan(other.revision), IsPolicy: other.isPolicy,
		})
		if err != nil {
			return fmt.Errorf("merge key %q: %w", key, err)
		}
		if value == nil && entry.Exists() {
			p.groups[key], p.pausesDeletion = []control.Op{control.Delete(key).IfRevision(entry.Revision)}, true
		} else if !bytes.Equal(value, entry.Value) {
			p.groups[key] = []control.Op{control.Put(key, value).IfRevision(entry.Revision)}
		}
		if version != "" {
			if value == nil && !entry.Exists() && otherEntry.Exists() {
				version = listedMarkerPrefix + version
			}
			marker := control.NewChangeMarkerOp(key, version)
			if p.current.isQuarantined && !other.isQuarantined {
				marker.Value = []byte(quarantineMarkerValue)
			}
			p.groups[key] = append(p.groups[key], marker)
		}
		for _, description := range unapplied {
			if op := newUnappliedOp(description); !other.isQuarantined && !p.current.entries[op.Key].Exists() {
				p.groups[key], p.pausesDeletion = append(p.groups[key], op), true
				p.current.entries[op.Key] = control.Entry{Revision: 1} // Two cameras may have one name, and so one description.
			}
		}
	}
	return nil
}

// commitPlans plans again after each conflict. Keys are committed in order, so holds precede retention rules.
func (r Rules) commitPlans(ctx context.Context, store control.Store, build func(*plan) error) error {
	for err := control.ErrConflict; ; {
		if !errors.Is(err, control.ErrConflict) {
			return err
		} else if err := store.Sync(ctx); err != nil {
			return err
		}
		p := &plan{groups: map[string][]control.Op{}}
		store.Watch("", func(snapshot control.Update) {
			if p.current == nil {
				p.current = newState(snapshot)
			}
		})()
		if err = build(p); err == nil && p.pausesDeletion {
			err = PauseDeletion(ctx, store.Commit)
		}
		for keys := slices.Sorted(maps.Keys(p.groups)); err == nil && len(keys) > 0; {
			ops := slices.Clone(r.GuardOps)
			for size := 0; len(keys) > 0 && len(ops) < opsPerCommit && size < MaxBatchBytes; keys = keys[1:] {
				ops, size = append(ops, p.groups[keys[0]]...), size+p.groups[keys[0]][0].Size()
			}
			_, err = store.Commit(ctx, ops...)
		}
	}
}

// NewPauseOp returns the write that stops deletion on all nodes until an administrator confirms. It conflicts if that is so already.
func NewPauseOp() control.Op {
	return control.RestoreSchema.PutOp("", control.Restore{RestoredAt: time.Now()}).IfRevision(0)
}

// PauseDeletion commits NewPauseOp, unless deletion is paused.
func PauseDeletion(ctx context.Context, commit func(context.Context, ...control.Op) (control.Revision, error)) error {
	if _, err := commit(ctx, NewPauseOp()); !errors.Is(err, control.ErrConflict) {
		return err
	}
	return nil
}
