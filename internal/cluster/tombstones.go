package cluster

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// tombstonePrefix precedes the hash of a deleted key. The origin of a tombstone is the revision of the deletion, by which
// a merge tells a deleted key from one that never arrived. A tombstone means nothing while its key exists.
const tombstonePrefix = "restore/deleted/"

// tombstonedPrefixes are the records that only administrators delete, so their tombstones stay few.
var tombstonedPrefixes = []string{
	"auth/tokens/", "auth/users/", "fleet/cameras/", "recording/holds/", "recording/retention/", control.NodeSchema.Prefix,
}

func formatTombstoneKey(hash keyHash) string {
	return tombstonePrefix + strconv.FormatUint(uint64(hash), 16)
}

func isTombstone(key string) bool { return strings.HasPrefix(key, tombstonePrefix) }

func newTombstoneOp(hash keyHash) control.Op {
	return control.Put(formatTombstoneKey(hash), []byte("1"))
}

// addTombstones returns ops together with the tombstones of its deletions.
func addTombstones(ops []control.Op) []control.Op {
	ops = slices.Clip(ops)
	for _, op := range ops {
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(op.Key, prefix) }
		if op.Action == control.ActionDelete && slices.ContainsFunc(tombstonedPrefixes, hasPrefix) {
			ops = append(ops, newTombstoneOp(hashKey(op.Key)))
		}
	}
	return ops
}

// hasRemovedNode reports whether the row of id is known to have been deleted. A restored state can also lack a row that a
// merge has yet to bring.
func (s *store) hasRemovedNode(id control.NodeID) bool {
	row := s.lookUpNodeEntry(id)
	if row.Exists() {
		return false
	}
	history, err := readHistory(s.mirror.Snapshot(sourceSchema.Prefix))
	return err == nil && history.hasCarried(row.Key) || s.mirror.Lookup(formatTombstoneKey(hashKey(row.Key))).Exists()
}

// addMissingTombstones dates, at h.revision, each deletion of a carried key that has no tombstone.
func (h *stateHistory) addMissingTombstones() {
	deleted := maps.Clone(h.firstOrigins)
	for _, entries := range []map[string]control.Entry{h.entries, h.nodes} {
		for key := range entries {
			delete(deleted, hashKey(key))
		}
	}
	for hash := range deleted {
		if op := newTombstoneOp(hash); !h.entries[op.Key].Exists() {
			h.entries[op.Key] = control.Entry{Key: op.Key, Value: op.Value, Revision: h.revision}
		}
	}
}
