// Package live serves live frames to viewers over WebSocket. It owns the connections, their flow
// control, and the mapping of capture times onto each viewer's clock.
//
// It imports control, eventloop, fanout, mesh and live/protocol; the caller authenticates. The event loop reads and writes each
// connection, while the HTTP server's goroutine waits for its end.
package live

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
)

const (
	// ConnectionBytes is the memory of one connection: its buffers, TLS state and goroutine stacks.
	ConnectionBytes       = 76<<10 + maxBacklogBytes
	defaultMaxConnections = 4096
)

// Config configures a Handler.
type Config struct {
	Hub  *fanout.Hub
	Loop *eventloop.Loop
	Mesh Mesh
	// ListNodes returns the node table.
	ListNodes func() []control.NodeInfo
	// AttachSocket hands a hijacked connection to Loop, as the function of that name does for TCP.
	AttachSocket func(*eventloop.Loop, net.Conn) (Socket, error)
	// Addresses returns the base URLs at which viewers reach the cluster's nodes.
	Addresses func() []string
	// LacksQuorum reports whether other nodes may serve cameras without this node knowing it.
	LacksQuorum func() bool
	// MaxConnections limits the open connections. Zero means 4,096.
	MaxConnections int
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Access is what one authenticated viewer may do. Only Synchronize may block.
type Access struct {
	// Authorize is called for each new subscription, and every second while it lasts. An error ends
	// the subscription, and its text goes to the viewer.
	Authorize func(media.CameraID) error
	// Synchronize, unless it is nil, waits a limited time until Authorize reflects all earlier changes. A new subscription is refused only after it.
	Synchronize func()
	// OnView is called for each accepted subscription.
	OnView func(media.CameraID)
	// OnViewEnd is called once for each OnView, when that subscription ends.
	OnViewEnd func(media.CameraID)
	// NewFrameFilter, unless it is nil, returns the filter of a subscription that resumes after the given sequences. The viewer
	// gets only the items for which that returns true. It may remove their payloads, and extends their gaps over the others.
	NewFrameFilter func(after media.SeriesSequences) func(*fanout.Item) bool
	// MaxSubscriptions, unless it is zero, replaces protocol.MaxSubscriptions.
	MaxSubscriptions int
}

// Handler serves the live protocol.
type Handler struct {
	config             Config
	connectionCount    atomic.Int64
	refusals           prometheus.Counter
	redirects          prometheus.Counter
	invalidRequests    prometheus.Counter
	moves              prometheus.Counter
	standbyConnections prometheus.Gauge
	standbyCandidates  atomic.Pointer[standbyCandidates]
	primaries          primaryWatcher
	feedCount          atomic.Int64
	takenBytes         atomic.Int64

	// mutex guards sessions, and is never held together with another.
	mutex    sync.Mutex
	sessions map[*session]struct{}
}

// NewHandler returns a Handler.
func NewHandler(config Config) *Handler {
	config.MaxConnections = cmp.Or(config.MaxConnections, defaultMaxConnections)
	factory := promauto.With(config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	h := &Handler{
		config:          config,
		refusals:        newCounter("fieldcam_live_refusals_total", "Connections refused because the node was isolated, degraded or full."),
		redirects:       newCounter("fieldcam_live_redirects_total", "Notices that advised a viewer to use another node."),
		invalidRequests: newCounter("fieldcam_live_invalid_requests_total", "Connections closed for an invalid request."),
		moves:           newCounter("fieldcam_live_moves_total", "Viewers asked to move to a less loaded node."),
		standbyConnections: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fieldcam_live_standby_connections", Help: "Open viewer connections that are idle until another node fails.",
		}),
		sessions: map[*session]struct{}{},
	}
	h.primaries.handler = h
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fieldcam_live_connections", Help: "Open viewer connections."},
		func() float64 { return float64(h.connectionCount.Load()) })
	return h
}

// Serve upgrades a request whose credentials and Origin the caller has checked. It returns when the
// connection or the request's context ends.
func (h *Handler) Serve(w http.ResponseWriter, r *http.Request, access Access) {
	connectionCount := h.connectionCount.Add(1)
	defer h.connectionCount.Add(-1)
	if connectionCount > int64(h.config.MaxConnections) {
		h.refuseConnection(w, fmt.Sprintf("this node has reached its limit of %d viewers", h.config.MaxConnections))
		return
	}
	if err := h.config.Hub.CheckHealth(); err != nil {
		h.refuseConnection(w, err.Error())
		return
	}
	hijacker := &attachingHijacker{ResponseWriter: w, config: &h.config}
	conn, err := websocket.Accept(hijacker, r, &websocket.AcceptOptions{Subprotocols: protocol.SupportedNames(), InsecureSkipVerify: true})
	if err != nil {
		h.invalidRequests.Inc()
		return
	}
	s := newSession(h, conn, hijacker, access)
	defer h.addSession(s)()
	err = s.run(r.Context())
	h.config.Logger.Debug("live connection ended", "remote", r.RemoteAddr, "error", err)
}

func (h *Handler) refuseConnection(w http.ResponseWriter, message string) {
	h.refusals.Inc()
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": "unavailable", "message": message}) // The viewer may have left.
}
