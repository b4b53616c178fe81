package recording

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// mergeOpsPerCommit keeps holds of the largest size within control.MaxCommitBytes.
const mergeOpsPerCommit = 16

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
func (s *Service) mergePolicy(ctx context.Context, archived []control.Entry) error {
	entries, err := s.listPolicyEntries(ctx)
	if err != nil {
		return err
	}
	unmatched := map[string]control.Entry{}
	for _, entry := range entries {
		unmatched[entry.Key] = entry
	}
	var ops []control.Op
	for _, entry := range archived {
		current := unmatched[entry.Key]
		delete(unmatched, entry.Key)
		if value, err := s.mergePolicyEntry(current, entry); err != nil {
			return err
		} else if !bytes.Equal(value, current.Value) {
			ops = append(ops, control.Put(entry.Key, value).IfRevision(current.Revision))
		}
	}
	for key := range unmatched {
		if strings.HasPrefix(key, ruleSchema.Prefix) {
			ops = append(ops, control.Delete(key)) // No rule is the longest period.
		}
	}
	for batch := range slices.Chunk(ops, mergeOpsPerCommit) {
		if _, err := s.config.Control.Commit(ctx, append(batch, lastHoldSchema.PutOp("", ""))...); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) mergePolicyEntry(current, archived control.Entry) ([]byte, error) {
	switch isRule := strings.HasPrefix(archived.Key, ruleSchema.Prefix); {
	case !current.Exists():
		// A new rule shortens the life of footage, so it needs the confirmation that ends the pause after a restore.
		if !isRule || s.hasUnconfirmedRestore.Load() {
			return archived.Value, nil
		}
	case bytes.Equal(current.Value, archived.Value):
	case strings.HasPrefix(archived.Key, s.config.Archive.CameraPrefix):
		return s.config.Archive.MergeCameras(current, archived, true)
	case isRule:
		currentRule, currentErr := ruleSchema.DecodeEntry(current)
		archivedRule, err := ruleSchema.DecodeEntry(archived)
		if err = errors.Join(currentErr, err); err != nil || archivedRule.Value.Period > currentRule.Value.Period {
			return archived.Value, err
		}
	}
	return current.Value, nil
}
