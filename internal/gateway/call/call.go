// Package call serves the page that a caller opens from a dispatcher's link, and relays that page's requests to the cluster.
// The page sends its video to package whip.
//
// It imports client and web, and starts no goroutine.
package call

import (
	"context"
	"encoding/json"
	"io/fs"
	"net"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"example.com/fieldcam/client"
	"example.com/fieldcam/web"
)

const (
	// Path is the page. The link's token is its fragment.
	Path = "/call/"

	maxRequestBytes = 1 << 10
	// maxRelayedRequests bounds the work that strangers can cause in the cluster. Others wait in order, until relayTimeout.
	maxRelayedRequests = 16
	// relayTimeout is below the page's own timeout.
	relayTimeout = 3500 * time.Millisecond

	contentPolicy = "default-src 'self'; img-src data:; object-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

// Config configures NewHandler.
type Config struct {
	// Agency is who sees and records the video, as the page tells the caller.
	Agency string
	Relay  func(context.Context, client.PhoneRequest) (client.PhoneResponse, error)
}

type handler struct {
	Config
	slots chan struct{}
}

// NewHandler returns the handler of Path and below.
func NewHandler(config Config) http.Handler {
	h, routes := &handler{config, make(chan struct{}, maxRelayedRequests)}, http.NewServeMux()
	files, _ := fs.Sub(web.Files, path.Base(Path)) // It fails only for an invalid name.
	routes.Handle("GET "+Path, gzhttp.GzipHandler(http.StripPrefix(Path, http.FileServerFS(files))))
	routes.HandleFunc("POST "+Path+"link", h.relayRequest)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		routes.ServeHTTP(w, r)
	})
}

func (h *handler) relayRequest(w http.ResponseWriter, r *http.Request) {
	var request client.PhoneRequest
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&request); err != nil ||
		!slices.Contains([]client.PhoneAction{client.PhoneRead, client.PhoneClaim, client.PhoneEnd}, request.Action) {
		http.Error(w, `the body must be a JSON object of at most 1 KiB whose action is "read", "claim" or "end"`, http.StatusBadRequest)
		return
	}
	request.Address, _, _ = net.SplitHostPort(r.RemoteAddr)
	ctx, cancel := context.WithTimeout(r.Context(), relayTimeout)
	defer cancel()
	response, err := h.callCluster(ctx, request)
	if err != nil { // The error may name a node.
		http.Error(w, "the cluster does not answer; try again", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(struct { // The page repeats a request whose answer is lost.
		client.PhoneResponse
		Agency string `json:"agency"`
	}{response, h.Agency})
}

func (h *handler) callCluster(ctx context.Context, request client.PhoneRequest) (client.PhoneResponse, error) {
	select {
	case h.slots <- struct{}{}:
		defer func() { <-h.slots }()
		return h.Relay(ctx, request)
	case <-ctx.Done():
		return client.PhoneResponse{}, ctx.Err()
	}
}
