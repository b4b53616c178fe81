package driver

import (
	"context"
	"errors"
	"maps"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/retention"
)

// ExchangePolicy merges what the clusters before a restore have written to the bucket, and writes this cluster's holds,
// rules and cameras to it.
func (d *Driver) ExchangePolicy(ctx context.Context) (mergeErr error) {
	if d.archive.GetStatus().AwaitsTakeOver {
		mergeErr = d.archive.MergePolicies(ctx, false, d.config.Settings.MergePolicy)
	}
	if d.archive.IsQuarantined() {
		return mergeErr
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

// listPolicyPrefixes has the rules first, as readPolicyInputs reads them. Their markers precede them, so that none is saved without its change.
func (d *Driver) listPolicyPrefixes() []string {
	return []string{control.ChangeMarkerPrefix + retention.RuleSchema.Prefix, retention.RuleSchema.Prefix, retention.HoldSchema.Prefix, d.config.Settings.CameraPrefix}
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

// addPlaceholderCameras adds each camera that has archived objects and no row, as after the loss of a policy.
func (d *Driver) addPlaceholderCameras(ctx context.Context) error {
	cameras, err := d.listArchivedCameras(ctx)
	if err != nil {
		return err
	}
	var ops []control.Op
	now := d.retention.GetClusterTime()
	for _, camera := range cameras {
		ops = append(ops, d.config.Settings.NewPlaceholderOp(camera, now).IfRevision(0))
	}
	_, err = d.config.Control.CommitEach(ctx, ops)
	return err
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
