package client

import (
	"context"
	"net/http"
)

// RestoreStatus is what a restore has left to an administrator.
type RestoreStatus struct {
	// Quarantined means that the cluster saves no video and deletes nothing, until Promote.
	Quarantined bool `json:"quarantined"`
	// UnappliedChanges describes, in sentences, the changes after the backup that would give access or shorten the life of footage,
	// or are cosmetic. Repeat those that are still wanted.
	UnappliedChanges []string `json:"unapplied_changes"`
}

// GetRestoreStatus returns what a restore has left to do.
func (c *Client) GetRestoreStatus(ctx context.Context) (RestoreStatus, error) {
	return fetchJSON[RestoreStatus](ctx, c, newQuery("/restore", nil))
}

// Promote ends the quarantine of a restored cluster. It is a conflict if there was no restore, or the old cluster has a quorum.
func (c *Client) Promote(ctx context.Context) error {
	return c.sendCommand(ctx, newRequest(http.MethodPost, "/restore/promote", nil))
}

// DismissUnappliedChanges empties RestoreStatus.UnappliedChanges.
func (c *Client) DismissUnappliedChanges(ctx context.Context) error {
	return c.sendCommand(ctx, newRequest(http.MethodDelete, "/restore/unapplied-changes", nil))
}
