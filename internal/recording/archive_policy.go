package recording

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// maxMergesPerCommit and maxMergedBytes leave room in a commit for the origins, and for one hold of the largest size.
const (
	maxMergesPerCommit = 1024
	maxMergedBytes     = 1 << 20
)

// Origins dates the entries of the control state in the lineages before its last restore.
type Origins interface {
	// HasTombstone reports whether key was ever deleted.
	HasTombstone(key string) bool
	// FindOrigin returns the revision of another lineage that gave an entry its value, or 0 if it has changed since.
	FindOrigin(control.Entry) control.Revision
	// NewOriginOps returns what to commit with ops so that each counts as the change at origins[op.Key], unless that is 0.
	NewOriginOps(ops []control.Op, origins map[string]control.Revision) []control.Op
}

// exchangePolicy merges what the clusters before a restore have written to the bucket, and writes this cluster's holds,
// rules and cameras to it.
func (s *Service) exchangePolicy(ctx context.Context) (mergeErr error) {
	if s.archive.GetStatus().AwaitsTakeOver {
		mergeErr = s.archive.MergePolicies(ctx, false, s.mergePolicy)
	}
	if s.config.Archive.IsDrill() {
		return mergeErr // A later restore cannot tell a drill's policy from a real one, and would return to its outdated rules.
	}
	if err := s.config.Control.Sync(ctx); err != nil {
		return err
	}
	if s.isPolicyUnchanged.Swap(true) {
		if isSaved, err := s.archive.IsPolicySaved(ctx); isSaved || err != nil {
			return errors.Join(mergeErr, err)
		}
	}
	entries, err := s.listPolicyEntries(ctx)
	if err != nil {
		s.isPolicyUnchanged.Store(false)
		return err
	}
	return errors.Join(mergeErr, s.archive.SavePolicy(ctx, entries))
}

// listPolicyPrefixes has the rules first, as readPolicyInputs reads them.
func (s *Service) listPolicyPrefixes() []string {
	return []string{ruleSchema.Prefix, holdSchema.Prefix, s.config.Archive.CameraPrefix}
}

func (s *Service) listPolicyEntries(ctx context.Context) (entries []control.Entry, err error) {
	if err := s.config.Control.Sync(ctx); err != nil {
		return nil, err
	}
	for _, prefix := range s.listPolicyPrefixes() {
		entries = append(entries, control.ListEntries(s.config.Control, prefix)...)
	}
	return entries, nil
}

// mergePolicy changes the control state so that it keeps all footage at least as long as it or archived does: it adds
// holds and cameras, and takes the longer period of each group. A data directory that returns later may be newer than
// archived, so these writes keep an origin before the restore, and its changes replace them.
func (s *Service) mergePolicy(ctx context.Context, archived archive.Policy) error {
	entries, err := s.listPolicyEntries(ctx)
	if err != nil {
		return err
	}
	origins, err := s.config.Archive.ReadOrigins()
	if err != nil {
		return err
	}
	unmatched, originByKey := map[string]control.Entry{}, map[string]control.Revision{}
	for _, entry := range entries {
		unmatched[entry.Key], originByKey[entry.Key] = entry, origins.FindOrigin(entry)
	}
	var changes []control.Op
	for _, entry := range archived.Entries {
		current, origin := unmatched[entry.Key], originByKey[entry.Key]
		// Unlike the name of a group, the ID of a hold or a camera is never used again.
		isDeleted := !current.Exists() && !strings.HasPrefix(entry.Key, ruleSchema.Prefix) && origins.HasTombstone(entry.Key)
		if delete(unmatched, entry.Key); isDeleted || bytes.Equal(current.Value, entry.Value) {
			continue
		}
		isNewer := !current.Exists() || !archived.MayBeDrill && origin != 0 && entry.Revision > origin
		value, err := s.mergePolicyEntry(current, entry, archived, isNewer)
		if err != nil {
			return err
		} else if value == nil || bytes.Equal(value, current.Value) {
			continue
		}
		if changes = append(changes, control.Put(entry.Key, value).IfRevision(current.Revision)); isNewer {
			originByKey[entry.Key] = entry.Revision
		}
	}
	for key, current := range unmatched {
		if strings.HasPrefix(key, ruleSchema.Prefix) {
			changes = append(changes, control.Delete(key).IfRevision(current.Revision)) // No rule is the longest period.
		}
	}
	slices.Reverse(changes) // A rule must not apply before the holds and cameras do.
	for len(changes) > 0 {
		count := 0
		for size := 0; count < min(len(changes), maxMergesPerCommit) && size < maxMergedBytes; count++ {
			size += changes[count].Size()
		}
		batch := changes[:count]
		changes = changes[count:]
		ops := slices.Concat(batch, origins.NewOriginOps(batch, originByKey), []control.Op{lastHoldSchema.PutOp("", "")})
		if _, err := s.config.Control.Commit(ctx, ops...); err != nil {
			return err
		}
	}
	return nil
}

