package recording

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// mergesPerCommit keeps holds of the largest size within control.MaxCommitBytes.
const mergesPerCommit = 16

// exchangePolicy merges what the clusters before a restore have written to the bucket, and writes this cluster's holds,
// rules and cameras to it.
func (s *Service) exchangePolicy(ctx context.Context) (mergeErr error) {
	if s.archive.GetStatus().AwaitsTakeOver {
		mergeErr = s.archive.MergePolicies(ctx, false, s.mergePolicy)
	}
	entries, err := s.listPolicyEntries(ctx)
	if err != nil {
		return err
	}
	return errors.Join(mergeErr, s.archive.SavePolicy(ctx, entries))
}

func (s *Service) listPolicyEntries(ctx context.Context) (entries []control.Entry, err error) {
	if err := s.config.Control.Sync(ctx); err != nil {
		return nil, err
	}
	// Rules are read first, as in readPolicyInputs.
	for _, prefix := range []string{ruleSchema.Prefix, holdSchema.Prefix, s.config.Archive.CameraPrefix} {
		entries = append(entries, control.ListEntries(s.config.Control, prefix)...)
	}
	return entries, nil
}

// mergePolicy changes the control state so that it keeps all footage at least as long as it or archived does. It cannot
// tell which of the two is newer, so it adds holds and cameras, and takes the longer period of each group.
func (s *Service) mergePolicy(ctx context.Context, archived []control.Entry, mayBeDrill bool) error {
	entries, err := s.listPolicyEntries(ctx)
	if err != nil {
		return err
	}
	unmatched := map[string]control.Entry{}
	for _, entry := range entries {
		unmatched[entry.Key] = entry
	}
	var changes [][]control.Op
	for _, entry := range archived {
		ops, err := s.mergePolicyEntry(unmatched[entry.Key], entry, mayBeDrill)
		if delete(unmatched, entry.Key); err != nil {
			return err
		} else if len(ops) > 0 {
			changes = append(changes, ops)
		}
	}
	for key := range unmatched {
		if strings.HasPrefix(key, ruleSchema.Prefix) {
			changes = append(changes, []control.Op{control.Delete(key)}) // No rule is the longest period.
		}
	}
	slices.Reverse(changes) // A rule must not apply before the holds and cameras do.
	for batch := range slices.Chunk(changes, mergesPerCommit) {
		if _, err := s.config.Control.Commit(ctx, append(slices.Concat(batch...), lastHoldSchema.PutOp("", ""))...); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) mergePolicyEntry(current, archived control.Entry, mayBeDrill bool) ([]control.Op, error) {
	isAdopted := !current.Exists()
	switch {
	case bytes.Equal(current.Value, archived.Value):
	case strings.HasPrefix(archived.Key, s.config.Archive.CameraPrefix):
		merged, err := s.config.Archive.MergeCameras(current, archived, current.Exists())
		return []control.Op{control.Put(archived.Key, merged).IfRevision(current.Revision)}, err
	case strings.HasPrefix(archived.Key, ruleSchema.Prefix):
		currentRule, currentErr := ruleSchema.DecodeEntry(current)
		archivedRule, err := ruleSchema.DecodeEntry(archived)
		if err := errors.Join(currentErr, err); err != nil {
			return nil, err
		}
		// A first rule shortens the life of footage, so it needs the confirmation that ends the pause after a restore.
		isAdopted = archivedRule.Value.Period > currentRule.Value.Period && (current.Exists() || !mayBeDrill && s.hasUnconfirmedRestore.Load())
	}
	if !isAdopted {
		return nil, nil
	}
	return []control.Op{control.Put(archived.Key, archived.Value).IfRevision(current.Revision)}, nil
}
