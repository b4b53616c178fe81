package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/media"
)

const (
	defaultAuditPageSize = 100
	maxAuditPageSize     = 10_000
	auditPageTimeLimit   = 3 * time.Second
)

// prepareAuditSearch reads the filters, and waits until this node's copy of the log is current.
func (s *Server) prepareAuditSearch(c *call) (query audit.Query, unreachableNodes []string, err error) {
	query = audit.Query{
		Period:        c.query.readOpenPeriod(),
		Actor:         auth.NormalizeName(c.query.readString("actor")),
		Action:        readChoice(&c.query, "action", slices.Sorted(maps.Keys(auditActionLabels))),
		Text:          c.query.readString("text"),
		ActionLabels:  auditActionLabels,
		CoversGroup:   c.principal.CoversGroup,
		GetCameraName: func(id media.CameraID) string { return s.newEvent("", s.Fleet.GetCamera(id), "").CameraName },
	}
	if id := c.query.readInteger("camera_id", math.MaxUint32); id != 0 {
		query.Cameras = []media.CameraID{media.CameraID(id)}
	}
	cameraName := c.query.readString("camera_name")
	if cameraName != "" && query.Cameras != nil {
		c.query.reportProblem("give only one of the query parameters camera_id and camera_name")
	}
	if c.query.err != nil {
		return query, nil, c.query.err
	}
	if unreachableNodes, err = s.catchUpAudit(c.ctx, audit.Recorded); err == nil && cameraName != "" {
		query.Cameras, err = s.findAuditedCameras(c, cameraName)
	}
	if err == nil && query.Actor != "" {
		// The login name in the actor of a cluster command keeps its letter case.
		query.OtherActors, err = s.Audit.FindActors(func(actor string) bool { return actor != query.Actor && auth.NormalizeName(actor) == query.Actor })
	}
	return query, unreachableNodes, err
}

// findAuditedCameras returns the cameras that have or had name, and have an event that the caller may see.
func (s *Server) findAuditedCameras(c *call, name string) (visible []media.CameraID, err error) {
	candidates, err := s.Audit.FindCameras(name)
	if err != nil {
		return nil, err
	}
	if current := s.Fleet.FindCamera(name); current != nil && c.principal.CoversGroup(current.Group) {
		visible = append(visible, current.ID)
	}
	for _, id := range candidates {
		query := audit.Query{Cameras: []media.CameraID{id}, CoversGroup: c.principal.CoversGroup}
		page, err := s.Audit.SearchPage(c.ctx, query, 1, requestTimeout)
		if err != nil {
			return nil, err
		}
		if len(page.Events) > 0 && !slices.Contains(visible, id) {
			visible = append(visible, id)
		}
	}
	if len(visible) == 0 {
		return nil, newUnknownNameError(name)
	}
	return visible, nil
}

func newUnknownNameError(name string) error {
	return apierror.Errorf(apierror.NotFound, "no camera in your groups is or was named %q", name)
}

func (s *Server) searchAudit(c *call) (client.AuditPage, error) {
	before := c.query.readCursor()
	pageSize := cmp.Or(int(c.query.readInteger("limit", maxAuditPageSize)), defaultAuditPageSize)
	query, unreachableNodes, err := s.prepareAuditSearch(c)
	if err != nil {
		return client.AuditPage{}, err
	}
	query.Before = before
	page, err := s.Audit.SearchPage(c.ctx, query, pageSize, auditPageTimeLimit)
	return client.AuditPage{
		Events:           convertSlice(page.Events, describeAuditEvent),
		Next:             hex.EncodeToString(page.Next),
		ActionLabels:     auditActionLabels,
		UnreachableNodes: unreachableNodes,
	}, err
}

func describeAuditEvent(event audit.Event) client.AuditEvent {
	return client.AuditEvent{
		Time:       event.Time,
		Node:       event.Node,
		Actor:      event.Actor,
		Source:     event.Source,
		Action:     event.Action,
		Camera:     event.Camera,
		CameraName: event.CameraName,
		Group:      event.Group,
		Detail:     event.Detail,
		Until:      event.Until,
		Unfinished: event.IsUnfinished,
	}
}

func (s *Server) exportAudit(c *call) error {
	query, unreachableNodes, err := s.prepareAuditSearch(c)
	if err != nil {
		return err
	}
	if err := c.requireAudit(c.newEvent("audit.export", nil, c.query.values.Encode())); err != nil {
		return err
	}
	c.setFileName("fieldcam-audit-" + s.getClusterTime().Time().Format(fileTimeLayout) + ".csv")
	return audit.WriteCSV(streamWriter{c}, func(yield func(audit.Event, error) bool) {
		warning := c.newEvent("audit.incomplete", nil, "this file may be incomplete: no answer from "+strings.Join(unreachableNodes, ", "))
		if len(unreachableNodes) == 0 || yield(warning, nil) {
			s.Audit.Search(c.ctx, query)(yield)
		}
	})
}

// catchUpAudit is audit.Log.WaitUntilCaughtUp with node names.
func (s *Server) catchUpAudit(ctx context.Context, freshness audit.Freshness) (unreachableNodes []string, err error) {
	coverage, err := s.Audit.WaitUntilCaughtUp(ctx, freshness)
	return s.listNodeNames(coverage.Unreachable), err
}
