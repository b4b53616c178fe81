package control

import "time"

// Restore describes a restore that no administrator has confirmed. A data directory with later holds
// may have yet to return, so nothing is deleted while the row exists.
type Restore struct {
	RestoredAt   time.Time `json:"restored_at"`
	StateSavedAt time.Time `json:"state_saved_at"`
	// IsDrill is set if the administrator has declared the restore to be a drill.
	IsDrill bool `json:"drill,omitempty"`
}

// RestoreSchema has at most one row, whose name is empty.
var RestoreSchema = Schema[Restore]{Prefix: "restore/pending", Version: 1}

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

// MergeFunc returns the value for a key that changed after a restored state was saved. current may not
// exist. isConflict means that current has also changed, without knowledge of surviving; only then may
// surviving not exist.
type MergeFunc func(current, surviving Entry, isConflict bool) ([]byte, error)

// RollbackMergeFunc returns the value for a key that changed both before a rollback to rollbackRevision, to lost, and after it, to later.
// lost.Revision is of a later lineage than rollbackRevision only if lost was edited again after the restore that repaired the rollback.
type RollbackMergeFunc func(later, lost Entry, rollbackRevision Revision) ([]byte, error)

// LineageShift is the number of low bits of a Revision that count the commits of one lineage. Each restore starts a higher lineage.
const LineageShift = 36

// HasLaterLineageThan reports whether a restore lies between other and r.
func (r Revision) HasLaterLineageThan(other Revision) bool {
	return r>>LineageShift > other>>LineageShift
}

// ClampLostRevision orders a revision that a rollback has lost before all that were issued again above rollbackRevision. It returns a
// revision from after the restore unchanged.
func ClampLostRevision(revision, rollbackRevision Revision) Revision {
	if revision.HasLaterLineageThan(rollbackRevision) {
		return revision
	}
	return min(revision, rollbackRevision)
}

// KeepLaterChange is the MergeFunc for rows that are only written as a whole.
func KeepLaterChange(current, surviving Entry, isConflict bool) ([]byte, error) {
	if isConflict {
		return current.Value, nil
	}
	return surviving.Value, nil
}
