package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
)

// lostPolicySuffix ends the key of the object by which an administrator accepts the loss of a policy.
const lostPolicySuffix = ".lost"

// ErrNothingInherited refuses a take-over by a cluster that has inherited no generation.
var ErrNothingInherited = errors.New("there is nothing to take over: this cluster was not restored from one that had an archive")

// SavePolicy writes the control entries on which expiry depends to the bucket, unless it has them. A cluster
// that is restored from an older backup gets them from MergePolicies.
func (a *Archive) SavePolicy(ctx context.Context, entries []control.Entry) error {
	encoded, err := cbor.Marshal(entries)
	digest, h := sha256.Sum256(encoded), a.getCachedHead().Value
	if a.policyDigest.Store(&digest); err != nil || h.Generation == 0 || h.isEmpty() {
		return err
	}
	if isSaved, err := a.IsPolicySaved(ctx); isSaved || err != nil {
		return err
	}
	if encoded, err = a.cipher.encodeDocument(cbor.RawMessage(encoded)); err != nil {
		return err
	}
	key, previousKey := a.formatPrefix(h.Generation, "policies")+rand.Text(), ""
	for _, copyKey := range listPolicyCopies(key) {
		if err := a.putKey(ctx, copyKey, bytes.NewReader(encoded)); err != nil {
			return err
		}
	}
	if err := a.appendManifest(ctx, &manifest{}, func(h *head) ([]control.Op, error) {
		previousKey, h.Policy, h.PolicyDigest = h.Policy, key, digest[:]
		return nil, nil
	}); err != nil || previousKey == "" || previousKey == key {
		return err
	}
	for _, copyKey := range listPolicyCopies(previousKey) {
		err = cmp.Or(err, a.deleteKey(ctx, copyKey))
	}
	return err
}

// IsPolicySaved reports whether the bucket has the last argument of SavePolicy.
func (a *Archive) IsPolicySaved(ctx context.Context) (bool, error) {
	h, digest := a.getCachedHead().Value, a.policyDigest.Load()
	if digest == nil || !bytes.Equal(h.PolicyDigest, digest[:]) {
		return false, nil
	}
	// Its writer may have had another bucket.
	_, err := a.config.Bucket.Stat(ctx, h.Policy)
	isLost, err := a.classifyLoss(ctx, h, err)
	return !isLost && err == nil, err
}

// listPolicyCopies returns the keys under which a policy is stored. Unlike a manifest, it cannot be derived from the objects.
func listPolicyCopies(key string) []string { return []string{key, key + ".copy"} }

func (a *Archive) fetchPolicy(ctx context.Context, key string) (entries []control.Entry, _ error) {
	data, err := a.config.Bucket.Get(ctx, key, 0, bucket.ToEnd)
	if err == nil {
		err = a.cipher.parseDocument(data, &entries)
	}
	return entries, err
}

// findNewPolicy returns the last policy of log, or no key if the control state includes it. namedKey is the one that the
// manifests name. If that is gone, a lost manifest has replaced it or its object is lost, and a listing has the rest.
func (a *Archive) findNewPolicy(ctx context.Context, h head, log inheritedLog, namedKey string) (key string, entries []control.Entry, err error) {
	if namedKey != "" {
		if namedKey == log.MergedPolicy {
			_, err = a.config.Bucket.Stat(ctx, namedKey)
		} else if entries, err = a.fetchPolicy(ctx, namedKey); err == nil {
			return namedKey, entries, nil
		}
		if isLost, err := a.classifyLoss(ctx, h, err); !isLost {
			return "", nil, err
		}
	}
	var keys []string
	for listed, err := range a.config.Bucket.List(ctx, bucket.Query{Prefix: a.formatPrefix(log.Generation, "policies")}) {
		if err != nil {
			return "", nil, err
		}
		keys = append(keys, listed.Key)
	}
	isAccountedFor := namedKey == "" || namedKey == log.MergedPolicy || slices.Contains(keys, namedKey+lostPolicySuffix)
	for _, listedKey := range slices.DeleteFunc(keys, func(key string) bool { return strings.HasSuffix(key, lostPolicySuffix) }) {
		listed, err := a.fetchPolicy(ctx, listedKey)
		if err != nil && !isLoss(err) {
			return "", nil, err
		} else if err == nil && (key == "" || findLastRevision(listed) > findLastRevision(entries)) {
			key, entries = listedKey, listed
		}
	}
	switch {
	case key == "" && !isAccountedFor:
		return "", nil, fmt.Errorf("%q is missing or damaged; put it back, or enter the later holds and retention periods again and create the empty object %q",
			namedKey, namedKey+lostPolicySuffix)
	case key == log.MergedPolicy:
		return "", nil, nil
	}
	return key, entries, nil
}

func findLastRevision(entries []control.Entry) (last control.Revision) {
	for _, entry := range entries {
		last = max(last, entry.Revision)
	}
	return last
}

// MergeFunc adds an argument of SavePolicy in an inherited generation to the control state.
type MergeFunc func(context.Context, []control.Entry) error

// MergePolicies follows the inherited logs, and calls merge with each of their policies that the control state does
// not include yet. With takesOver, it then makes their objects this cluster's own: their clusters must be gone.
func (a *Archive) MergePolicies(ctx context.Context, takesOver bool, merge MergeFunc) error {
	if takesOver { // An earlier release marked no generation when it began another.
		if err := a.modifyHead(ctx, func(h *head) error { return a.inheritGenerations(ctx, h, math.MaxUint64) }); err != nil {
			return err
		}
	}
	row, err := a.syncLog(ctx, true)
	if err != nil {
		return err
	} else if !a.index.getState().isCompleteFor(row.Value) {
		return ErrNoIndex
	}
	merged := slices.Clone(row.Value.Inherited)
	for i, log := range merged {
		cursor := a.index.getState().Logs[log.Generation]
		merged[i].MinCount = cursor.Count // It makes the other nodes read as far.
		key, entries, err := a.findNewPolicy(ctx, row.Value, log, cursor.Policy)
		if err == nil && key != "" {
			merged[i].MergedPolicy = key
			err = merge(ctx, entries)
		}
		if err != nil {
			return fmt.Errorf("merge the holds, retention rules and cameras in %q: %w", a.formatPrefix(log.Generation, "policies"), err)
		}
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
		h.Inherited, h.IsTakenOver, h.MustSupersede = merged, h.IsTakenOver || takesOver, h.MustSupersede || takesOver
		return nil
	})
}
