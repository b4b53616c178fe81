package live

import (
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// moveRetryInterval is how long a viewer that was asked to move, and has stayed, is left alone.
const moveRetryInterval = 30 * time.Second

// CountFeeds returns the number of open subscriptions.
func (h *Handler) CountFeeds() int { return int(h.feedCount.Load()) }

// MoveViewers asks viewers with about feedCount subscriptions in all to move to the node target, and returns their
// subscriptions' count. Each resumes there with no gap. Viewers that cannot be directed to a node stay.
func (h *Handler) MoveViewers(target mesh.NodeID, feedCount int) (movedCount int) {
	node := findNode(h.config.ListNodes(), target)
	if node.ID == 0 || !isServingViewers(node) {
		return 0
	}
	now := media.Now()
	for _, s := range h.listSessions() {
		if movedCount >= feedCount {
			break
		}
		movedCount += s.requestMove(now, node.APIURL, feedCount-movedCount)
	}
	return movedCount
}

// requestMove returns the number of feeds that it has asked to move. It asks only if that brings the total closer to remainingCount.
func (s *session) requestMove(now media.Instant, address string, remainingCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped || !s.followsMoves || now < s.nextMoveAt || len(s.feeds) == 0 || len(s.feeds) > 2*remainingCount {
		return 0
	}
	s.nextMoveAt = now.Add(moveRetryInterval)
	s.handler.moves.Inc()
	s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeRedirect, Addresses: []string{address}})
	s.replyTask.Schedule()
	return len(s.feeds)
}

func (h *Handler) addSession(s *session) (remove func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sessions[s] = struct{}{}
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.sessions, s)
	}
}
