package cluster

import (
	"cmp"
	"crypto/rand"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/media"
)

type keyHash uint64

func hashKey(key string) keyHash { return keyHash(xxhash.Sum64String(key)) }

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
	// Restore is set with IsSeed, except by earlier releases.
	Restore control.Restore `json:"restore,omitzero"`
	// IsForeign is set with IsComplete if the state came from a lineage that is no ancestor, such as a drill.
	IsForeign bool `json:"foreign,omitempty"`
	// RestoreID is set with IsComplete to the lineageState.RestoreID of Revision, if that is known.
	RestoreID string `json:"restore_id,omitempty"`
	// InUseAt is set with IsComplete to the stateHistory.inUseAt of the merged state.
	InUseAt media.Timestamp `json:"in_use_at,omitzero"`
	// KeyHashes tells a key that was deleted since from one that never arrived.
	KeyHashes []keyHash `json:"key_hashes,omitempty"`
	// Origins has, for each of KeyHashes, the revision that wrote the carried value. A key may be repeated
	// with the origin of an earlier value. Earlier releases wrote none, which means Revision.
	Origins []control.Revision `json:"origins,omitempty"`
}

var sourceSchema = control.Schema[stateSource]{Prefix: "restore/sources/", Version: 1}

func (s *stateSource) addKey(hash keyHash, origin control.Revision) {
	s.KeyHashes, s.Origins = append(s.KeyHashes, hash), append(s.Origins, origin)
}

func (s *stateSource) newPutOp() control.Op { return sourceSchema.PutOp(rand.Text(), *s) }

type carriedKey struct {
	commit control.Revision
	hash   keyHash
}

// revisionSet holds the revisions of each lineage up to the given one.
type revisionSet map[member.Lineage]control.Revision

func (s revisionSet) add(revision control.Revision) {
	s[member.GetLineage(revision)] = max(s[member.GetLineage(revision)], revision)
}

func (s revisionSet) includes(revision control.Revision) bool {
	return revision <= s[member.GetLineage(revision)]
}

func (s revisionSet) hasLineageOf(revision control.Revision) bool {
	return s[member.GetLineage(revision)] != 0
}

// stateHistory is a snapshot with what it includes of other lineages.
type stateHistory struct {
	revision control.Revision
	// entries lacks the node rows. nodes is empty in a copy that an earlier release wrote.
	entries, nodes map[string]control.Entry
	// included has the revisions whose changes the snapshot includes. ancestors lacks those that only a foreign state brought.
	included, ancestors revisionSet
	restoreIDs          map[member.Lineage]string
	// restore is that of the seed, or zero.
	restore control.Restore
	// inUseAt is the latest time at which a copy shows that one of ancestors had a quorum, or zero.
	inUseAt media.Timestamp
	origins map[carriedKey]control.Revision
	// firstOrigins has the lowest origin of each key that was ever carried.
	firstOrigins map[keyHash]control.Revision
	seedCommit   control.Revision
	// mergeCommits has the commits of this lineage that carried entries or resolved conflicts.
	mergeCommits map[control.Revision]bool
}

func readHistory(snapshot control.Update) (*stateHistory, error) {
	history := &stateHistory{
		revision:     snapshot.Revision,
		entries:      map[string]control.Entry{},
		nodes:        map[string]control.Entry{},
		included:     revisionSet{member.GetLineage(snapshot.Revision): snapshot.Revision},
		ancestors:    revisionSet{member.GetLineage(snapshot.Revision): snapshot.Revision},
		restoreIDs:   map[member.Lineage]string{},
		origins:      map[carriedKey]control.Revision{},
		firstOrigins: map[keyHash]control.Revision{},
		mergeCommits: map[control.Revision]bool{},
	}
	for _, entry := range snapshot.Entries {
		switch {
		case strings.HasPrefix(entry.Key, sourceSchema.Prefix):
			row, err := sourceSchema.DecodeEntry(entry)
			if err != nil {
				return nil, err
			}
			history.addSource(row)
		case strings.HasPrefix(entry.Key, control.NodeSchema.Prefix):
			history.nodes[entry.Key] = entry
		case isCopied(entry.Key):
			history.entries[entry.Key] = entry
		}
	}
	return history, nil
}

func (h *stateHistory) addSource(row control.Row[stateSource]) {
	source, commit := row.Value, row.Revision
	if lineage := member.GetLineage(source.Revision); source.IsComplete {
		h.included.add(source.Revision)
		h.restoreIDs[lineage] = cmp.Or(h.restoreIDs[lineage], source.RestoreID)
		if !source.IsForeign {
			h.ancestors.add(source.Revision)
			h.inUseAt = max(h.inUseAt, source.InUseAt)
		}
	}
	if source.Target != member.GetLineage(h.revision) {
		return
	}
	h.mergeCommits[commit] = true
	if source.IsSeed {
		h.seedCommit, h.restore, h.restoreIDs[source.Target] = commit, source.Restore, row.Name
	}
	for index, hash := range source.KeyHashes {
		origin, key := source.Revision, carriedKey{commit, hash}
		if index < len(source.Origins) {
			origin = source.Origins[index]
		}
		h.origins[key] = max(origin, h.origins[key])
		h.firstOrigins[hash] = min(origin, cmp.Or(h.firstOrigins[hash], origin))
	}
}

func (h *stateHistory) includes(revision control.Revision) bool { return h.included.includes(revision) }

func (h *stateHistory) getEntry(key string) control.Entry {
	entry := h.entries[key]
	entry.Key = key
	return entry
}

func (h *stateHistory) getTombstone(key string) control.Entry {
	return h.entries[formatTombstoneKey(hashKey(key))]
}

// findLastChange returns the origin of the value or the deletion of key. For a deletion without a tombstone it is h.revision.
func (h *stateHistory) findLastChange(key string) control.Revision {
	for _, entry := range []control.Entry{h.entries[key], h.getTombstone(key)} {
		if entry.Exists() {
			return h.findOrigin(entry)
		}
	}
	return h.revision
}

// hasDeletedConcurrently reports whether h lacks key because of a deletion that other does not include. Without a
// tombstone, only the deletion of a carried key is known.
func (h *stateHistory) hasDeletedConcurrently(key string, other *stateHistory) bool {
	if tombstone := h.getTombstone(key); tombstone.Exists() {
		return !other.includes(h.findOrigin(tombstone))
	}
	return h.hasCarried(key)
}

func (h *stateHistory) hasCarried(key string) bool { return h.firstOrigins[hashKey(key)] != 0 }

// hasHeld reports whether h has had key with a value that other has received from an earlier lineage.
func (h *stateHistory) hasHeld(key string, other *stateHistory) bool {
	return other.hasCarried(key) && h.includes(other.firstOrigins[hashKey(key)])
}

// findOrigin returns the revision, of any lineage, that gave entry its value.
func (h *stateHistory) findOrigin(entry control.Entry) control.Revision {
	return cmp.Or(h.origins[carriedKey{max(entry.Revision, h.seedCommit), hashKey(entry.Key)}], entry.Revision)
}

// listInheritedOps returns the records by which a later lineage includes all that h includes.
func (h *stateHistory) listInheritedOps() (ops []control.Op) {
	for lineage, revision := range h.included {
		source := stateSource{Revision: h.ancestors[lineage], IsComplete: true, RestoreID: h.restoreIDs[lineage], InUseAt: h.inUseAt}
		if source.Revision != 0 {
			ops = append(ops, source.newPutOp())
		}
		if source.Revision < revision {
			source.Revision, source.IsForeign = revision, true
			ops = append(ops, source.newPutOp())
		}
	}
	return ops
}
