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
	"example.com/fieldcam/internal/media"
)

type alertKey struct {
	camera media.CameraID
	number uint64
}

// streamAlerts writes one client.AlertUpdate per line.
func (s *Server) streamAlerts(c *call) error {
	if err := s.catchUpMarkers(c.ctx); err != nil {
		return err
	}
	encoder := json.NewEncoder(streamWriter{c})
	for shown := map[alertKey]client.Event{}; ; {
		if s.isIsolated() {
			return errIsolated // Heartbeats would hide that this node learns of no alert.
		}
		current, changed, err := s.listVisibleAlerts(c)
		if err != nil {
			return err
		}
		update := client.AlertUpdate{Opened: subtractAlerts(current, shown), Closed: subtractAlerts(shown, current)}
		if err := cmp.Or(encoder.Encode(update), http.NewResponseController(c.response).Flush()); err != nil {
			return err
		}
		shown = current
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

func (s *Server) listVisibleAlerts(c *call) (map[alertKey]client.Event, <-chan struct{}, error) {
	principal, err := s.refreshPrincipal(c.principal)
	if err != nil {
		return nil, nil, err
	}
	alerts, changed, err := s.Audit.OpenAlerts()
	visible := map[alertKey]client.Event{}
	for _, alert := range alerts {
		if camera := s.Fleet.GetCamera(alert.Camera); camera != nil && principal.CoversGroup(camera.Group) {
			visible[alertKey{alert.Camera, alert.Marker.Number}] = describeMarker(audit.Marker{Added: alert})
		}
	}
	return visible, changed, err
}

func subtractAlerts(alerts, excluded map[alertKey]client.Event) (difference []client.Event) {
	for key, alert := range alerts {
		if _, isExcluded := excluded[key]; !isExcluded {
			difference = append(difference, alert)
		}
	}
	slices.SortFunc(difference, func(a, b client.Event) int { return cmp.Compare(a.Time, b.Time) })
	return difference
}
