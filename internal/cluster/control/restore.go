package control

import "time"

// Restore describes a restore that no administrator has confirmed. A data directory with later holds
// may have yet to return, so nothing is deleted while the row exists.
type Restore struct {
	RestoredAt   time.Time `json:"restored_at"`
	StateSavedAt time.Time `json:"state_saved_at"`
}

// RestoreSchema has at most one row, whose name is empty.
var RestoreSchema = Schema[Restore]{Prefix: "restore/pending", Version: 1}
