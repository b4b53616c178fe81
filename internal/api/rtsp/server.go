// Package rtsp serves live feeds over RTSP and RTSPS, for other video walls and recorders.
//
// It imports fanout, live and rtpfeed; the caller authenticates. Each connection has one feed, with a
// fan-out cursor and a goroutine of its own, so a slow reader skips as a slow viewer does.
package rtsp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"
	"golang.org/x/sync/semaphore"

	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/api/rtpfeed"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/preauth"
)

// ConnectionBytes is the most memory of one connection, nearly all of it gortsplib's write queue.
const ConnectionBytes = 512 << 10

const defaultAuthenticationTimeout = 30 * time.Second

var pathPattern = regexp.MustCompile(`^/cameras/(\d{1,9})(/low)?/?$`)

// Config configures Serve.
type Config struct {
	Listener     net.Listener
	MaxFeedCount int64
	// AuthenticationTimeout is zero for defaultAuthenticationTimeout.
	AuthenticationTimeout time.Duration
	// TLS is nil for plain RTSP.
	TLS *tls.Config
	Hub *fanout.Hub
	// Authenticate returns what the holder of an API token may do.
	Authenticate func(ctx context.Context, token string, source net.Addr) (live.Access, error)
	Logger       *slog.Logger
}

// server implements gortsplib's handlers. The requests of one connection come one at a time.
type server struct {
	Config
	ctx       context.Context
	library   *gortsplib.Server
	feeds     sync.WaitGroup
	feedSlots *semaphore.Weighted
}

// Serve serves until ctx ends, and then closes every connection.
func Serve(ctx context.Context, config Config) error {
	config.AuthenticationTimeout = cmp.Or(config.AuthenticationTimeout, defaultAuthenticationTimeout)
	s := &server{Config: config, ctx: ctx, feedSlots: semaphore.NewWeighted(config.MaxFeedCount)}
	listener := preauth.NewListener(config.Listener, preauth.MinBudgetBytes)
	s.library = &gortsplib.Server{
		Handler:                  s,
		RTSPAddress:              config.Listener.Addr().String(),
		TLSConfig:                config.TLS,
		DisableRTCPSenderReports: true,
		Listen:                   func(string, string) (net.Listener, error) { return upgradeFilter{listener}, nil },
		TLSListen: func(_, _ string, config *tls.Config) (net.Listener, error) {
			return upgradeFilter{tls.NewListener(listener, config)}, nil
		},
	}
	if err := s.library.Start(); err != nil {
		return err
	}
	defer s.feeds.Wait()
	defer context.AfterFunc(ctx, s.library.Close)()
	if err := s.library.Wait(); ctx.Err() == nil {
		return fmt.Errorf("serve RTSP on %s: %w", config.Listener.Addr(), err)
	}
	return nil
}

func (s *server) OnConnOpen(c *gortsplib.ServerHandlerOnConnOpenCtx) {
	socket := preauth.FindConn(c.Conn.NetConn())
	c.Conn.SetUserData(time.AfterFunc(s.AuthenticationTimeout, func() {
		if socket.IsPending() {
			socket.Close()
		}
	}))
}

// OnResponse corrects two headers that gortsplib sets.
func (s *server) OnResponse(_ *gortsplib.ServerConn, response *base.Response) {
	// Readers disagree on how to append a track to a URL with a query. The connection is authenticated by now.
	if location := response.Header["Content-Base"]; location != nil {
		path, _, _ := strings.Cut(location[0], "?")
		location[0] = strings.TrimRight(path, "/") + "/"
	}
	var tracks headers.RTPInfo
	if tracks.Unmarshal(response.Header["RTP-Info"]) == nil {
		for _, track := range tracks {
			track.Timestamp = new(uint32)
		}
		response.Header["RTP-Info"] = tracks.Marshal()
	}
}

// OnSetParameter accepts a keepalive, which has no body.
func (s *server) OnSetParameter(c *gortsplib.ServerHandlerOnSetParameterCtx) (*base.Response, error) {
	if len(c.Request.Body) > 0 {
		return &base.Response{StatusCode: base.StatusParameterNotUnderstood}, nil
	}
	return &base.Response{StatusCode: base.StatusOK}, nil
}

func (s *server) OnDescribe(c *gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream, error) {
	return s.openStream(c.Conn, c.Request, c.Path, c.Query)
}

func (s *server) OnSetup(c *gortsplib.ServerHandlerOnSetupCtx) (*base.Response, *gortsplib.ServerStream, error) {
	// gortsplib panics if a session gets a second stream.
	if c.Session.Stream() != nil && findSessionFeed(c.Conn, c.Session) == nil {
		return &base.Response{StatusCode: base.StatusSessionNotFound}, nil, nil
	}
	response, stream, err := s.openStream(c.Conn, c.Request, c.Path, c.Query)
	if stream != nil {
		c.Session.SetUserData(c.Conn.UserData())
	}
	return response, stream, err
}

// OnSessionClose ends the session's feed, which closes the connection after its response to TEARDOWN.
func (s *server) OnSessionClose(c *gortsplib.ServerHandlerOnSessionCloseCtx) {
	if f, _ := c.Session.UserData().(*feed); f != nil {
		f.cancel()
	}
}

