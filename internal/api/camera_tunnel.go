package api

import (
	"context"
	"net"
	"net/http"
	"sync"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/preauth"
	"example.com/fieldcam/internal/wire"
)

// addCameraTunnel serves the cameras' TLS fallback in front of next. It is not among the routes, because a camera has no
// account, and authenticates inside the connection. On CameraListener only the health checks pass to next.
func (s *Server) addCameraTunnel(server *http.Server) {
	next := server.Handler
	serving, stop := context.WithCancel(context.Background())
	server.RegisterOnShutdown(stop)
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case path == wire.TunnelPath:
			if err := s.Tunnel.Serve(w, r.WithContext(serving), s.findClientAddress(r), preauth.FindRequestConn(r).LiftLimits); err != nil {
				s.refuseRequest(w, apierror.Errorf(apierror.Unavailable, "%v", err))
			}
		case s.isOnCameraListener(r) && path != "/livez" && path != "/readyz":
			s.refuseRequest(w, apierror.Errorf(apierror.NotFound, "this port serves only cameras; use the node's api.public_url"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func (s *Server) isOnCameraListener(r *http.Request) bool {
	return s.CameraListener != nil && preauth.FindRequestConn(r).GetListenerAddress() == s.CameraListener.Addr()
}

// startCameraListener serves CameraListener, if there is one, within the budget of apiListener.
func (s *Server) startCameraListener(apiListener net.Listener) (stop func()) {
	if s.CameraListener == nil {
		return func() {}
	}
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		_ = s.httpServer.ServeTLS(preauth.ShareBudget(s.CameraListener, apiListener), "", "") // Accept fails only after Close.
	})
	return func() {
		s.CameraListener.Close()
		goroutine.Wait()
	}
}
