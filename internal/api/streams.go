package api

import (
	"context"
	"sync"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

// accessCheckInterval is the time within which a stream ends after this node learns that its
// credential was withdrawn, or that one of its cameras left the caller's groups.
const accessCheckInterval = 200 * time.Millisecond

// maxStreamsPerLink keeps a link that has become public from taking a node's capacity from dispatchers.
const maxStreamsPerLink = 64

var errStopping = apierror.Errorf(apierror.Unavailable, "the node is stopping")

// stream is one open response of any duration. streamSet.mutex guards cameras.
type stream struct {
	principal auth.Principal
	// cameras are those whose footage the response carries. A live socket checks its feeds itself.
	cameras []media.CameraID
	cancel  context.CancelCauseFunc
}

// streamSet holds the open live sockets, replays and downloads. The zero value is empty.
type streamSet struct {
	handlers sync.WaitGroup

	mutex  sync.Mutex
	byCall map[*call]*stream
	// countByLink has the number of guests' streams of each share link that has some.
	countByLink map[string]int
	isStopped   bool
}

// addStream returns a context that ends when the caller loses any permission or the server stops.
func (s *streamSet) addStream(c *call) (context.Context, context.CancelFunc, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return c.ctx, nil, errStopping
	}
	if s.byCall == nil {
		s.byCall, s.countByLink = map[*call]*stream{}, map[string]int{}
	}
	link := c.principal.Link
	if link != nil {
		if s.countByLink[link.ID] >= maxStreamsPerLink {
			return c.ctx, nil, apierror.Errorf(apierror.Unavailable, "this link has its limit of %d connections to this node", maxStreamsPerLink)
		}
		s.countByLink[link.ID]++
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	s.byCall[c] = &stream{principal: c.principal, cancel: cancel}
	s.handlers.Add(1)
	return ctx, func() {
		cancel(nil)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.byCall, c)
		if link != nil {
			if s.countByLink[link.ID]--; s.countByLink[link.ID] == 0 {
				delete(s.countByLink, link.ID)
			}
		}
		s.handlers.Done()
	}, nil
}

// addCamera makes the stream of c, if it is one, end when the caller loses access to camera.
func (s *streamSet) addCamera(c *call, camera media.CameraID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if open := s.byCall[c]; open != nil {
		open.cameras = append(open.cameras, camera)
	}
}

// superviseStreams rechecks every stream's access until ctx ends, and then ends all streams.
func (s *streamSet) superviseStreams(ctx context.Context, checkAccess func(*stream) error) {
	ticker := time.NewTicker(accessCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			s.cancelUnauthorized(checkAccess)
		case <-ctx.Done():
			s.cancelAll()
			return
		}
	}
}

func (s *streamSet) cancelUnauthorized(checkAccess func(*stream) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, open := range s.byCall {
		if err := checkAccess(open); err != nil {
			open.cancel(err)
		}
	}
}

// refreshPrincipal returns the current permissions of principal, or fails if it has lost any.
func (s *Server) refreshPrincipal(principal auth.Principal) (auth.Principal, error) {
	current, err := s.auth.Refresh(principal)
	if err == nil && !current.Includes(principal.Grant) {
		err = apierror.Errorf(apierror.Forbidden, "the role or camera groups of %s were reduced", current.Name)
	}
	if err == nil && current.Link != nil && !s.canConfirmLinks() {
		err = errLinkUnconfirmed
	}
	return current, err
}

func (s *Server) checkStreamAccess(open *stream) error {
	current, err := s.refreshPrincipal(open.principal)
	if err != nil {
		return err
	}
	return s.checkCameraAccess(current, open.cameras...)
}

func (s *Server) checkCameraAccess(principal auth.Principal, ids ...media.CameraID) error {
	for _, id := range ids {
		if camera := s.Fleet.GetCamera(id); camera == nil || !principal.CoversCamera(id, camera.Group) {
			return fleet.NewNotFoundError(id)
		}
	}
	return nil
}

func (s *streamSet) cancelAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	for _, open := range s.byCall {
		open.cancel(errStopping)
	}
}
