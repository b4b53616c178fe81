package api

import (
	"context"
	"sync"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
)

// accessCheckInterval is the time within which a stream ends after this node learns that its
// credential was withdrawn.
const accessCheckInterval = 200 * time.Millisecond

var errStopping = apierror.Errorf(apierror.Unavailable, "the node is stopping")

// streamSet holds the open live sockets, replays and downloads. The zero value is empty.
type streamSet struct {
	handlers sync.WaitGroup

	mutex     sync.Mutex
	cancels   map[*auth.Principal]context.CancelCauseFunc
	isStopped bool
}

// addStream returns a context that ends when principal loses any permission or the server stops.
func (s *streamSet) addStream(ctx context.Context, principal auth.Principal) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		cancel(errStopping)
		return ctx, func() {}
	}
	if s.cancels == nil {
		s.cancels = map[*auth.Principal]context.CancelCauseFunc{}
	}
	s.cancels[&principal] = cancel
	s.handlers.Add(1)
	return ctx, func() {
		cancel(nil)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.cancels, &principal)
		s.handlers.Done()
	}
}

// superviseStreams rechecks every stream's credential until ctx ends, and then ends all streams.
func (s *streamSet) superviseStreams(ctx context.Context, accounts *auth.Service) {
	ticker := time.NewTicker(accessCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			s.cancelUnauthorized(accounts)
		case <-ctx.Done():
			s.cancelAll()
			return
		}
	}
}

func (s *streamSet) cancelUnauthorized(accounts *auth.Service) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for principal, cancel := range s.cancels {
		if current, err := accounts.Refresh(*principal); err != nil {
			cancel(err)
		} else if !current.Includes(principal.Grant) {
			cancel(apierror.Errorf(apierror.Forbidden, "the role or camera groups of %s were reduced", principal.Name))
		}
	}
}

func (s *streamSet) cancelAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	for _, cancel := range s.cancels {
		cancel(errStopping)
	}
}
