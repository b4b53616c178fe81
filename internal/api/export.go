package api

import (
	"context"
	"strconv"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/incident"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/recording/export"
	"example.com/fieldcam/internal/wait"
)

const (
	exportPath                    = "/api/v1/export"
	downloadLinksPath             = "/api/v1/download-links"
	interruptedExportPollInterval = 500 * time.Millisecond
	maxExportEvents               = 100_000

	exportAction        = "footage.export"
	exportFailureAction = "footage.export_fail"
)

// exportPlan is a validated export.
type exportPlan struct {
	export.Request
	cameras        []*fleet.Camera
	estimatedBytes int64
}

func (s *Server) planExport(c *call) (plan exportPlan, err error) {
	plan.Request = export.Request{
		Range: c.query.readPeriod(), CaseNumber: c.query.readString("case_number"), ExportedBy: c.principal.Name,
		OmitAudio: c.query.readBool("omit_audio"), Location: c.query.readZone(),
	}
	if plan.cameras, err = c.findQueryCameras(); err != nil {
		return exportPlan{}, err
	}
	plan.Cameras = convertSlice(plan.cameras, func(camera *fleet.Camera) export.Camera { return export.Camera{ID: camera.ID, Name: camera.Name} })
	plan.estimatedBytes, err = s.Recording.EstimateExportSize(c.ctx, plan.Request)
	return plan, err
}

func (s *Server) exportFootage(c *call) error {
	plan, err := s.planExport(c)
	if err != nil {
		return err
	}
	if err := c.acquireExportSlot(); err != nil {
		return err
	}
	defer s.ExportQueue.Release(c.principal.Name)
	if err := s.addExportEvents(c, &plan); err != nil {
		return err
	}
	for _, camera := range plan.cameras {
		c.fetchExportedFootage(camera.ID, plan.Range)
	}
	detail := formatPeriod(plan.Range)
	if plan.CaseNumber != "" {
		detail += ", case " + plan.CaseNumber
	}
	if plan.OmitAudio {
		detail += ", without sound"
	}
	events := convertSlice(plan.cameras, func(camera *fleet.Camera) audit.Event { return c.newEvent(exportAction, camera, detail) })
	endViewings, err := s.Audit.RequireViewings(events)
	defer endViewings()
	c.response.Header().Set(client.EstimatedSizeHeader, strconv.FormatInt(plan.estimatedBytes, 10))
	c.setFileName("fieldcam-export-" + plan.Range.Start.Time().Format(fileTimeLayout) + ".zip")
	if err == nil {
		err = c.requireAudit()
	}
	if err == nil {
		err = s.Recording.Export(recording.WithReader(c.ctx, c.principal.Name), streamWriter{c}, plan.Request)
	}
	if err != nil {
		for _, camera := range plan.cameras {
			c.auditChange(exportFailureAction, camera, detail+": "+err.Error())
		}
	}
	return err
}

// auditInterruptedExports records the failure of each export that an earlier process of this node left unfinished.
func (s *Server) auditInterruptedExports(ctx context.Context) {
	recordFailure := func(event audit.Event) {
		s.Audit.Record(audit.Event{
			Time: s.getClusterTime(), Node: event.Node, Actor: event.Actor, Source: event.Source, Action: exportFailureAction,
			Camera: event.Camera, CameraName: event.CameraName, Group: event.Group, Detail: event.Detail + ": the node's process ended",
		})
	}
	for wait.Sleep(ctx, interruptedExportPollInterval) == nil {
		if s.Audit.EndAbandonedViewings(ctx, s.Settings.Name, exportAction, recordFailure) == nil {
			return
		}
	}
}

// checkExport returns the estimated size of an export, or the error that it would get now.
func (s *Server) checkExport(c *call) (estimatedBytes int64, err error) {
	if err := c.requireRole(supervisor); err != nil {
		return 0, err
	}
	plan, err := s.planExport(c)
	if err != nil {
		return 0, err
	}
	return plan.estimatedBytes, c.reserveExportSlot()
}

func (s *Server) addExportEvents(c *call, plan *exportPlan) (err error) {
	query := audit.MarkerQuery{Period: plan.Range, Limit: maxExportEvents + 1}
	for _, camera := range plan.Cameras {
		query.Cameras = append(query.Cameras, camera.ID)
	}
	markersByCamera, coverage, err := s.Audit.FetchMarkers(c.ctx, audit.Recorded, query)
	if err != nil {
		return err
	}
	plan.UnreachableNodes, plan.MayLackEvents = s.listNodeNames(coverage.Unreachable), s.mayLackEvents(coverage)
	renamings, err := incident.ReadRenamings(c.ctx, s.Audit, plan.Range.Start)
	if err != nil {
		return err
	}
	remainingCount := maxExportEvents
	for i, camera := range plan.Cameras {
		plan.Cameras[i].FormerNames = renamings.ListFormerNames(camera.ID, camera.Name, plan.Range.Start)
		markers := markersByCamera[i]
		if remainingCount -= len(markers); remainingCount < 0 {
			return apierror.Errorf(apierror.Invalid, "the export has more than %d alerts and bookmarks; export a shorter period", maxExportEvents)
		}
		plan.Cameras[i].Events = convertSlice(convertSlice(markers, incident.DescribeMarker), func(event client.Event) export.Event {
			return export.Event{
				Time: event.Time, Kind: string(event.Kind), Text: event.Text, CreatedAt: event.CreatedAt, CreatedBy: event.CreatedBy,
				AcknowledgedAt: event.AcknowledgedAt, AcknowledgedBy: event.AcknowledgedBy,
			}
		})
	}
	return nil
}

func (c *call) findQueryCameras() ([]*fleet.Camera, error) {
	if c.query.err != nil {
		return nil, c.query.err
	}
	var ids []media.CameraID
	for _, text := range c.query.values["camera"] {
		id, err := parseCameraID(text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return c.findCameras(ids)
}

func (s *Server) getExportKey(*call) (client.ExportKey, error) {
	key := s.Recording.ExportPublicKey()
	return client.ExportKey{PublicKey: export.FormatKey(key), Fingerprint: export.FormatFingerprint(key)}, nil
}
