package live

import (
	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/fanout"
)

// unconfirmedFeed is a subscription that Access.Authorize has refused, perhaps only because this node has not yet
// seen the commit that added its camera or gave the viewer its group.
type unconfirmedFeed struct {
	request receivedRequest
	// update is the latest request that has changed its options, or nil.
	update *receivedRequest
	// isCovered is set once the running call of Access.Synchronize started after request.
	isCovered bool
}

// subscribe opens a feed. A refusal is final for the viewer, so it waits for the control state.
func (s *session) subscribe(request receivedRequest) {
	err := s.openFeed(request)
	if err == nil {
		return
	}
	if s.closeFeed(request.Subscription); s.access.Synchronize == nil || len(s.unconfirmed)+len(s.feeds) >= protocol.MaxSubscriptions {
		s.endFeed(request.Subscription, err)
		return
	}
	s.unconfirmed[request.Subscription] = &unconfirmedFeed{request: request}
	s.startSynchronization()
}

func (s *session) updateFeed(request receivedRequest) {
	if waiting := s.unconfirmed[request.Subscription]; waiting != nil {
		waiting.update = new(request)
	} else {
		s.viewer.SetOptions(request.receivedAt, request.Subscription, parseOptions(&request.Request))
	}
}

// startSynchronization keeps at most one call of Access.Synchronize running, outside the event loop.
func (s *session) startSynchronization() {
	if s.isSynchronizing || len(s.unconfirmed) == 0 {
		return
	}
	s.isSynchronizing = true
	for _, waiting := range s.unconfirmed {
		waiting.isCovered = true
	}
	s.synchronizations.Go(func() {
		s.access.Synchronize()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.isSynchronizing = false; s.isStopped {
			return
		}
		for id, waiting := range s.unconfirmed {
			if waiting.isCovered {
				s.settleFeed(id, waiting)
			}
		}
		s.replyTask.Schedule()
		s.startSynchronization()
	})
}

func (s *session) settleFeed(id fanout.SubscriptionID, waiting *unconfirmedFeed) {
	if err := s.openFeed(waiting.request); err != nil {
		s.endFeed(id, err)
	} else if waiting.update != nil {
		s.updateFeed(*waiting.update)
	}
}