// mergePolicyEntry returns the value that replaces current, or nil. isNewer is set if archived descends from current.
func (s *Service) mergePolicyEntry(current, archived control.Entry, policy archive.Policy, isNewer bool) ([]byte, error) {
	isAdopted, config := !current.Exists(), s.config.Archive
	switch isCamera := strings.HasPrefix(archived.Key, config.CameraPrefix); {
	case isCamera && policy.MayBeDrill:
		return config.MergeDrillCamera(current, archived, policy.KnownBefore, s.getClusterTime())
	case isCamera:
		return config.MergeCameras(current, archived, !isNewer)
	case strings.HasPrefix(archived.Key, ruleSchema.Prefix):
		currentRule, currentErr := ruleSchema.DecodeEntry(current)
		archivedRule, err := ruleSchema.DecodeEntry(archived)
		if err := errors.Join(currentErr, err); err != nil {
			return nil, err
		}
		// A first rule shortens the life of footage, so it needs the confirmation that ends the pause after a restore.
		isAdopted = archivedRule.Value.Period > currentRule.Value.Period && (current.Exists() || !policy.MayBeDrill && s.hasUnconfirmedRestore.Load())
	case policy.MayBeDrill:
		// The drill has an older hold from its backup. The restored state lacks it only because it was released.
		hold, err := holdSchema.DecodeEntry(archived)
		if err != nil {
			return nil, err
		}
		isAdopted = isAdopted && hold.Value.CreatedAt >= policy.KnownBefore
	}
	if !isAdopted {
		return nil, nil
	}
	return archived.Value, nil
}

// addPlaceholderCameras adds each camera that has archived objects and no row, as after the loss of a policy, unless it was deleted.
func (s *Service) addPlaceholderCameras(ctx context.Context) error {
	entries, policyErr := s.listPolicyEntries(ctx)
	cameras, indexErr := s.listArchivedCameras(ctx)
	origins, err := s.config.Archive.ReadOrigins()
	if err := errors.Join(policyErr, indexErr, err); err != nil {
		return err
	}
	hasRow, now := map[string]bool{}, s.getClusterTime()
	for _, entry := range entries {
		hasRow[entry.Key] = true
	}
	for _, camera := range cameras {
		op := s.config.Archive.NewPlaceholderOp(camera, now)
		if hasRow[op.Key] || origins.HasTombstone(op.Key) {
			continue
		}
		if _, err := s.config.Control.Commit(ctx, op.IfRevision(0)); err != nil && !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
	return nil
}

// listArchivedCameras returns the cameras that have an object, in all subclusters.
func (s *Service) listArchivedCameras(ctx context.Context) (cameras []media.CameraID, _ error) {
	request := archiveRequest[struct{}]{Revision: s.getArchiveRevision()}
	responses, errs := s.endpoints.archive.cameras.subcluster.callAll(ctx, s.archive.ListIndexers(), request)
	for _, response := range responses {
		cameras = append(cameras, response.Response...)
	}
	return cameras, errors.Join(slices.Collect(maps.Values(errs))...)
}
