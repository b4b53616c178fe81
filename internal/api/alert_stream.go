package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/incident"
)

// streamAlerts writes one client.AlertUpdate per line. Without a quorum or an index node, only a reader that has declared that it
// reads the mark gets heartbeats. Any other gets one line, which still serves the survivors of a failure, and then tries the next node.
func (s *Server) streamAlerts(c *call) error {
	if err := s.Audit.RefreshOpenAlerts(c.ctx); err != nil {
		return err
	}
	encoder, readsMark := json.NewEncoder(streamWriter{c}), c.readAcceptParameter("quorum") == "optional"
	for shown := (incident.AlertSet{}); ; {
		view := s.Audit.GetOpenAlerts()
		lacksQuorum := s.lacksQuorum() || view.IsLocal
		switch {
		case readsMark:
		case s.isIsolated():
			return errIsolated
		case lacksQuorum && c.response.status != 0:
			return errNoQuorum
		}
		alerts, err := s.listVisibleAlerts(c, view.Alerts)
		if err != nil {
			return err
		}
		update := shown.ReplaceAlerts(alerts)
		if update.NoQuorum = lacksQuorum; view.IsLocal && c.response.status == 0 {
			c.markLocalAnswer()
		}
		if err := cmp.Or(encoder.Encode(update), http.NewResponseController(c.response).Flush()); err != nil {
			return err
		}
		select {
		case <-view.Changed:
		case <-time.After(client.AlertHeartbeatInterval):
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
	}
}

func (s *Server) listVisibleAlerts(c *call, alerts []*audit.Event) (visible []*audit.Event, err error) {
	principal, err := s.refreshPrincipal(c.principal)
	if err != nil {
		return nil, err
	}
	for _, alert := range alerts {
		if camera := s.Fleet.GetCamera(alert.Camera); camera != nil && principal.CoversGroup(camera.Group) {
			visible = append(visible, alert)
		}
	}
	return visible, nil
}
