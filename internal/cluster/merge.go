package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
)

// opsPerMerge keeps a commit small enough to succeed while cameras change owners.
const opsPerMerge = 256

// MergeFunc returns the value for a key that changed after the restored state was saved. current may
// not exist. isConflict means that current has also changed, without knowledge of surviving.
type MergeFunc func(current, surviving control.Entry, isConflict bool) ([]byte, error)

// stateSource records that entries of an earlier lineage were carried into a later one. It is written
// in the same commit as those entries, and so tells them from the changes made since.
type stateSource struct {
	// Revision is that of the earlier state, and Target the lineage that received it.
	Revision control.Revision `json:"revision"`
	Target   member.Lineage   `json:"target"`
	// IsSeed marks the restored state itself, which also wrote all earlier commits of Target.
	IsSeed bool `json:"seed,omitempty"`
	// IsComplete marks a record without entries, written once all changes of that state are included.
	IsComplete bool `json:"complete,omitempty"`
	// KeyHashes tells a key that was deleted since from one that never arrived.
	KeyHashes []uint64 `json:"key_hashes,omitempty"`
}

var sourceSchema = control.Schema[stateSource]{Prefix: "restore/sources/", Version: 1}

func (s stateSource) newPutOp(carried []control.Op) control.Op {
	for _, op := range carried {
		s.KeyHashes = append(s.KeyHashes, xxhash.Sum64String(op.Key))
	}
	return sourceSchema.PutOp(rand.Text(), s)
}

// stateHistory is a snapshot with what it includes of other lineages.
type stateHistory struct {
	revision control.Revision
	entries  map[string]control.Entry
	// included has the newest revision of each lineage whose changes the snapshot includes.
	included map[member.Lineage]control.Revision
	// originByCommit maps a commit that carried entries to the revision of their state.
	originByCommit map[control.Revision]control.Revision
	seedCommit     control.Revision
	carriedKeys    map[uint64]bool
}

func readHistory(snapshot control.Update) (stateHistory, error) {
	lineage := member.GetLineage(snapshot.Revision)
	history := stateHistory{
		revision:       snapshot.Revision,
		entries:        map[string]control.Entry{},
		included:       map[member.Lineage]control.Revision{lineage: snapshot.Revision},
		originByCommit: map[control.Revision]control.Revision{},
		carriedKeys:    map[uint64]bool{},
	}
	for _, entry := range snapshot.Entries {
		if !strings.HasPrefix(entry.Key, sourceSchema.Prefix) {
			if isCopied(entry.Key) {
				history.entries[entry.Key] = entry
			}
			continue
		}
		row, err := sourceSchema.DecodeEntry(entry)
		if err != nil {
			return history, err
		}
		history.addSource(row.Value, row.Revision)
	}
	return history, nil
}

func (h *stateHistory) addSource(source stateSource, commit control.Revision) {
	if lineage := member.GetLineage(source.Revision); source.IsComplete {
		h.included[lineage] = max(h.included[lineage], source.Revision)
	}
	if source.Target != member.GetLineage(h.revision) {
		return
	}
	h.originByCommit[commit] = source.Revision
	if source.IsSeed {
		h.seedCommit = commit
	}
	for _, hash := range source.KeyHashes {
		h.carriedKeys[hash] = true
	}
}

func (h *stateHistory) includes(revision control.Revision) bool {
	return revision <= h.included[member.GetLineage(revision)]
}

// findOrigin returns the revision, of any lineage, as of which entry has its value.
func (h *stateHistory) findOrigin(entry control.Entry) control.Revision {
	return cmp.Or(h.originByCommit[max(entry.Revision, h.seedCommit)], entry.Revision)
}

// listInheritedOps returns the records by which a later lineage includes all that h includes.
func (h *stateHistory) listInheritedOps() (ops []control.Op) {
	for _, revision := range h.included {
		ops = append(ops, stateSource{Revision: revision, IsComplete: true}.newPutOp(nil))
	}
	return ops
}

// planMerge is a three-way merge of surviving into current.
func planMerge(current, surviving *stateHistory, mergeEntry MergeFunc) (ops []control.Op, err error) {
	for key, entry := range current.entries {
		if !surviving.entries[key].Exists() && surviving.includes(current.findOrigin(entry)) {
			ops = append(ops, control.Delete(key).IfRevision(entry.Revision))
		}
	}
	for key, survivor := range surviving.entries {
		entry := current.entries[key]
		if current.includes(surviving.findOrigin(survivor)) || !entry.Exists() && current.carriedKeys[xxhash.Sum64String(key)] {
			continue
		}
		value, err := mergeEntry(entry, survivor, entry.Exists() && !surviving.includes(current.findOrigin(entry)))
		if err != nil {
			return nil, fmt.Errorf("merge key %q: %w", key, err)
		}
		if !bytes.Equal(value, entry.Value) {
			ops = append(ops, control.Put(key, value).IfRevision(entry.Revision))
		}
	}
	return ops, nil
}

// mergeSurvivingState commits what a state of another lineage has changed since the restored one.
func mergeSurvivingState(ctx context.Context, store control.Store, snapshot control.Update, mergeEntry MergeFunc) error {
	surviving, err := readHistory(snapshot)
	for err == nil || errors.Is(err, control.ErrConflict) {
		if err := store.Sync(ctx); err != nil {
			return err
		}
		var current stateHistory
		var once sync.Once
		store.Watch("", func(update control.Update) { once.Do(func() { current, err = readHistory(update) }) })()
		if err != nil || current.includes(surviving.revision) {
			return err
		}
		err = commitMerge(ctx, store, &current, &surviving, mergeEntry)
	}
	return err
}

func commitMerge(ctx context.Context, store control.Store, current, surviving *stateHistory, mergeEntry MergeFunc) error {
	ops, err := planMerge(current, surviving, mergeEntry)
	if err != nil {
		return err
	}
	source := stateSource{Revision: surviving.revision, Target: member.GetLineage(current.revision)}
	for len(ops) > 0 {
		count := 1
		for size := ops[0].Size(); count < min(len(ops), opsPerMerge) && size < control.MaxCommitBytes/2; count++ {
			size += ops[count].Size()
		}
		if _, err := store.Commit(ctx, append(slices.Clone(ops[:count]), source.newPutOp(ops[:count]))...); err != nil {
			return err
		}
		ops = ops[count:]
	}
	_, err = store.Commit(ctx, surviving.listInheritedOps()...)
	return err
}
