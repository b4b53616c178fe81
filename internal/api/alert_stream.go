package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/mesh"
)

// streamAlerts writes one client.AlertUpdate per line.
func (s *Server) streamAlerts(c *call) error {
	if err := s.catchUpMarkers(c.ctx); err != nil {
		return err
	}
	encoder := json.NewEncoder(streamWriter{c})
	for shown := (alertSet{}); ; {
		if s.isIsolated() {
			return errIsolated // Heartbeats would hide that this node learns of no alert.
		}
		alerts, changed, err := s.listVisibleAlerts(c)
		if err != nil {
			return err
		}
		if err := cmp.Or(encoder.Encode(shown.replaceAlerts(alerts)), http.NewResponseController(c.response).Flush()); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(client.AlertHeartbeatInterval):
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
	}
}

var errIsolated = apierror.Errorf(apierror.Unavailable, "the node reaches no other node")

func (s *Server) isIsolated() bool {
	return len(s.Nodes.List()) > 1 && !slices.ContainsFunc(s.Mesh.Peers(), func(peer mesh.PeerState) bool { return peer.Reachable })
}

func (s *Server) listVisibleAlerts(c *call) (visible []*audit.Event, changed <-chan struct{}, err error) {
	principal, err := s.refreshPrincipal(c.principal)
	if err != nil {
		return nil, nil, err
	}
	alerts, changed, err := s.Audit.OpenAlerts()
	for _, alert := range alerts {
		if camera := s.Fleet.GetCamera(alert.Camera); camera != nil && principal.CoversGroup(camera.Group) {
			visible = append(visible, alert)
		}
	}
	return visible, changed, err
}
