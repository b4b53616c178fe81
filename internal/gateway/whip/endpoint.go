package whip

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"mime"
	"net/http"
	"strings"

	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/wire"
)

// createSession answers an offer. It parses nothing before the secret is accepted.
func (s *Server) createSession(w http.ResponseWriter, r *http.Request) {
	if contentType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); contentType != sdpContentType {
		http.Error(w, "the Content-Type must be "+sdpContentType, http.StatusUnsupportedMediaType)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxOfferBytes))
	if err != nil {
		http.Error(w, "the offer is incomplete or exceeds 64 KiB", http.StatusRequestEntityTooLarge)
		return
	}
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	camera, err := s.config.Accept(r.Context(), wire.PushSecret(cmp.Or(r.PathValue("secret"), token)))
	if errors.Is(err, push.ErrRefused) {
		w.Header().Set("WWW-Authenticate", "Bearer")
		http.Error(w, push.ErrRefused.Error(), http.StatusUnauthorized)
		return
	} else if err != nil {
		writeUnavailable(w)
		return
	}
	offer, err := sanitizeOffer(body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	connection, err := s.transport.newPeerConnection()
	if err != nil {
		s.config.Logger.Error("cannot create a WebRTC connection", "error", err)
		writeUnavailable(w)
		return
	}
	created, id := newSession(s.ctx, connection, camera, &s.counters), rand.Text()
	answer, err := created.answerOffer(offer)
	switch {
	case err != nil && s.ctx.Err() == nil:
		created.close()
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	case !s.startSession(id, created):
		created.close()
		writeUnavailable(w)
	default:
		w.Header().Set("Content-Type", sdpContentType)
		w.Header().Set("Location", sessionPath+id)
		w.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(w, answer) // A session whose answer is lost times out.
	}
}

func writeUnavailable(w http.ResponseWriter) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, "the gateway cannot take the camera now; try again", http.StatusServiceUnavailable)
}

// startSession returns false if the server has closed.
func (s *Server) startSession(id string, started *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.sessions[id] = started
	s.running.Go(func() {
		started.run()
		started.close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.sessions, id)
	})
	return true
}
