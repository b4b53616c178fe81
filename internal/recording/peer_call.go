package recording

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/wait"
)

const (
	// pathPrefix carries the version of the protocol between nodes.
	pathPrefix       = "/recording/v2/"
	maxRequestBytes  = 4 << 10
	maxResponseBytes = 256 << 20
	// reachabilityCheckInterval is how often a request in progress consults the failure detector.
	reachabilityCheckInterval = 50 * time.Millisecond
)

var errUnreachable = errors.New("node is unreachable")

// endpoint is a CBOR request and response that every node serves.
type endpoint[Request, Response any] struct {
	mesh    *mesh.Mesh
	name    string
	timeout time.Duration
	handle  func(context.Context, Request) (Response, error)
}

func registerEndpoint[Request, Response any](
	m *mesh.Mesh, name string, timeout time.Duration, handle func(context.Context, Request) (Response, error),
) endpoint[Request, Response] {
	m.Mux().HandleFunc("POST "+pathPrefix+name, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if !decodeRequest(w, r, &request) {
			return
		}
		response, err := handle(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = cbor.NewEncoder(w).Encode(response) // the caller detects a truncated response
	})
	return endpoint[Request, Response]{m, name, timeout, handle}
}

func decodeRequest(w http.ResponseWriter, r *http.Request, request any) bool {
	err := decodeBody(r.Body, maxRequestBytes, request)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return err == nil
}

// decodeBody reads body to its end, which lets the connection be reused.
func decodeBody(body io.Reader, limitBytes int64, value any) error {
	data, err := io.ReadAll(io.LimitReader(body, limitBytes))
	if err != nil {
		return err
	}
	return cbor.Unmarshal(data, value)
}

func encodeRequest(request any) io.Reader {
	data, _ := cbor.Marshal(request) // requests are structs of numbers
	return bytes.NewReader(data)
}

func (e endpoint[Request, Response]) callNode(ctx context.Context, node mesh.NodeID, request Request) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	if node == e.mesh.Self().Node {
		return e.handle(ctx, request)
	}
	err = postToNode(ctx, e.mesh, e.mesh.SendRequest, node, e.name, encodeRequest(request), func(body io.Reader) error {
		return decodeBody(body, maxResponseBytes, &response)
	})
	return response, err
}

// callNodes calls nodes concurrently and returns the responses of those that answered.
func (e endpoint[Request, Response]) callNodes(ctx context.Context, nodes []mesh.NodeID, request Request) map[mesh.NodeID]Response {
	responses := make(map[mesh.NodeID]Response, len(nodes))
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			if response, err := e.callNode(ctx, node, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[node] = response
			}
		})
	}
	group.Wait()
	return responses
}

// sendFunc is Mesh.SendRequest or Mesh.SendStream.
type sendFunc func(ctx context.Context, node mesh.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error

// postToNode sends body and passes the response to readBody. The request ends as soon as the failure
// detector suspects node, so a paused node does not hold a caller for a whole timeout. See also includeSuspects.
func postToNode(
	ctx context.Context, m *mesh.Mesh, send sendFunc, node mesh.NodeID, name string, body io.Reader, readBody func(io.Reader) error,
) error {
	if !mayAnswer(ctx, m, node) {
		return fmt.Errorf("request %s from node %d: %w", name, node, errUnreachable)
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() {
		for mayAnswer(ctx, m, node) {
			if wait.Sleep(ctx, reachabilityCheckInterval) != nil {
				return
			}
		}
		cancel(errUnreachable)
	})
	return send(ctx, node, http.MethodPost, pathPrefix+name, body, readBody)
}