// findSessionFeed returns the feed of conn, or nil unless session was set up on conn.
func findSessionFeed(conn *gortsplib.ServerConn, session *gortsplib.ServerSession) *feed {
	if f, _ := conn.UserData().(*feed); f != nil && f.stream == session.Stream() {
		return f
	}
	return nil
}

func (s *server) OnPlay(c *gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	f := findSessionFeed(c.Conn, c.Session)
	if f == nil {
		return &base.Response{StatusCode: base.StatusSessionNotFound}, nil
	}
	f.playOnce.Do(func() { f.playRequests <- c.Session })
	return &base.Response{StatusCode: base.StatusOK}, nil
}

func (s *server) OnConnClose(c *gortsplib.ServerHandlerOnConnCloseCtx) {
	switch state := c.Conn.UserData().(type) {
	case *feed:
		state.cancel()
		state.stream.Close()
		s.feedSlots.Release(1)
	case *time.Timer:
		state.Stop()
	}
	// gortsplib leaves the two sockets of an HTTP tunnel open, and joins them into a new connection. That one
	// authenticates only the socket from which it reads, or closes both at its own timeout.
	if socket := preauth.FindConn(c.Conn.NetConn()); socket.IsPending() {
		time.AfterFunc(2*s.AuthenticationTimeout, socket.LiftLimits)
	}
}

// openStream returns the connection's stream, which its first authorized request creates.
func (s *server) openStream(
	conn *gortsplib.ServerConn, request *base.Request, path, query string,
) (*base.Response, *gortsplib.ServerStream, error) {
	refuseRequest := func(code base.StatusCode, message string) (*base.Response, *gortsplib.ServerStream, error) {
		s.Logger.Debug("RTSP request refused", "source", conn.NetConn().RemoteAddr(), "error", message)
		header := base.Header{"Content-Type": {"text/plain"}}
		if code == base.StatusUnauthorized {
			header["WWW-Authenticate"] = base.HeaderValue{`Basic realm="fieldcam"`}
		}
		response := &base.Response{StatusCode: code, Header: header, Body: []byte(message)}
		if _, hasFeed := conn.UserData().(*feed); !hasFeed && !preauth.FindConn(conn.NetConn()).IsPending() {
			// Neither preauth nor feedSlots counts this connection. On an error, gortsplib responds and closes it.
			return response, nil, errors.New(message)
		}
		return response, nil, nil
	}
	match := pathPattern.FindStringSubmatch(path)
	if match == nil {
		return refuseRequest(base.StatusNotFound, "the path is not /cameras/ID or /cameras/ID/low")
	}
	id, _ := strconv.Atoi(match[1]) // The pattern allows only a number.
	f := &feed{Feed: rtpfeed.Feed{Hub: s.Hub, Camera: media.CameraID(id), Track: media.TrackVideo}, playRequests: make(chan *gortsplib.ServerSession, 1)}
	if match[2] != "" {
		f.Track = media.TrackLowVideo
	}
	if open, _ := conn.UserData().(*feed); open != nil {
		if open.Camera != f.Camera || open.Track != f.Track {
			return refuseRequest(base.StatusBadRequest, "a connection carries one feed; open another connection")
		}
		return &base.Response{StatusCode: base.StatusOK}, open.stream, nil
	}
	var err error
	if f.Access, err = s.Authenticate(s.ctx, findToken(request, query), conn.NetConn().RemoteAddr()); err != nil {
		return refuseRequest(base.StatusUnauthorized, err.Error())
	}
	preauth.FindConn(conn.NetConn()).LiftLimits()
	if err = f.Access.Authorize(f.Camera); err != nil && f.Access.Synchronize != nil {
		f.Access.Synchronize()
		err = f.Access.Authorize(f.Camera)
	}
	if err != nil {
		return refuseRequest(base.StatusNotFound, err.Error())
	}
	if !s.feedSlots.TryAcquire(1) {
		return refuseRequest(base.StatusServiceUnavailable, fmt.Sprintf("this port serves its limit of %d feeds; use another node", s.MaxFeedCount))
	}
	if err := f.createStream(s.ctx, s.library); err != nil {
		s.feedSlots.Release(1)
		return refuseRequest(base.StatusServiceUnavailable, err.Error())
	}
	f.ctx, f.cancel = context.WithCancel(s.ctx)
	f.sendDelay.socket = preauth.FindConn(conn.NetConn()).Conn
	conn.SetUserData(f)
	s.feeds.Go(func() {
		s.Logger.Debug("RTSP feed ended", "camera", f.Camera, "error", f.serveReader())
		conn.Close()
	})
	return &base.Response{StatusCode: base.StatusOK}, f.stream, nil
}

// findToken returns the query parameter "token", or else the password of Basic authentication.
func findToken(request *base.Request, query string) string {
	var authorization headers.Authorization
	_ = authorization.Unmarshal(request.Header["Authorization"]) // Without the header, the password is empty.
	parameters, _ := url.ParseQuery(query)
	return cmp.Or(parameters.Get("token"), authorization.BasicPass)
}
