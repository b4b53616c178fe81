package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/wait"
)

const (
	// revisionTimeout bounds how long an index node waits for the control state that the forwarding node has.
	revisionTimeout        = 250 * time.Millisecond
	revisionPollInterval   = 2 * time.Millisecond
	maxForwardedErrorBytes = 4 << 10
)

var (
	// forwardedMethod answers with a forwardedResponse in one line of JSON, and then the body.
	forwardedMethod = rpc.Method[forwardedRequest, struct{}]{Path: "/api/v1/forwarded", MaxRequestBytes: 1 << 20, UsesJSON: true}

	forwardedRequestHeaders  = []string{"Authorization", "Accept", "Accept-Encoding"}
	forwardedResponseHeaders = []string{"Content-Type", "Content-Encoding", "Content-Disposition", "Www-Authenticate"}
)

// forwardedRequest is a request that a node has authenticated. The index node does that again.
type forwardedRequest struct {
	Method, URL string
	Header      http.Header
	Body        []byte
	Source      netip.Addr
	// Revision is the least that the index node must have.
	Revision control.Revision
}

type forwardedResponse struct {
	Status int
	Header http.Header
	// IsLagging is set, in place of the others, by a node that lacks the request's Revision after revisionTimeout.
	IsLagging bool `json:",omitempty"`
}

var errIndexNodeLagging = apierror.Errorf(apierror.Unavailable, "the index node lacks changes that this node has")

type forwardedKey struct{}

// serveOnIndexNode makes an index node run the handler of e, which must be repeatable: after status 503 the next index
// node runs it. If this node reaches none, it runs the handler itself, and marks the answer. It also marks the answer of a node
// that lacks its changes, which it accepts only if no other answers.
func serveOnIndexNode(e endpoint) endpoint {
	handle := e.handle
	e.handle = func(c *call) error {
		service := c.server.Index
		if c.ctx.Value(forwardedKey{}) != nil {
			return handle(c)
		}
		var result error
		revision, hasLaggingNode := c.server.revisions.findRevision(time.Now()), false
		attempt := func(ctx context.Context, node mesh.NodeID) error {
			if node == service.Self() {
				result = handle(c)
			} else {
				result = c.forwardRequest(ctx, node, revision)
			}
			hasLaggingNode = hasLaggingNode || errors.Is(result, errIndexNodeLagging)
			if result != nil && c.response.status == 0 && classifyError(result).Code == apierror.Unavailable {
				return result
			}
			return nil
		}
		err := service.Forward(c.ctx, attempt)
		if errors.Is(err, index.ErrNoIndexNode) && hasLaggingNode {
			revision = 0
			c.markLocalAnswer()
			err = service.Forward(c.ctx, attempt)
		}
		switch {
		case err == nil:
			return result
		case errors.Is(err, index.ErrNoIndexNode) && !service.ReachesIndexNode():
			c.markLocalAnswer()
			return handle(c)
		default:
			return err
		}
	}
	return e
}

// forwardRequest writes the response of node, unless it has status 503.
func (c *call) forwardRequest(ctx context.Context, node mesh.NodeID, revision control.Revision) error {
	request, err := json.Marshal(forwardedRequest{
		Method: c.request.Method, URL: c.request.URL.RequestURI(), Header: copyHeaders(http.Header{}, c.request.Header, forwardedRequestHeaders),
		Body: c.body, Source: c.source, Revision: revision,
	})
	if err != nil {
		return err
	}
	return c.server.Index.GetMesh().SendRequest(ctx, node, http.MethodPost, forwardedMethod.Path, bytes.NewReader(request), func(stream io.Reader) error {
		body, response := bufio.NewReader(stream), forwardedResponse{}
		line, err := body.ReadBytes('\n')
		if err == nil {
			err = json.Unmarshal(line, &response)
		}
		if err != nil {
			return fmt.Errorf("read the response of index node %d: %w", node, err)
		}
		if response.IsLagging {
			return errIndexNodeLagging
		} else if response.Status == http.StatusServiceUnavailable {
			failure := apierror.Errorf(apierror.Unavailable, "index node %d is unavailable", node)
			_ = json.NewDecoder(io.LimitReader(body, maxForwardedErrorBytes)).Decode(failure) // The status alone decides.
			return failure
		}
		// The response starts with the first bytes, so that a node that fails before it sends any is replaced.
		if _, err := body.Peek(1); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		copyHeaders(c.response.Header(), response.Header, forwardedResponseHeaders)
		c.response.WriteHeader(response.Status)
		_, err = io.Copy(streamWriter{c}, body)
		return err
	})
}

func copyHeaders(target, source http.Header, names []string) http.Header {
	for _, name := range names {
		if values := source[name]; values != nil {
			target[name] = values
		}
	}
	return target
}

// acceptForwardedRequests serves routes to the other nodes while this node is an index node.
func (s *Server) acceptForwardedRequests(routes http.Handler) {
	s.Index.GetMesh().Mux().HandleFunc(http.MethodPost+" "+forwardedMethod.Path, func(w http.ResponseWriter, r *http.Request) {
		forwarded, ok := forwardedMethod.ReadRequest(w, r)
		if !ok {
			return
		}
		ctx := context.WithValue(r.Context(), forwardedKey{}, true)
		request, err := http.NewRequestWithContext(ctx, forwarded.Method, forwarded.URL, bytes.NewReader(forwarded.Body))
		if err == nil && !s.Index.IsIndexNode() {
			err = index.ErrNotIndexNode
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		request.Header, request.RemoteAddr = forwarded.Header, netip.AddrPortFrom(forwarded.Source, 0).String()
		// A change shows at once on the node that made it.
		waiting, cancel := context.WithTimeout(ctx, revisionTimeout)
		defer cancel()
		for s.revisions.findRevision(time.Now()) < forwarded.Revision {
			if wait.Sleep(waiting, revisionPollInterval) != nil {
				_ = json.NewEncoder(w).Encode(forwardedResponse{IsLagging: true}) // The caller sees a failed write.
				return
			}
		}
		response := &forwardedWriter{ResponseWriter: w, header: http.Header{}}
		routes.ServeHTTP(response, request)
		response.WriteHeader(http.StatusOK)
	})
}

// forwardedWriter puts the status and the headers of a response into the body of another.
type forwardedWriter struct {
	http.ResponseWriter
	header     http.Header
	hasStarted bool
}

func (w *forwardedWriter) Header() http.Header { return w.header }

func (w *forwardedWriter) WriteHeader(status int) {
	if !w.hasStarted {
		w.hasStarted = true
		response := forwardedResponse{Status: status, Header: copyHeaders(http.Header{}, w.header, forwardedResponseHeaders)}
		_ = json.NewEncoder(w.ResponseWriter).Encode(response) // The next write fails too.
	}
}

func (w *forwardedWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.ResponseWriter.Write(data)
}

// Unwrap gives http.ResponseController access to the connection.
func (w *forwardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// markLocalAnswer says that no current index node is reachable. Clients treat that as a lost quorum: they prefer another node's answer.
func (c *call) markLocalAnswer() { c.response.Header().Set(client.NoQuorumHeader, "true") }
