package control

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"example.com/fieldcam/internal/media"
)

// AlertsPath serves JSON Lines of Alert: those of Status.Alerts, and then each that is new or has changed.
const AlertsPath = "/v1/alerts"

// AlertState says how far an alert has come.
type AlertState string

// The states of an alert, in order.
const (
	// AlertQueued means that only this device is known to have the alert.
	AlertQueued AlertState = "queued"
	// AlertReceived means that two nodes have stored it.
	AlertReceived AlertState = "received"
	// AlertAcknowledged means that a dispatcher has acknowledged it.
	AlertAcknowledged AlertState = "acknowledged"
)

// Alert is one of the camera's own alerts.
type Alert struct {
	PressID        string          `json:"press_id"`
	State          AlertState      `json:"state"`
	RaisedAt       media.Timestamp `json:"raised_at"`
	ReceivedAt     media.Timestamp `json:"received_at,omitzero"`
	AcknowledgedAt media.Timestamp `json:"acknowledged_at,omitzero"`
	AcknowledgedBy string          `json:"acknowledged_by,omitempty"`
}

func (s *Server) serveAlerts(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/jsonl")
	for written := map[Alert]bool{}; ; {
		s.mutex.Lock()
		alerts, changed := s.status.Alerts, s.alertsChanged
		s.mutex.Unlock()
		current := map[Alert]bool{}
		for _, alert := range alerts {
			if current[alert] = true; !written[alert] {
				_ = json.NewEncoder(w).Encode(alert) // Flush reports the failure.
			}
		}
		if written = current; http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-r.Context().Done():
			return
		case <-changed:
		}
	}
}

// OpenAlerts returns the stream at AlertsPath of the agent that listens at socketPath.
func OpenAlerts(ctx context.Context, socketPath string) (io.ReadCloser, error) {
	return openStream(ctx, socketPath, AlertsPath)
}
