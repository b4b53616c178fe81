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
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/wait"
)

const (
	// pathPrefix carries the version of the protocol between nodes.
	pathPrefix          = "/recording/v3/"
	maxReadRequestBytes = 4 << 10
	maxMessageBytes     = 256 << 20
	// reachabilityCheckInterval is how often a request in progress consults the failure detector.
	reachabilityCheckInterval = 50 * time.Millisecond
)

var errUnreachable = errors.New("node is unreachable")

// endpoint is a CBOR request and response that every node serves.
type endpoint[Request, Response any] struct {
	mesh    *mesh.Mesh
	method  rpc.Method[Request, Response]
	timeout time.Duration
	handle  func(context.Context, Request) (Response, error)
}

func registerEndpoint[Request, Response any](
	s *Service, name string, timeout time.Duration, handle func(context.Context, Request) (Response, error),
) endpoint[Request, Response] {
	method := rpc.Method[Request, Response]{Path: pathPrefix + name, MaxRequestBytes: maxMessageBytes, MaxResponseBytes: maxMessageBytes}
	method.Handle(s.config.Mesh.Mux(), handle)
	return endpoint[Request, Response]{s.config.Mesh, method, timeout, handle}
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
	return e.method.Send(ctx, func(ctx context.Context, _, path string, body io.Reader, readBody func(io.Reader) error) error {
		return postToNode(ctx, e.mesh, e.mesh.SendRequest, node, path, body, readBody)
	}, request)
}

// callNodes calls nodes concurrently and returns the responses of those that answered.
func (e endpoint[Request, Response]) callNodes(ctx context.Context, nodes []mesh.NodeID, request Request) map[mesh.NodeID]Response {
	return e.callEachNode(ctx, nodes, func(mesh.NodeID) Request { return request })
}

// callEachNode is callNodes with a request for each node. It calls getRequest concurrently.
func (e endpoint[Request, Response]) callEachNode(ctx context.Context, nodes []mesh.NodeID, getRequest func(mesh.NodeID) Request) map[mesh.NodeID]Response {
	responses := make(map[mesh.NodeID]Response, len(nodes))
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			if response, err := e.callNode(ctx, node, getRequest(node)); err == nil {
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
	ctx context.Context, m *mesh.Mesh, send sendFunc, node mesh.NodeID, path string, body io.Reader, readBody func(io.Reader) error,
) error {
	if !mayAnswer(ctx, m, node) {
		return fmt.Errorf("request %s from node %d: %w", path, node, errUnreachable)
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
	return send(ctx, node, http.MethodPost, path, body, readBody)
}
