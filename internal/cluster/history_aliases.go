package cluster

import (
	"cmp"
	"maps"
	"math"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
)

// firstAliasLineage starts the upper half of the lineages, which the minutes of real restores reach in the year 2152.
const firstAliasLineage = 1 << 26

// separateLineagesFrom renumbers each lineage of h whose number stands for another restore in other, and the
// commits that a rollback has given the revisions of other's. isSeparated reports that the last commit of h is one of those. If h was
// written after the rollback, which begins with a marker, rollbackRevision is the revision to which it returned, and otherwise 0. If both
// begin with a marker, other is the restored node's.
func (h *stateHistory) separateLineagesFrom(other *stateHistory) (isSeparated bool, rollbackRevision control.Revision) {
	for lineage, id := range h.restoreIDs {
		if otherID := other.restoreIDs[lineage]; id != "" && otherID != "" && id != otherID {
			h.moveToOwnLineage(control.Revision(lineage.FirstIndex()), id)
		}
	}
	ownKey, ownOrigin := h.findUnsharedMarker(other)
	otherKey, otherOrigin := other.findUnsharedMarker(h)
	revision := h.revision
	if key := cmp.Or(ownKey, otherKey); key != "" {
		lastShared := min(ownOrigin, otherOrigin) - 1
		h.moveToOwnLineage(lastShared, key)
		h.included.add(lastShared)
	}
	if h.revision != revision && ownOrigin <= otherOrigin {
		rollbackRevision = ownOrigin - 1
	}
	return h.revision != revision, rollbackRevision
}

// findUnsharedMarker returns the first resume marker of h at whose revision other has a different commit, if any.
func (h *stateHistory) findUnsharedMarker(other *stateHistory) (firstKey string, firstOrigin control.Revision) {
	firstOrigin = math.MaxInt64
	for key, entry := range h.entries {
		origin := h.findOrigin(entry)
		if strings.HasPrefix(key, control.ResumeMarkerPrefix) && origin < firstOrigin && other.includes(origin) && other.findOrigin(other.entries[key]) != origin {
			firstKey, firstOrigin = key, origin
		}
	}
	return firstKey, firstOrigin
}

// moveToOwnLineage moves the revisions that follow base in its lineage to a lineage that derives from id. It replaces the
// maps of h, which a shallow copy shares.
func (h *stateHistory) moveToOwnLineage(base control.Revision, id string) {
	lineage, alias := member.GetLineage(base), member.Lineage(firstAliasLineage+hashKey(id)%firstAliasLineage)
	moveRevision := func(revision control.Revision) control.Revision {
		if member.GetLineage(revision) != lineage || revision <= base {
			return revision
		}
		return revision + control.Revision(alias.FirstIndex()-lineage.FirstIndex())
	}
	moveEntry := func(key string, entry control.Entry) (string, control.Entry) {
		entry.Revision = moveRevision(entry.Revision)
		return key, entry
	}
	moveMember := func(_ member.Lineage, revision control.Revision) (member.Lineage, control.Revision) {
		return member.GetLineage(moveRevision(revision)), moveRevision(revision)
	}
	h.revision, h.seedCommit = moveRevision(h.revision), moveRevision(h.seedCommit)
	h.entries, h.nodes = convertMap(h.entries, moveEntry), convertMap(h.nodes, moveEntry)
	h.included, h.ancestors = convertMap(h.included, moveMember), convertMap(h.ancestors, moveMember)
	h.origins = convertMap(h.origins, func(key carriedKey, origin control.Revision) (carriedKey, control.Revision) {
		return carriedKey{moveRevision(key.commit), key.hash}, moveRevision(origin)
	})
	h.firstOrigins = convertMap(h.firstOrigins, func(hash keyHash, origin control.Revision) (keyHash, control.Revision) {
		return hash, moveRevision(origin)
	})
	h.restoreIDs = maps.Clone(h.restoreIDs)
	delete(h.restoreIDs, lineage)
}

func convertMap[K comparable, V any](original map[K]V, convert func(K, V) (K, V)) map[K]V {
	converted := make(map[K]V, len(original))
	for key, value := range original {
		key, value = convert(key, value)
		converted[key] = value
	}
	return converted
}
