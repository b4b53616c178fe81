package peercall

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
	// PathPrefix carries the version of the protocol between nodes.
	PathPrefix      = "/recording/v3/"
	maxMessageBytes = 256 << 20
	// reachabilityCheckInterval is how often a request in progress consults the failure detector.
	reachabilityCheckInterval = 50 * time.Millisecond
)

// ErrUnreachable is wrapped when the failure detector prevents or ends a request.
var ErrUnreachable = errors.New("node is unreachable")

// Endpoint is a CBOR request and response that every node serves.
type Endpoint[Request, Response any] struct {
	mesh    *mesh.Mesh
	method  rpc.Method[Request, Response]
	timeout time.Duration
	Handle  func(context.Context, Request) (Response, error)
}

// RegisterEndpoint makes this node answer the requests to name with handle.
func RegisterEndpoint[Request, Response any](
	c *Caller, name string, timeout time.Duration, handle func(context.Context, Request) (Response, error),
) Endpoint[Request, Response] {
	method := rpc.Method[Request, Response]{Path: PathPrefix + name, MaxRequestBytes: maxMessageBytes, MaxResponseBytes: maxMessageBytes}
	method.Handle(c.mesh.Mux(), handle)
	return Endpoint[Request, Response]{c.mesh, method, timeout, handle}
}

// EncodeRequest returns the body of a request for PostToNode.
func EncodeRequest(request any) io.Reader {
	data, _ := cbor.Marshal(request) // requests are structs of numbers
	return bytes.NewReader(data)
}

// CallNode sends request to node, which may be this one.
func (e Endpoint[Request, Response]) CallNode(ctx context.Context, node mesh.NodeID, request Request) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	if node == e.mesh.Self().Node {
		return e.Handle(ctx, request)
	}
	return e.method.Send(ctx, func(ctx context.Context, _, path string, body io.Reader, readBody func(io.Reader) error) error {
		return PostToNode(ctx, e.mesh, e.mesh.SendRequest, node, path, body, readBody)
	}, request)
}

// CallNodes calls nodes concurrently and returns the responses of those that answered.
func (e Endpoint[Request, Response]) CallNodes(ctx context.Context, nodes []mesh.NodeID, request Request) map[mesh.NodeID]Response {
	return e.CallEachNode(ctx, nodes, func(mesh.NodeID) Request { return request })
}

// CallEachNode is CallNodes with a request for each node. It calls getRequest concurrently.
func (e Endpoint[Request, Response]) CallEachNode(ctx context.Context, nodes []mesh.NodeID, getRequest func(mesh.NodeID) Request) map[mesh.NodeID]Response {
	responses := make(map[mesh.NodeID]Response, len(nodes))
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			if response, err := e.CallNode(ctx, node, getRequest(node)); err == nil {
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

// PostToNode sends body and passes the response to readBody. The request ends as soon as the failure
// detector suspects node, so a paused node does not hold a caller for a whole timeout. See also IncludeSuspects.
func PostToNode(
	ctx context.Context, m *mesh.Mesh, send sendFunc, node mesh.NodeID, path string, body io.Reader, readBody func(io.Reader) error,
) error {
	if !mayAnswer(ctx, m, node) {
		return fmt.Errorf("request %s from node %d: %w", path, node, ErrUnreachable)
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
		cancel(ErrUnreachable)
	})
	return send(ctx, node, http.MethodPost, path, body, readBody)
}
