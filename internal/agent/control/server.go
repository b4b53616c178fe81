package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
)

const (
	// A bitrate target is sent at once if it differs from the last one by this share, and otherwise
	// with the next command, which comes at least once in commandInterval.
	urgentBitrateChange = 0.1
	commandInterval     = time.Second
	requestTimeout      = 5 * time.Second
	maxHeaderBytes      = 8 << 10
	maxEventBytes       = 4096
	// pressIDHeader carries the media.PressID of an event that is posted to the sockets of several cameras.
	pressIDHeader = "Fieldcam-Press-Id"
)

// Server holds what the agent last published.
type Server struct {
	recordMarker func(context.Context, media.Marker) error
	now          func() media.Instant

	mutex       sync.Mutex
	status      Status
	bitrateKbps int
	// keyframeCount is the number of keyframe requests so far.
	keyframeCount int
	// changed is closed, and replaced, when the encoder must be told. signaledKbps is the rate then.
	changed      chan struct{}
	signaledKbps int
	// alertsChanged is closed, and replaced, when status.Alerts changes.
	alertsChanged chan struct{}
	listeners     map[speech.Queue]struct{}
}

// NewServer returns a Server with an empty status. now reads the clock of speech.Packet.
func NewServer(bitrateKbps int, now func() media.Instant, recordMarker func(context.Context, media.Marker) error) *Server {
	return &Server{
		recordMarker: recordMarker, now: now, bitrateKbps: bitrateKbps, signaledKbps: bitrateKbps,
		changed: make(chan struct{}), alertsChanged: make(chan struct{}), listeners: map[speech.Queue]struct{}{},
	}
}

// PublishStatus replaces the status.
func (s *Server) PublishStatus(status Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Equal(status.Alerts, s.status.Alerts) {
		close(s.alertsChanged)
		s.alertsChanged = make(chan struct{})
	}
	s.status = status
}

// PublishCommand passes command to the encoders. A slow one gets only the latest bitrate.
func (s *Server) PublishCommand(command EncoderCommand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.bitrateKbps = command.BitrateKbps; command.Keyframe {
		s.keyframeCount++
	}
	if command.Keyframe || math.Abs(float64(s.bitrateKbps-s.signaledKbps)) > urgentBitrateChange*float64(s.signaledKbps) {
		close(s.changed)
		s.changed, s.signaledKbps = make(chan struct{}), s.bitrateKbps
	}
}

// removeStaleSocket removes the socket at path if no process listens on it.
func removeStaleSocket(path string) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		connection, err := net.DialTimeout("unix", path, requestTimeout)
		if err == nil {
			connection.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			os.Remove(path)
		}
	}
}

// Listen opens the Unix socket at path. It replaces a socket that an earlier process left behind.
func Listen(path string) (net.Listener, error) {
	removeStaleSocket(path)
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, fmt.Errorf("open the control socket: %w", err)
	}
	return listener, nil
}

// Serve answers requests until ctx ends, and closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+StatusPath, s.serveStatus)
	mux.HandleFunc("GET "+EncoderPath, s.serveCommands)
	mux.HandleFunc("POST "+EventsPath, s.serveEvent)
	mux.HandleFunc("GET "+AlertsPath, s.serveAlerts)
	mux.HandleFunc("GET "+SpeechPath, s.serveSpeech)
	server := &http.Server{
		Handler:        mux,
		ReadTimeout:    requestTimeout, // It also ends idle connections, and does not limit a response.
		MaxHeaderBytes: maxHeaderBytes,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Server) serveStatus(w http.ResponseWriter, _ *http.Request) {
	s.mutex.Lock()
	status := s.status
	s.mutex.Unlock()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(status) // fails only if the client has left
}

// serveEvent takes an empty body as an alert, so that the simplest button works.
func (s *Server) serveEvent(w http.ResponseWriter, r *http.Request) {
	marker := media.Marker{Kind: media.MarkerAlert}
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxEventBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&marker)
	if err == nil || errors.Is(err, io.EOF) {
		err = marker.Validate()
	}
	if err == nil {
		marker.PressID, err = media.ParsePressID(cmp.Or(r.Header.Get(pressIDHeader), media.NewPressID().String()))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if err := s.recordMarker(r.Context(), marker); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		w.WriteHeader(http.StatusAccepted)
	}
}

func (s *Server) serveCommands(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/jsonl")
	for sentKeyframeCount := math.MaxInt; ; {
		s.mutex.Lock()
		command, changed := EncoderCommand{s.bitrateKbps, s.keyframeCount > sentKeyframeCount}, s.changed
		sentKeyframeCount = s.keyframeCount
		s.mutex.Unlock()
		if json.NewEncoder(w).Encode(command) != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-r.Context().Done():
			return
		case <-changed:
		case <-time.After(commandInterval):
		}
	}
}
