package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
)

// ErrNothingInherited refuses a take-over by a cluster that has inherited no generation.
var ErrNothingInherited = errors.New("there is nothing to take over: this cluster was not restored from one that had an archive")

// SavePolicy writes the control entries on which expiry depends to the bucket, unless they are unchanged. A cluster
// that is restored from an older backup gets them from MergePolicies.
func (a *Archive) SavePolicy(ctx context.Context, entries []control.Entry) error {
	encoded, err := cbor.Marshal(entries)
	digest, h := sha256.Sum256(encoded), a.getCachedHead().Value
	if err != nil || h.Generation == 0 || h.isEmpty() || bytes.Equal(h.PolicyDigest, digest[:]) {
		return err
	}
	if encoded, err = a.cipher.encodeDocument(cbor.RawMessage(encoded)); err != nil {
		return err
	}
	key, previousKey := a.formatPrefix(h.Generation, "policies")+rand.Text(), ""
	if err := a.config.Bucket.Put(ctx, key, bytes.NewReader(encoded)); err != nil {
		return err
	}
	if err := a.appendManifest(ctx, &manifest{}, func(h *head) ([]control.Op, error) {
		previousKey, h.Policy, h.PolicyDigest = h.Policy, key, digest[:]
		return nil, nil
	}); err != nil || previousKey == "" || previousKey == key {
		return err
	}
	return a.config.Bucket.Delete(ctx, previousKey)
}

func (a *Archive) fetchPolicy(ctx context.Context, key string) (entries []control.Entry, _ error) {
	data, err := a.config.Bucket.Get(ctx, key, 0, bucket.ToEnd)
	if err == nil {
		err = a.cipher.parseDocument(data, &entries)
	}
	return entries, err
}

// MergeFunc adds an argument of SavePolicy to the control state. mayBeDrill is set unless its writer is the cluster
// from which this one was restored.
type MergeFunc func(ctx context.Context, entries []control.Entry, mayBeDrill bool) error

// MergePolicies follows the inherited logs, and calls merge with each of their policies that the control state does
// not include yet. With takesOver, it then makes their objects this cluster's own: their clusters must be gone.
func (a *Archive) MergePolicies(ctx context.Context, takesOver bool, merge MergeFunc) error {
	row, err := a.syncLog(ctx, true)
	if err != nil {
		return err
	} else if !a.index.getState().isCompleteFor(row.Value) {
		return ErrNoIndex
	}
	merged := slices.Clone(row.Value.Inherited)
	for i, log := range merged {
		cursor := a.index.getState().Logs[log.Generation]
		key := cursor.Policy
		// The count makes the other nodes read as far.
		if merged[i].MinCount = cursor.Count; key == "" || key == log.MergedPolicy {
			continue
		}
		entries, err := a.fetchPolicy(ctx, key)
		if err == nil {
			err = merge(ctx, entries, log.MayBeDrill)
		}
		if err != nil {
			return fmt.Errorf("merge the holds and retention rules in %q: %w", key, err)
		}
		merged[i].MergedPolicy = key
	}
	if !takesOver && slices.Equal(merged, row.Value.Inherited) {
		return nil
	}
	return a.modifyHead(ctx, func(h *head) error {
		if !slices.Equal(h.listGenerations(), row.Value.listGenerations()) {
			return control.ErrConflict
		}
		if len(merged) == 0 {
			return ErrNothingInherited
		}
		h.Inherited, h.IsTakenOver = merged, h.IsTakenOver || takesOver
		return nil
	})
}
