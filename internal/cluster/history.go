package cluster

import (
	"cmp"
	"crypto/rand"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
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

// stateHistory is a snapshot with what it includes of other lineages.
type stateHistory struct {
	revision control.Revision
	// entries lacks the node rows. nodes is empty in a copy that an earlier release wrote.
	entries, nodes map[string]control.Entry
	// included has the newest revision of each lineage whose changes the snapshot includes.
	included map[member.Lineage]control.Revision
	origins  map[carriedKey]control.Revision
	// firstOrigins has the lowest origin of each key that was ever carried.
	firstOrigins map[keyHash]control.Revision
	seedCommit   control.Revision
}

func readHistory(snapshot control.Update) (*stateHistory, error) {
	history := &stateHistory{
		revision:     snapshot.Revision,
		entries:      map[string]control.Entry{},
		nodes:        map[string]control.Entry{},
		included:     map[member.Lineage]control.Revision{member.GetLineage(snapshot.Revision): snapshot.Revision},
		origins:      map[carriedKey]control.Revision{},
		firstOrigins: map[keyHash]control.Revision{},
	}
	for _, entry := range snapshot.Entries {
		switch {
		case strings.HasPrefix(entry.Key, sourceSchema.Prefix):
			row, err := sourceSchema.DecodeEntry(entry)
			if err != nil {
				return nil, err
			}
			history.addSource(row.Value, row.Revision)
		case strings.HasPrefix(entry.Key, control.NodeSchema.Prefix):
			history.nodes[entry.Key] = entry
		case isCopied(entry.Key):
			history.entries[entry.Key] = entry
		}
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
	if source.IsSeed {
		h.seedCommit = commit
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

func (h *stateHistory) includes(revision control.Revision) bool {
	return revision <= h.included[member.GetLineage(revision)]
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
	for _, revision := range h.included {
		source := stateSource{Revision: revision, IsComplete: true}
		ops = append(ops, source.newPutOp())
	}
	return ops
}
