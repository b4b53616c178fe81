package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/incident"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
)

func (s *Server) addCameras(c *call, request client.AddCamerasRequest) (client.ImportResult, error) {
	entries := make([]fleet.Entry, len(request.Cameras))
	for index, camera := range request.Cameras {
		entries[index] = fleet.Entry{Row: index + 1, Name: camera.Name, Group: camera.Group, ExternalID: camera.ExternalID}
	}
	return s.applyImport(c, fleet.Sheet{Entries: entries}, fleet.ImportOptions{Scope: c.principal})
}

func (s *Server) importCameras(c *call) (client.ImportResult, error) {
	options := fleet.ImportOptions{
		Scope:          c.principal,
		UpdateExisting: true,
		DryRun:         c.query.readBool("dry_run"),
		ExpectedDigest: c.query.readString("preview_digest"),
	}
	if c.query.err != nil {
		return client.ImportResult{}, c.query.err
	}
	sheet, err := fleet.ParseCSV(c.body)
	if err != nil {
		return client.ImportResult{}, err
	}
	return s.applyImport(c, sheet, options)
}

func (s *Server) applyImport(c *call, sheet fleet.Sheet, options fleet.ImportOptions) (client.ImportResult, error) {
	if len(sheet.Entries) == 0 {
		return client.ImportResult{}, apierror.Errorf(apierror.Invalid, "the list has no cameras")
	}
	cameraCounts := s.Fleet.CountByGroup()
	changes, err := s.Fleet.Import(c.ctx, sheet.Entries, options)
	result := client.ImportResult{Added: []client.CameraKey{}, IgnoredColumns: sheet.IgnoredColumns}
	switch {
	case err == nil:
		result.UnchangedCount = len(sheet.Entries) - len(changes)
	case len(changes) > 0:
		// The stream keys of the committed cameras exist only here, so they must be returned.
		result.Interrupted = fmt.Sprintf("the import stopped after %d changes; repeat it to apply the rest: %v",
			len(changes), s.describeError(err))
	default:
		if group := c.findDeniedGroup(sheet.Entries); group != "" && !options.DryRun {
			c.deniedCamera = &fleet.Camera{Group: group}
		}
		return result, err
	}
	for _, change := range changes {
		action, detail := "camera.add", ""
		if change.OldGroup == "" {
			key := client.CameraKey{ID: change.ID, Name: change.Name, Group: change.Group, StreamKey: change.StreamKey}
			result.Added = append(result.Added, key)
		} else {
			result.UpdatedCount++
			action, detail = "camera.update", incident.FormatOldCamera(change.Name, change.OldGroup)+formatExternalIDChange(change.OldExternalID, change.ExternalID)
		}
		if change.OldGroup != "" && change.OldExternalID != change.ExternalID {
			result.ExternalIDCount++
		}
		if change.OldGroup != "" && change.OldGroup != change.Group {
			result.Moved = append(result.Moved, client.CameraMove{ID: change.ID, Name: change.Name, OldGroup: change.OldGroup, Group: change.Group})
		}
		if cameraCounts[change.Group]++; cameraCounts[change.Group] == 1 {
			result.NewGroups = append(result.NewGroups, change.Group)
		}
		if !options.DryRun {
			c.auditChange(action, &change.Camera, detail)
		}
	}
	if options.DryRun {
		result.PreviewDigest = fleet.ComputeDigest(changes)
		for _, entry := range sheet.Entries {
			if camera := s.Fleet.FindCamera(entry.Name); camera != nil && s.hasUnusedKey(camera.ID, s.Recording.HasKnownFootage) {
				result.UnusedKeyCameras = append(result.UnusedKeyCameras, camera.ID)
			}
		}
	}
	return result, nil
}

// findDeniedGroup returns the first group that entries name outside the caller's groups, or "".
func (c *call) findDeniedGroup(entries []fleet.Entry) string {
	for _, entry := range entries {
		if group, err := fleet.ParseGroup(entry.Group); err == nil && entry.Group != "" && !c.principal.CoversGroup(group) {
			return group
		}
	}
	return ""
}

func (s *Server) updateCamera(c *call, update client.CameraUpdate) (client.Camera, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return client.Camera{}, err
	}
	updated, err := s.Fleet.EditCamera(c.ctx, camera.ID, update.Name, update.Group, update.ExternalID, c.principal)
	if err != nil {
		return client.Camera{}, err
	}
	c.auditChange("camera.update", &updated, incident.FormatOldCamera(camera.Name, camera.Group)+formatExternalIDChange(camera.ExternalID, updated.ExternalID))
	return s.Directory.DescribeCamera(&updated, new(s.Directory.Observe(c.ctx, camera.ID))), nil
}

