package restore

import (
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/fieldcam/internal/cluster/control"
)

// legacyTombstonePrefix precedes the hash of a key that an earlier release has deleted. Such a tombstone counts as a change marker.
const legacyTombstonePrefix = "restore/deleted/"

// listedMarkerPrefix begins the name of a marker for a row that a merge has not added. Any other would read as its deletion.
const listedMarkerPrefix = "listed-"

// quarantineMarkerValue is the value of a marker that a merge wrote in quarantine. Until the promotion it is no change for other
// histories: the merge lists what it does not apply, so the real cluster would take the row of the backup for a new restriction.
const quarantineMarkerValue = "quarantine"

// legacyTrackedPrefixes are the records whose changes by earlier releases an untrackedRange finds.
var legacyTrackedPrefixes = []string{"auth/tokens/", "auth/users/", "gateways/", "recording/retention/", control.NodeSchema.Prefix}

// untrackedRange has the revisions in which an earlier release may have made changes, without markers, that the restored state lacks.
type untrackedRange struct {
	After  control.Revision `json:"after"`
	Before control.Revision `json:"before"`
	// Keys are the tracked keys of the restored state. A state of the range that lacks one has deleted it.
	Keys map[string]bool `json:"keys"`
}

var untrackedSchema = control.Schema[untrackedRange]{Prefix: "restore/untracked", Version: 1}

func hashText(text string) string { return strconv.FormatUint(xxhash.Sum64String(text), 16) }

// IsQuarantined reports whether snapshot is the state of a restored cluster that was never promoted.
func IsQuarantined(snapshot control.Update) bool {
	return control.FindSeed(snapshot.Entries).Value.Restore.IsQuarantined
}

// state is a snapshot of one history.
type state struct {
	revision control.Revision
	entries  map[string]control.Entry
	// markers has the names of the change markers of each key.
	markers map[string][]string
	// quarantineMarkers is the set of the markers with quarantineMarkerValue, each as its key, a slash and its name.
	quarantineMarkers       map[string]bool
	untracked               untrackedRange
	isQuarantined, isPolicy bool
}

func newState(snapshot control.Update) *state {
	s := &state{revision: snapshot.Revision, entries: map[string]control.Entry{}, markers: map[string][]string{}, quarantineMarkers: map[string]bool{}}
	for _, entry := range snapshot.Entries {
		if marker, isMarker := strings.CutPrefix(entry.Key, control.ChangeMarkerPrefix); isMarker && !strings.HasPrefix(path.Base(marker), listedMarkerPrefix) {
			key := marker[:strings.LastIndexByte(marker, '/')]
			s.markers[key] = append(s.markers[key], path.Base(marker))
			if string(entry.Value) == quarantineMarkerValue {
				s.quarantineMarkers[marker] = true
			}
		} else {
			s.entries[entry.Key] = entry
		}
	}
	row, _ := untrackedSchema.DecodeEntry(s.entries[untrackedSchema.Prefix]) // The zero value contains no revision.
	s.untracked, s.isQuarantined = row.Value, IsQuarantined(snapshot)
	return s
}

func (s *state) getEntry(key string) control.Entry {
	entry := s.entries[key]
	entry.Key = key
	return entry
}

func (s *state) listMarkers(key string) []string {
	if s.entries[legacyTombstonePrefix+hashText(key)].Exists() {
		return append(slices.Clip(s.markers[key]), "legacy")
	}
	return s.markers[key]
}

func (s *state) hasDeleted(key string) bool {
	return !s.entries[key].Exists() && len(s.listMarkers(key)) > 0
}

// HasDeleted reports whether a tracked key was deleted. A restored state can also lack a row that a merge has yet to bring.
func HasDeleted(mirror *control.Mirror, key string) bool {
	return !mirror.Lookup(key).Exists() &&
		(mirror.Lookup(legacyTombstonePrefix+hashText(key)).Exists() || len(mirror.Collect(control.ChangeMarkerPrefix+key+"/").Entries) > 0)
}

// findUnmergedVersion returns the name of the marker that records the merge of other's row, or "" if s has all its changes. Each
// distinct version is merged once, also after a later one, so the order of merges does not matter.
func (s *state) findUnmergedVersion(other *state, key string) string {
	own, markers, entry := s.listMarkers(key), slices.Sorted(slices.Values(other.listMarkers(key))), other.entries[key]
	markers = slices.DeleteFunc(markers, func(marker string) bool { return other.isQuarantined && other.quarantineMarkers[key+"/"+marker] })
	isUntracked := func(revision control.Revision) bool {
		return s.untracked.After < revision && revision < s.untracked.Before && !other.isQuarantined && hasLegacyTrackedPrefix(key)
	}
	if isUntracked(entry.Revision) || !entry.Exists() && s.untracked.Keys[key] && isUntracked(other.revision) {
		markers = append(markers, fmt.Sprint("revision ", entry.Revision))
	}
	version := hashText(fmt.Sprint(markers, other.isQuarantined))
	isListed := s.entries[control.NewChangeMarkerOp(key, listedMarkerPrefix+version).Key].Exists()
	if isListed || slices.Contains(own, version) || !slices.ContainsFunc(markers, func(marker string) bool { return !slices.Contains(own, marker) }) {
		return ""
	}
	return version
}

func hasLegacyTrackedPrefix(key string) bool {
	return slices.ContainsFunc(legacyTrackedPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// BuildSeed returns the writes that carry saved into the lineage that begins at first, in quarantine and with deletion paused.
// The rows under "cluster/" are left to the caller.
func (r Rules) BuildSeed(saved control.Update, savedAt time.Time, first control.Revision) (ops []control.Op, _ error) {
	untracked := untrackedRange{After: saved.Revision, Before: first, Keys: map[string]bool{}}
	wasPromoted := !IsQuarantined(saved)
	for _, entry := range saved.Entries {
		if wasPromoted && strings.HasPrefix(entry.Key, control.ChangeMarkerPrefix) {
			entry.Value = []byte{1} // It replaces quarantineMarkerValue.
		}
		if hasLegacyTrackedPrefix(entry.Key) {
			untracked.Keys[entry.Key] = true
		}
		if advance := r.findRule(entry.Key).Advance; advance != nil {
			advanced, err := advance(entry, max(0, time.Since(savedAt)))
			if entry.Value = advanced.Value; err != nil {
				return nil, fmt.Errorf("restore key %q: %w", entry.Key, err)
			}
		}
		if entry.Value != nil && !isDismissedChange(entry) && IsCopied(entry.Key) && !strings.HasPrefix(entry.Key, "cluster/") && !strings.HasPrefix(entry.Key, control.SeedSchema.Prefix) {
			ops = append(ops, control.Put(entry.Key, entry.Value))
		}
	}
	if s := newState(saved); len(s.markers) == 0 && s.untracked.After == 0 { // No commit shows that this release had begun to run.
		ops = append(ops, untrackedSchema.PutOp("", untracked))
	}
	pause := control.Restore{RestoredAt: time.Now(), StateSavedAt: savedAt}
	seed := control.Seed{IsSeed: true, Restore: pause}
	seed.Restore.IsQuarantined = true
	return append(ops, control.RestoreSchema.PutOp("", pause), control.SeedSchema.PutOp(rand.Text(), seed)), nil
}
