// Package whip receives video over WHIP (RFC 9725): an offer in an HTTP request, then WebRTC on one UDP and one TCP port.
//
// It imports agent/source, gateway/push, media, webrtcport and wire. A Server is safe for concurrent use. Each session has a goroutine that
// runs its source, two for each track and one for its path, and Close waits for them.
package whip

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/webrtcport"
)

const (
	// Path is the endpoint. The secret is the next segment, or a bearer token.
	Path        = "/whip"
	sessionPath = Path + "/sessions/"

	sdpContentType = webrtcport.ContentType
	maxOfferBytes  = 64 << 10
)

// Config configures a Server.
type Config struct {
	// Listen is the host and the number of both the UDP and the TCP port.
	Listen string
	// PublicAddresses are the IP addresses at which senders reach Listen, if they are not the host's own.
	PublicAddresses []string
	Accept          push.AcceptFunc
	// RunPush calls accepted.Run.
	RunPush func(ctx context.Context, accepted push.Session, client net.Addr, input *source.Input)
	// OnRefusal is called for each offer that starts no session.
	OnRefusal func(client net.Addr, err error)
}

// Server is the WHIP endpoint. Mount it at Path and below.
type Server struct {
	config   Config
	port     *webrtcport.Port
	routes   *http.ServeMux
	counters counters
	ctx      context.Context
	cancel   context.CancelFunc

	mutex sync.Mutex
	// sessions is indexed by the random ID in each one's URL.
	sessions map[string]*session
	running  sync.WaitGroup
}

type counters struct {
	lostPackets, requestedPackets, keyframeRequests, refusedPositions atomic.Uint64
}

// Statistics has the number of sessions, and totals since the start.
type Statistics struct {
	SessionCount int
	// RequestedPackets counts each request for a retransmission, and LostPackets the packets that never arrived.
	RequestedPackets, LostPackets      uint64
	KeyframeRequests, RefusedPositions uint64
}

// New opens the WebRTC ports.
func New(config Config) (*Server, error) {
	port, err := webrtcport.Open(config.Listen, config.PublicAddresses)
	if err != nil {
		return nil, err
	}
	s := &Server{config: config, port: port, routes: http.NewServeMux(), sessions: map[string]*session{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for _, path := range []string{Path, Path + "/{$}", Path + "/{secret}"} {
		s.routes.HandleFunc("POST "+path, s.createSession)
		s.routes.HandleFunc("GET "+path, writeNoContent)
	}
	s.routes.HandleFunc("GET "+sessionPath+"{id}", s.requireSession(func(w http.ResponseWriter, r *http.Request, _ *session) { writeNoContent(w, r) }))
	s.routes.HandleFunc("PATCH "+sessionPath+"{id}", s.requireSession(patchSession))
	s.routes.HandleFunc("DELETE "+sessionPath+"{id}", s.requireSession(deleteSession))
	return s, nil
}

// Close ends all sessions and closes the ports.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.running.Wait()
	return s.port.Close()
}

// GetStatistics returns the current values.
func (s *Server) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.counters
	return Statistics{len(s.sessions), c.requestedPackets.Load(), c.lostPackets.Load(), c.keyframeRequests.Load(), c.refusedPositions.Load()}
}

// ServeHTTP allows every origin, since a request carries its own secret and no cookie.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Expose-Headers", "Location")
	if r.Method != http.MethodOptions {
		s.routes.ServeHTTP(w, r)
		return
	}
	header.Set("Access-Control-Allow-Methods", "POST, PATCH, DELETE")
	header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
	header.Set("Accept-Post", sdpContentType)
}

func writeNoContent(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }

func (s *Server) requireSession(handle func(http.ResponseWriter, *http.Request, *session)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s.mutex.Lock()
		found := s.sessions[r.PathValue("id")]
		s.mutex.Unlock()
		if found == nil {
			http.Error(w, "this gateway has no such session", http.StatusNotFound)
			return
		}
		handle(w, r, found)
	}
}

func deleteSession(_ http.ResponseWriter, _ *http.Request, ending *session) { ending.cancel(io.EOF) }

func patchSession(w http.ResponseWriter, r *http.Request, _ *session) {
	if err := webrtcport.CheckPatch(r.Header); err != nil {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	writeNoContent(w, r)
}
