package control

import (
	"strings"
	"time"
)

// Restore describes a restore that no administrator has confirmed. A data directory with later holds
// may have yet to return, so nothing is deleted while the row exists.
type Restore struct {
	RestoredAt   time.Time `json:"restored_at"`
	StateSavedAt time.Time `json:"state_saved_at"`
	// IsQuarantined is set in a Seed until the cluster is promoted. Earlier releases set it for a declared drill.
	IsQuarantined bool `json:"drill,omitempty"`
	// SplitNode names a node of the table while it runs in a second cluster.
	SplitNode string `json:"split_node,omitempty"`
}

// RestoreSchema has at most one row, whose name is empty.
var RestoreSchema = Schema[Restore]{Prefix: "restore/pending", Version: 1}

// Seed describes the restore that began a lineage. The name of its row is random, and tells apart two restores with one lineage number.
type Seed struct {
	// IsSeed is false in the other rows that earlier releases wrote under the same prefix.
	IsSeed  bool    `json:"seed"`
	Restore Restore `json:"restore"`
}

// SeedSchema has no Seed before the first restore.
var SeedSchema = Schema[Seed]{Prefix: "restore/sources/", Version: 1}

// FindSeed returns the Seed among entries, which need not exist.
func FindSeed(entries []Entry) Row[Seed] {
	for _, entry := range entries {
		if strings.HasPrefix(entry.Key, SeedSchema.Prefix) {
			if row, _ := SeedSchema.DecodeEntry(entry); row.Value.IsSeed {
				return row
			}
		}
	}
	return Row[Seed]{}
}

// ResumeMarkerPrefix precedes a random name. A member that was resumed from disk first writes such a key, which is never deleted.
// If its disk was old, the key contradicts every state that has the lost commits.
const ResumeMarkerPrefix = "restore/resumes/"

// FindLastResume returns the revision of the newest resume marker, or 0. It exceeds that to which any rollback has returned.
func FindLastResume(store Store) (revision Revision) {
	for _, marker := range ListEntries(store, ResumeMarkerPrefix) {
		revision = max(revision, marker.Revision)
	}
	return revision
}

// Backup describes the latest backup of the control state, which contains the cluster's secrets.
type Backup struct {
	SavedAt time.Time `json:"saved_at"`
}

// BackupSchema has at most one row, whose name is empty.
var BackupSchema = Schema[Backup]{Prefix: "backup/latest", Version: 1}

// LineageShift is the number of low bits of a Revision that count the commits of one lineage. Each restore starts a higher lineage.
const LineageShift = 36

// HasLaterLineageThan reports whether a restore lies between other and r.
func (r Revision) HasLaterLineageThan(other Revision) bool {
	return r>>LineageShift > other>>LineageShift
}