func (s *Server) moveCameras(c *call, request client.MoveCamerasRequest) (noContent, error) {
	if err := checkCameraCount(request.Cameras, client.MaxMovedCameras); err != nil {
		return noContent{}, err
	}
	cameras, err := c.findCameras(request.Cameras)
	if err != nil {
		return noContent{}, err
	}
	changes, err := s.Fleet.MoveCameras(c.ctx, convertSlice(cameras, getCameraID), request.Group, c.principal)
	if err != nil {
		return noContent{}, err
	}
	for _, change := range changes {
		c.auditChange("camera.update", &change.Camera, incident.FormatOldCamera(change.Name, change.OldGroup))
	}
	return noContent{}, nil
}

func (s *Server) revokeCameras(c *call, request client.RevokeRequest) (client.RevokeResult, error) {
	cameras, err := c.findCameras(request.Cameras)
	if err != nil {
		return client.RevokeResult{}, err
	}
	if err := c.claimStreamKeys(cameras...); err != nil {
		return client.RevokeResult{}, err
	}
	resumeRevision := control.FindLastResume(s.Store)
	unrevoked := slices.DeleteFunc(slices.Clone(cameras), func(camera *fleet.Camera) bool {
		record, exists := s.Ownership.Lookup(camera.ID)
		return exists && record.HasCurrentRevocation(resumeRevision)
	})
	ids := convertSlice(cameras, getCameraID)
	pending, err := s.Ownership.Revoke(c.ctx, ids)
	if errors.Is(err, ownership.ErrUnknownCamera) { // The other keys are revoked without waiting for the archive.
		if err = s.createMissingRecords(c.ctx, true, cameras...); err == nil {
			pending, err = s.Ownership.Revoke(c.ctx, ids)
		}
	}
	if err != nil {
		return client.RevokeResult{}, err
	}
	for _, camera := range unrevoked {
		c.auditChange("camera.revoke", camera, "")
	}
	return client.RevokeResult{Pending: append([]media.CameraID{}, pending...)}, nil
}

func (s *Server) approveDevice(c *call) (noContent, error) {
	device := c.query.readString("device")
	camera, err := c.findPathCamera()
	if err != nil {
		return noContent{}, err
	}
	record, exists := s.Ownership.Lookup(camera.ID)
	if !exists || len(record.ProvisionalSpools) == 0 {
		return noContent{}, apierror.Errorf(apierror.Conflict, "camera %q has no provisional device", camera.Name)
	}
	devices := convertSlice(record.ProvisionalSpools, directory.FormatDevice)
	if device == "" && len(devices) == 1 {
		device = devices[0]
	}
	index := slices.Index(devices, device)
	if index < 0 {
		return noContent{}, apierror.Errorf(apierror.Invalid, "device %q is not one of the provisional devices %q of camera %q",
			device, devices, camera.Name)
	}
	return c.auditSuccess(s.Ownership.ApproveSpool(c.ctx, camera.ID, record.ProvisionalSpools[index]), "device.approve", camera,
		"device "+device)
}

func (s *Server) approveFootage(c *call) (noContent, error) {
	reviewedUntil := c.query.readTime("reviewed_until")
	camera, err := c.findPathCamera()
	if err != nil {
		return noContent{}, err
	}
	record, exists := s.Ownership.Lookup(camera.ID)
	if exists && record.Revoked {
		return noContent{}, apierror.Errorf(apierror.Conflict, "camera %q is revoked; issue a new key before approving its footage",
			camera.Name)
	}
	if !exists || len(record.Withheld) == 0 {
		return noContent{}, apierror.Errorf(apierror.Conflict, "camera %q has no withheld footage", camera.Name)
	}
	if reviewedUntil != 0 && slices.ContainsFunc(record.Withheld, func(period media.TimeRange) bool { return period.End > reviewedUntil }) {
		return noContent{}, apierror.Errorf(apierror.Conflict, "camera %q now has more withheld footage; review it again", camera.Name)
	}
	detail := strings.Join(convertSlice(record.Withheld, formatPeriod), ", ")
	return c.auditSuccess(s.Ownership.ApproveWithheld(c.ctx, camera.ID), "footage.approve", camera, detail)
}

// formatExternalIDChange returns a suffix for the detail of an audit event, or "".
func formatExternalIDChange(oldID, newID string) string {
	if oldID == newID {
		return ""
	}
	return fmt.Sprintf("; external ID was %q, and is %q", oldID, newID)
}
