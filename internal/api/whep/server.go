// Package whep serves live feeds to WebRTC players, by the WebRTC-HTTP Egress Protocol. It forwards the camera's own
// video and audio, and transcodes nothing.
//
// It imports apierror, fanout, media, rtpfeed and webrtcport; the caller serves HTTP and authenticates. A Server is safe for concurrent
// use. Each session has a goroutine that sends, and one for each track's feedback, and Close waits for them.
package whep

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/api/rtpfeed"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/webrtcport"
)

// SessionBytes is the most memory of one session, nearly all of it the packets that are kept for retransmission.
const SessionBytes = 2 << 20

// Config configures a Server.
type Config struct {
	// Port is closed with the server.
	Port            *webrtcport.Port
	Hub             *fanout.Hub
	MaxSessionCount int64
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Request is a player's offer for a camera that it may watch.
type Request struct {
	Offer  []byte
	Camera media.CameraID
	// Track is the main or the low-rate video.
	Track  media.Track
	Access live.Access
	// Owner names the only caller who may end the session.
	Owner string
	// Lifetime ends the session when it ends.
	Lifetime context.Context
	// OnEnd is called once: after the session, or when StartSession fails.
	OnEnd func()
}

// Answer describes a session that has started.
type Answer struct {
	SessionID, SDP string
	// Warning says why the camera's audio is left out, or is empty.
	Warning string
}

// Server holds the sessions of one node.
type Server struct {
	config   Config
	slots    *semaphore.Weighted
	open     prometheus.Gauge
	refusals prometheus.Counter
	// sessions maps an ID to its *session.
	sessions sync.Map
}

// New returns a Server.
func New(config Config) *Server {
	factory := promauto.With(config.Registerer)
	return &Server{
		config: config, slots: semaphore.NewWeighted(config.MaxSessionCount),
		open:     factory.NewGauge(prometheus.GaugeOpts{Name: "fieldcam_whep_sessions", Help: "Open WHEP sessions."}),
		refusals: factory.NewCounter(prometheus.CounterOpts{Name: "fieldcam_whep_refusals_total", Help: "WHEP offers refused because the node was full."}),
	}
}

// Close waits for all sessions, whose Request.Lifetime must end, and closes the port.
func (s *Server) Close() error {
	_ = s.slots.Acquire(context.Background(), s.config.MaxSessionCount) // That context never ends.
	return s.config.Port.Close()
}

// StartSession answers an offer. ctx limits only this call.
func (s *Server) StartSession(ctx context.Context, request Request) (Answer, error) {
	if !s.slots.TryAcquire(1) {
		s.refusals.Inc()
		request.OnEnd()
		return Answer{}, apierror.Errorf(apierror.Unavailable, "this node serves its limit of %d WHEP sessions; use another node", s.config.MaxSessionCount)
	}
	id, started := rand.Text(), newSession(request, rtpfeed.Feed{Hub: s.config.Hub, Access: request.Access, Camera: request.Camera, Track: request.Track})
	release := func() {
		started.close()
		request.OnEnd()
		s.slots.Release(1)
	}
	answer, err := started.answerOffer(ctx, s.config.Port.Settings, request.Offer)
	if err != nil {
		release()
		return Answer{}, err
	}
	s.sessions.Store(id, started)
	s.open.Inc()
	go func() {
		s.config.Logger.Info("WHEP session ended", "camera", request.Camera, "viewer", request.Owner, "cause", started.sendFrames())
		s.sessions.Delete(id)
		s.open.Dec()
		release()
	}()
	answer.SessionID = id
	return answer, nil
}

// EndSession reports whether owner has a session with that id.
func (s *Server) EndSession(id, owner string) bool {
	value, _ := s.sessions.Load(id)
	found, _ := value.(*session)
	if found == nil || found.owner != owner {
		return false
	}
	found.cancel(nil)
	return true
}
