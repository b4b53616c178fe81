package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

const (
	defaultAuditPageSize = 100
	maxAuditPageSize     = 10_000
	auditPageTimeLimit   = 3 * time.Second
)

// auditActions lists the actions that can be searched for, so that a misspelled one is an error and
// not an empty result.
var auditActions = []string{
	"audit.export", "camera.add", "camera.delete", "camera.revoke", "camera.rotate", "camera.update", "device.approve",
	"footage.approve", "footage.export", "footage.replay", "footage.view", "hold.add", "hold.release", "node.drain", "node.remove",
	"positions.search", "request.deny", "request.fail", "retention.set", "session.end", "session.link", "session.refuse", "session.start",
	"token.create", "token.revoke", "user.add", "user.delete", "user.update",
}

// newEvent describes an action of the caller. camera may be nil, or hold only a group.
func (c *call) newEvent(action string, camera *fleet.Camera, detail string) audit.Event {
	event := audit.Event{
		Time: c.server.getClusterTime(), Node: c.server.Settings.Name,
		Actor: c.principal.Name, Source: c.source.String(), Action: action, Detail: detail,
	}
	if camera != nil {
		event.Camera, event.CameraName, event.Group = camera.ID, camera.Name, camera.Group
	}
	return event
}

// auditAccess records an event without delaying the caller. It is safe for concurrent use.
func (c *call) auditAccess(action string, camera *fleet.Camera, detail string) {
	c.server.Audit.Record(c.newEvent(action, camera, detail))
}

// auditChange records an event that must be on a second node before the response is sent. It does
// so even if the client has gone.
func (c *call) auditChange(action string, camera *fleet.Camera, detail string) {
	c.hasAuditedChange = true
	c.server.Audit.RecordWithBackpressure(c.newEvent(action, camera, detail))
}

// auditSuccess calls auditChange if err is nil, and returns the result of a handler with no content.
func (c *call) auditSuccess(err error, action string, camera *fleet.Camera, detail string) (noContent, error) {
	if err == nil {
		c.auditChange(action, camera, detail)
	}
	return noContent{}, err
}

// waitForAudit runs before the response to a request that may have called auditChange.
func (c *call) waitForAudit() {
	if c.hasAuditedChange {
		c.server.cameraLists.expireBodies()
		c.server.Audit.WaitUntilDurable(context.WithoutCancel(c.ctx))
	}
}

// auditFailure records refusals, and changes that timed out, which may still take effect.
func (c *call) auditFailure(apiError *apierror.Error) {
	detail := fmt.Sprintf("%s %s: %s", c.request.Method, c.request.URL.Path, apiError.Message)
	switch {
	case c.principal.Name == "" || c.hasAuditedChange:
	case apiError.Code == apierror.Forbidden:
		c.auditAccess("request.deny", nil, detail)
	case apiError.Code == apierror.Unavailable && c.request.Method != http.MethodGet:
		c.auditAccess("request.fail", nil, detail)
	}
}

func formatPeriod(period media.TimeRange) string {
	return period.Start.String() + " to " + period.End.String()
}

func (c *call) readAuditQuery() audit.Query {
	return audit.Query{
		Period:      media.TimeRange{Start: c.query.readTime("since"), End: c.query.readTime("until")},
		Actor:       strings.ToLower(c.query.readString("actor")),
		Action:      readChoice(&c.query, "action", auditActions),
		Camera:      media.CameraID(c.query.readInteger("camera_id", math.MaxUint32)),
		Text:        c.query.readString("text"),
		CoversGroup: c.principal.CoversGroup,
	}
}

func (s *Server) searchAudit(c *call) (client.AuditPage, error) {
	query := c.readAuditQuery()
	query.Before = readParameter(&c.query, "before", "the next field of an earlier page", func(text string) ([]byte, bool) {
		id, err := hex.DecodeString(text)
		return id, err == nil
	})
	pageSize := cmp.Or(int(c.query.readInteger("limit", maxAuditPageSize)), defaultAuditPageSize)
	if c.query.err != nil {
		return client.AuditPage{}, c.query.err
	}
	unreachableNodes, err := s.catchUpAudit(c.ctx)
	if err != nil {
		return client.AuditPage{}, err
	}
	page, err := s.Audit.SearchPage(c.ctx, query, pageSize, auditPageTimeLimit)
	events := convertSlice(page.Events, func(event audit.Event) client.AuditEvent { return client.AuditEvent(event) })
	return client.AuditPage{Events: events, Next: hex.EncodeToString(page.Next), UnreachableNodes: unreachableNodes}, err
}

func (s *Server) exportAudit(c *call) error {
	query := c.readAuditQuery()
	if c.query.err != nil {
		return c.query.err
	}
	unreachableNodes, err := s.catchUpAudit(c.ctx)
	if err != nil {
		return err
	}
	c.auditChange("audit.export", nil, c.query.values.Encode())
	c.waitForAudit()
	c.setFileName("fieldcam-audit-" + s.getClusterTime().Time().Format(fileTimeLayout) + ".csv")
	return audit.WriteCSV(streamWriter{c}, func(yield func(audit.Event, error) bool) {
		warning := c.newEvent("audit.incomplete", nil, "this file may be incomplete: no answer from "+strings.Join(unreachableNodes, ", "))
		if len(unreachableNodes) == 0 || yield(warning, nil) {
			s.Audit.Search(c.ctx, query)(yield)
		}
	})
}

// catchUpAudit is audit.Log.WaitUntilCaughtUp with node names.
func (s *Server) catchUpAudit(ctx context.Context) (unreachableNodes []string, err error) {
	ids, err := s.Audit.WaitUntilCaughtUp(ctx)
	for _, id := range ids {
		if node, isMember := s.Nodes.Get(id); isMember {
			unreachableNodes = append(unreachableNodes, node.Name)
		}
	}
	return unreachableNodes, err
}
