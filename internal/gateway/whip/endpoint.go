package whip

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/webrtcport"
	"example.com/fieldcam/internal/wire"
)

var errClosing = errors.New("the gateway is stopping")

func (s *Server) createSession(w http.ResponseWriter, r *http.Request) {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // It is only logged.
	client, id := net.TCPAddrFromAddrPort(remote), rand.Text()
	answer, status, err := s.acceptOffer(w, r, client, id)
	if err == nil {
		w.Header().Set("Content-Type", sdpContentType)
		w.Header().Set("Location", sessionPath+id)
		w.WriteHeader(status)
		_, _ = io.WriteString(w, answer) // A session whose answer is lost times out.
		return
	}
	s.config.OnRefusal(client, err)
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
		err = errors.New("the gateway cannot take the camera now; try again") // The cause may name a node.
	}
	http.Error(w, err.Error(), status)
}

// acceptOffer starts the session with the given id. It parses no offer before its secret is accepted.
func (s *Server) acceptOffer(w http.ResponseWriter, r *http.Request, client net.Addr, id string) (answer string, status int, _ error) {
	if contentType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); contentType != sdpContentType {
		return "", http.StatusUnsupportedMediaType, fmt.Errorf("the Content-Type is %.40q, expected %s", contentType, sdpContentType)
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxOfferBytes))
	if err != nil {
		return "", http.StatusRequestEntityTooLarge, fmt.Errorf("the offer is incomplete, or exceeds %d bytes", maxOfferBytes)
	}
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	camera, err := s.config.Accept(r.Context(), wire.PushSecret(cmp.Or(r.PathValue("secret"), token)))
	if errors.Is(err, push.ErrRefused) {
		return "", http.StatusUnauthorized, err
	} else if err != nil {
		return "", http.StatusServiceUnavailable, err
	}
	parsed, err := parseOffer(body)
	if err != nil {
		return "", http.StatusUnprocessableEntity, err
	}
	connection, err := newPeerConnection(s.port.Settings, parsed)
	if err != nil {
		return "", http.StatusServiceUnavailable, fmt.Errorf("create a WebRTC connection: %w", err)
	}
	created := newSession(s.ctx, connection, camera, parsed, &s.counters)
	if answer, err = webrtcport.AnswerOffer(created.ctx, connection, parsed.text); err == nil && s.startSession(id, created, client) {
		return answer, http.StatusCreated, nil
	}
	if created.close(); s.ctx.Err() != nil {
		return "", http.StatusServiceUnavailable, errClosing
	}
	return "", http.StatusUnprocessableEntity, err
}

// startSession returns false if the server has closed.
func (s *Server) startSession(id string, started *session, client net.Addr) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.sessions[id] = started
	s.running.Go(func() {
		// This context outlasts the session, so that the source passes on the session's last frames.
		s.config.RunPush(s.ctx, started.camera, client, started.start())
		started.close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.sessions, id)
	})
	return true
}
