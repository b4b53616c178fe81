package driver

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
	"example.com/fieldcam/internal/recording/retention"
)

// maxMergesPerCommit and MaxMergedBytes leave room in a commit for the origins, and for one hold of the largest size.
const (
	maxMergesPerCommit = 1024
	MaxMergedBytes     = 1 << 20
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

// ExchangePolicy merges what the clusters before a restore have written to the bucket, and writes this cluster's holds,
// rules and cameras to it.
func (d *Driver) ExchangePolicy(ctx context.Context) (mergeErr error) {
	if d.archive.GetStatus().AwaitsTakeOver {
		mergeErr = d.archive.MergePolicies(ctx, false, d.mergePolicy)
	}
	if d.config.Settings.IsDrill() {
		return mergeErr // A later restore cannot tell a drill's policy from a real one, and would return to its outdated rules.
	}
	if err := d.config.Control.Sync(ctx); err != nil {
		return err
	}
	if d.isPolicyUnchanged.Swap(true) {
		if isSaved, err := d.archive.IsPolicySaved(ctx); isSaved || err != nil {
			return errors.Join(mergeErr, err)
		}
	}
	entries, err := d.listPolicyEntries(ctx)
	if err != nil {
		d.isPolicyUnchanged.Store(false)
		return err
	}
	return errors.Join(mergeErr, d.archive.SavePolicy(ctx, entries))
}

// listPolicyPrefixes has the rules first, as readPolicyInputs reads them.
func (d *Driver) listPolicyPrefixes() []string {
	return []string{retention.RuleSchema.Prefix, retention.HoldSchema.Prefix, d.config.Settings.CameraPrefix}
}

func (d *Driver) listPolicyEntries(ctx context.Context) (entries []control.Entry, err error) {
	if err := d.config.Control.Sync(ctx); err != nil {
		return nil, err
	}
	for _, prefix := range d.listPolicyPrefixes() {
		entries = append(entries, control.ListEntries(d.config.Control, prefix)...)
	}
	return entries, nil
}

// mergePolicy changes the control state so that it keeps all footage at least as long as it or archived does: it adds
// holds and cameras, and takes the longer period of each group. A data directory that returns later may be newer than
// archived, so these writes keep an origin before the restore, and its changes replace them.
func (d *Driver) mergePolicy(ctx context.Context, archived archive.Policy) error {
	entries, err := d.listPolicyEntries(ctx)
	if err != nil {
		return err
	}
	origins, err := d.config.Settings.ReadOrigins()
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
		isDeleted := !current.Exists() && !strings.HasPrefix(entry.Key, retention.RuleSchema.Prefix) && origins.HasTombstone(entry.Key)
		if delete(unmatched, entry.Key); isDeleted || bytes.Equal(current.Value, entry.Value) {
			continue
		}
		isNewer := !current.Exists() || !archived.MayBeDrill && origin != 0 && entry.Revision > origin
		value, err := d.mergePolicyEntry(current, entry, archived, isNewer)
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
		if strings.HasPrefix(key, retention.RuleSchema.Prefix) {
			changes = append(changes, control.Delete(key).IfRevision(current.Revision)) // No rule is the longest period.
		}
	}
	slices.Reverse(changes) // A rule must not apply before the holds and cameras do.
	for len(changes) > 0 {
		count := 0
		for size := 0; count < min(len(changes), maxMergesPerCommit) && size < MaxMergedBytes; count++ {
			size += changes[count].Size()
		}
		batch := changes[:count]
		changes = changes[count:]
		ops := slices.Concat(batch, origins.NewOriginOps(batch, originByKey), []control.Op{retention.LastHoldSchema.PutOp("", "")})
		if _, err := d.config.Control.Commit(ctx, ops...); err != nil {
			return err
		}
	}
	return nil
}

// mergePolicyEntry returns the value that replaces current, or nil. isNewer is set if archived descends from current.
func (d *Driver) mergePolicyEntry(current, archived control.Entry, policy archive.Policy, isNewer bool) ([]byte, error) {
	isAdopted, config := !current.Exists(), d.config.Settings
	switch isCamera := strings.HasPrefix(archived.Key, config.CameraPrefix); {
	case isCamera && policy.MayBeDrill:
		return config.MergeDrillCamera(current, archived, policy.KnownBefore, d.retention.GetClusterTime())
	case isCamera:
		return config.MergeCameras(current, archived, !isNewer)
	case strings.HasPrefix(archived.Key, retention.RuleSchema.Prefix):
		currentRule, currentErr := retention.RuleSchema.DecodeEntry(current)
		archivedRule, err := retention.RuleSchema.DecodeEntry(archived)
		if err := errors.Join(currentErr, err); err != nil {
			return nil, err
		}
		// A first rule shortens the life of footage, so it needs the confirmation that ends the pause after a restore.
		isAdopted = archivedRule.Value.Period > currentRule.Value.Period && (current.Exists() || !policy.MayBeDrill && d.retention.HasUnconfirmedRestore())
	case policy.MayBeDrill:
		// The drill has an older hold from its backup. The restored state lacks it only because it was released.
		hold, err := retention.HoldSchema.DecodeEntry(archived)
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
func (d *Driver) addPlaceholderCameras(ctx context.Context) error {
	entries, policyErr := d.listPolicyEntries(ctx)
	cameras, indexErr := d.listArchivedCameras(ctx)
	origins, err := d.config.Settings.ReadOrigins()
	if err := errors.Join(policyErr, indexErr, err); err != nil {
		return err
	}
	hasRow, now := map[string]bool{}, d.retention.GetClusterTime()
	for _, entry := range entries {
		hasRow[entry.Key] = true
	}
	for _, camera := range cameras {
		op := d.config.Settings.NewPlaceholderOp(camera, now)
		if hasRow[op.Key] || origins.HasTombstone(op.Key) {
			continue
		}
		if _, err := d.config.Control.Commit(ctx, op.IfRevision(0)); err != nil && !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
	return nil
}

// listArchivedCameras returns the cameras that have an object, in all subclusters.
func (d *Driver) listArchivedCameras(ctx context.Context) (cameras []media.CameraID, _ error) {
	request := archiveRequest[struct{}]{Revision: d.GetRevision()}
	responses, errs := d.endpoints.cameras.subcluster.CallAll(ctx, d.archive.ListIndexers(), request)
	for _, response := range responses {
		cameras = append(cameras, response.Response...)
	}
	return cameras, errors.Join(slices.Collect(maps.Values(errs))...)
}
