package api

import (
	"context"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/gateway/registry"
	"example.com/fieldcam/internal/preauth"
)

const (
	requestTimeout = 50 * time.Second

	// bearerProtocolPrefix carries the token of a browser's WebSocket, which cannot set headers.
	bearerProtocolPrefix = "fieldcam.bearer."
	ticketParameter      = "ticket"
)

// call is one request while it is being served.
type call struct {
	server    *Server
	ctx       context.Context
	request   *http.Request
	body      []byte
	response  *responseWriter
	query     queryParser
	source    netip.Addr
	principal auth.Principal
	// gateway replaces principal on a route of gatewayRole.
	gateway registry.Gateway
	// hasAuditedChange is set by auditChange, so that the response waits for the audit log.
	hasAuditedChange bool
	// deniedCamera is a camera outside the caller's groups that the request named.
	deniedCamera *fleet.Camera
	// change is set by commitAs. From its first commit on, commitTime is the time of all events of the call.
	change     *change
	commitTime atomic.Int64
}

func (s *Server) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	for _, route := range s.listRoutes() {
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				s.setRevisionHeader(w.Header()) // A change that names it must not replace one that the answer lacks.
			}
			s.serveRoute(route, &responseWriter{ResponseWriter: w, addHeaders: s.addStateHeaders}, r)
		})
		if route.contentType == jsonContentType {
			handler = gzhttp.GzipHandler(handler)
		}
		mux.Handle(route.pattern, handler)
	}
	mux.HandleFunc("/", s.serveConsole)
	return mux
}

func (s *Server) serveRoute(route route, w *responseWriter, r *http.Request) {
	start := time.Now()
	c := &call{server: s, ctx: r.Context(), request: r, response: w, source: s.findClientAddress(r)}
	defer func() { s.metrics.observeRequest(route, c.response.status, time.Since(start)) }()

	err := s.runHandler(route, c)
	if err == nil {
		return
	}
	apiError := s.describeError(err)
	// The query is not logged: it may hold a ticket or an authorization code.
	s.Logger.Debug("request failed", "route", route.pattern, "user", c.principal.Name, "source", c.source, "error", err)
	c.auditFailure(apiError)
	if c.response.status != 0 {
		// Breaking the connection keeps a client from taking a partial download for a whole one.
		if socket := c.findSocket(); socket != nil && !r.ProtoAtLeast(1, 1) {
			_ = socket.SetLinger(0) // Without chunks, an orderly close would end the body.
			socket.Close()
		}
		panic(http.ErrAbortHandler)
	}
	writeError(c.response, apiError)
}

func (s *Server) runHandler(route route, c *call) (err error) {
	if c.query, err = parseQuery(c.request.URL.RawQuery); err != nil {
		return err
	}
	if route.role == gatewayRole {
		if err := c.authenticateGateway(); err != nil {
			return err
		}
	} else if route.role != anonymous {
		if c.principal, err = s.authenticateCall(c); err != nil {
			return s.qualifyLinkRefusal(err)
		}
		preauth.FindRequestConn(c.request).LiftLimits()
		if err := c.requireRole(route.role); err != nil {
			return err
		}
	}
	if !route.isRedirect {
		if err := c.query.checkNames(route.parameters); err != nil {
			return err
		}
	}

	var release context.CancelFunc
	if route.isStream {
		if c.ctx, release, err = s.streams.addStream(c); err != nil {
			return err
		}
		c.response.Header().Set("X-Accel-Buffering", "no") // By default nginx holds a response back until its buffer is full.
	} else {
		c.ctx, release = context.WithTimeout(c.ctx, requestTimeout)
	}
	defer release()
	c.request = c.request.WithContext(c.ctx)
	releaseBody, err := c.readBody(route.bodyLimit())
	defer releaseBody()
	if err != nil {
		return err
	}
	if route.role != anonymous && route.role != gatewayRole {
		// Access may have been withdrawn while the body arrived.
		if c.principal, err = s.refreshPrincipal(c.principal); err != nil {
			return err
		}
	}
	if route.contentType != "" {
		c.response.Header().Set("Content-Type", route.contentType)
	}
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	return route.handle(c)
}

func (s *Server) authenticateCall(c *call) (auth.Principal, error) {
	if ticket := c.query.values.Get(ticketParameter); ticket != "" && c.request.Method == http.MethodGet {
		c.query.values.Del(ticketParameter)
		return s.auth.AuthenticateDownload(c.ctx, ticket, c.request.URL.Path+"?"+c.query.values.Encode())
	}
	if scheme, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return s.auth.Authenticate(c.ctx, strings.TrimSpace(token))
	}
	for protocol := range strings.SplitSeq(c.request.Header.Get("Sec-WebSocket-Protocol"), ",") {
		if token, isBearer := strings.CutPrefix(strings.TrimSpace(protocol), bearerProtocolPrefix); isBearer {
			return s.auth.Authenticate(c.ctx, token)
		}
	}
	return auth.Principal{}, apierror.Errorf(apierror.Unauthenticated, `the request has no "Authorization: Bearer" header`)
}

// readAcceptParameter returns a parameter of the Accept header, or "". A browser sends that header to another node with no preflight.
func (c *call) readAcceptParameter(name string) string {
	_, parameters, _ := mime.ParseMediaType(c.request.Header.Get("Accept")) // A list of types has no parameters.
	return parameters[name]
}

// findSocket returns the request's TCP connection, or nil if the listener is of another kind.
func (c *call) findSocket() *net.TCPConn {
	socket, _ := eventloop.FindConn(preauth.FindRequestConn(c.request)).Conn.(*net.TCPConn)
	return socket
}

func (c *call) requireRole(role auth.Role) error {
	if !c.principal.Role.Includes(role) {
		return apierror.Errorf(apierror.Forbidden, "this operation requires the %s role, and %s is a %s",
			role, c.principal.Name, c.principal.Role)
	}
	return nil
}

// requireAllGroups guards operations that affect every camera group.
func (c *call) requireAllGroups() error {
	if !c.principal.CoversGroup(auth.AllGroups) {
		return apierror.Errorf(apierror.Forbidden, "this operation requires access to all camera groups, and %s has %q",
			c.principal.Name, c.principal.Groups)
	}
	return nil
}
