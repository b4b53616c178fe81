package client

import (
	"context"
	"errors"
	"net/http"

	"example.com/fieldcam/client/apierror"
)

// ArchiveStatus describes the footage in the cluster's S3-compatible store.
type ArchiveStatus struct {
	Bytes       int64 `json:"bytes"`
	ObjectCount int64 `json:"object_count"`
	// PendingBytes estimates the footage that is on nodes and not archived yet.
	PendingBytes int64 `json:"pending_bytes"`
	// LagSeconds is the age of that footage's oldest capture time.
	LagSeconds float64 `json:"lag_s"`
	// MissingObjectCount counts the objects that are missing or damaged.
	MissingObjectCount int64 `json:"missing_object_count"`
	// KeyInBackup means that a backup has the archive's key. Until then, no object replaces a copy on a node.
	KeyInBackup bool `json:"key_in_backup"`
	// AwaitsTakeOver means that this restored cluster only reads the objects of the old one, until TakeOverArchive.
	AwaitsTakeOver bool `json:"awaits_take_over"`
	// ComparedAt is the start of the last complete comparison with the bucket. It is zero while one is requested.
	ComparedAt Timestamp `json:"compared_at,omitzero"`
}

// CompareArchive starts the daily comparison of the index with the bucket now. ArchiveStatus has the result.
func (c *Client) CompareArchive(ctx context.Context) error {
	r := newRequest(http.MethodPost, "/archive/compare", nil)
	r.idempotent = true
	return c.sendCommand(ctx, r)
}

// TakeOverArchive declares that the cluster from whose backup this one was restored is gone, so that retention
// applies to its objects. It always needs ConfirmDeletion.
func (c *Client) TakeOverArchive(ctx context.Context, options ...DeletionOption) error {
	var failures []error
	// Concurrent copies of the request would supersede each other. After a 503, the next change goes to another node.
	for range c.addresses() {
		err := c.sendPolicyChange(ctx, newRequest(http.MethodPost, "/archive/take-over", nil), options)
		if apiError, isAPIError := errors.AsType[*apierror.Error](err); !isAPIError || apiError.Code != apierror.Unavailable {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
