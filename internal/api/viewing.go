package api

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"sync"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const maxPlayerIDLength = 64

// auditViewing is auditAccess for an action that lasts until end is called.
func (c *call) auditViewing(action string, camera *fleet.Camera, detail string) (end func()) {
	return c.server.Audit.StartViewing(c.newEvent(action, camera, detail))
}

// superviseViewings applies changes of access and of cameras' groups to the open viewings, until ctx ends.
func (s *Server) superviseViewings(ctx context.Context) {
	for wait.Sleep(ctx, accessCheckInterval) == nil {
		s.checkLinkConfirmation()
		s.Audit.EndForbiddenReplays()
		s.Audit.RenewMovedViewings(func(id media.CameraID) (name, group string) {
			if camera := s.Fleet.GetCamera(id); camera != nil {
				return camera.Name, camera.Group
			}
			return "", ""
		})
	}
}

// auditReplay records a request for the footage in period: as part of a player's view if the Accept header has the parameter
// player, and otherwise as a viewing of its own.
func (c *call) auditReplay(camera *fleet.Camera, period media.TimeRange) (end func(), err error) {
	const action = "footage.replay"
	switch playerID := c.readAcceptParameter("player"); {
	case playerID == "":
		return c.auditViewing(action, camera, formatPeriod(period)), nil
	case len(playerID) > maxPlayerIDLength:
		return nil, apierror.Errorf(apierror.Invalid, "player has %d bytes, more than the limit of %d", len(playerID), maxPlayerIDLength)
	default:
		c.server.Audit.ContinueReplay(c.newEvent(action, camera, ""), playerID, period, formatPeriod, c.newAccessCheck(camera.ID))
		return func() {}, nil
	}
}

// newAccessCheck returns a function that reports whether the caller may still see camera. It does not keep c.
func (c *call) newAccessCheck(camera media.CameraID) func() bool {
	s, view := c.server, &stream{principal: c.principal, cameras: []media.CameraID{camera}}
	return func() bool { return s.checkStreamAccess(view) == nil }
}

func (s *Server) endReplayView(c *call) (noContent, error) {
	playerID := c.query.readString("player")
	camera, err := c.findPathCamera()
	if err == nil {
		s.Audit.EndReplay(c.principal.Name, playerID, camera.ID)
	}
	return noContent{}, err
}

func (s *Server) serveViewer(c *call) error {
	if err := c.requireLiveAccess(); err != nil {
		return err
	}
	s.Live.Serve(c.response, c.request, s.newViewerAccess(c, ""))
	return nil
}

// AuthenticateViewer returns what an RTSP reader with token may do.
func (s *Server) AuthenticateViewer(ctx context.Context, token string, source net.Addr) (live.Access, error) {
	principal, err := s.auth.Authenticate(ctx, token)
	if principal.Link != nil {
		err = apierror.Errorf(apierror.Unauthenticated, "RTSP needs an API token, not a share link")
	}
	remote, _ := netip.ParseAddrPort(source.String())
	return s.newViewerAccess(&call{server: s, source: remote.Addr(), principal: principal}, "RTSP"), err
}

// newViewerAccess returns the access of one connection. Calls of OnView and OnViewEnd must not overlap.
func (s *Server) newViewerAccess(c *call, auditDetail string) live.Access {
	endsByCamera := map[media.CameraID][]func(){}
	var deniedCameras sync.Map
	access := live.Access{
		Authorize: func(id media.CameraID) error {
			principal, err := s.auth.Refresh(c.principal)
			if err != nil {
				return err
			}
			err = s.checkCameraAccess(principal, id)
			if camera := s.Fleet.GetCamera(id); err != nil && camera != nil {
				if _, isAudited := deniedCameras.LoadOrStore(id, nil); !isAudited {
					c.auditAccess("request.deny", camera, strings.TrimSpace(auditDetail+" live view"))
				}
			}
			return err
		},
		Synchronize: func() {
			ctx, cancel := context.WithTimeout(context.Background(), registrySyncTimeout)
			defer cancel()
			_ = s.Store.Sync(ctx) // Without a quorum, the last known state decides.
		},
		OnView: func(id media.CameraID) {
			endsByCamera[id] = append(endsByCamera[id], c.auditViewing("footage.view", s.Fleet.GetCamera(id), auditDetail))
		},
		OnViewEnd: func(id media.CameraID) {
			endsByCamera[id][0]()
			if endsByCamera[id] = endsByCamera[id][1:]; len(endsByCamera[id]) == 0 {
				delete(endsByCamera, id)
			}
		},
	}
	if link := c.principal.Link; link != nil {
		access.NewFrameFilter = func(after media.SeriesSequences) func(*fanout.Item) bool {
			return newLiveGuestFilter(link, after).admitItem
		}
		access.MaxSubscriptions = len(link.Cameras)
	}
	return access
}
