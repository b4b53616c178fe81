package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxUrgentMessages limits the messages that wait for a working path. The oldest is dropped.
	maxUrgentMessages = 4
	// maxOriginAge is how long the clock offset of a path that is down stays valid. The clocks drift by at most 5 ms in that time.
	maxOriginAge = 10 * time.Second
)

// SendUrgentMessage sends message once, before any frame and beside the message of SendMessage. It keeps message.
func (s *Sender) SendUrgentMessage(message []byte) {
	s.urgentMessages = append(s.urgentMessages[max(len(s.urgentMessages)+1-maxUrgentMessages, 0):], message)
}

func (s *Sender) buildSoleMessagePacket(now media.Instant, p *path, buffer, message []byte) wire.Packet {
	header := s.buildHeader(p)
	header.HasMessage = true
	return p.finishPacket(now, &sentPacket{}, append(header.Append(buffer[:0]), message...))
}

// FindEarliestInstant returns a lower bound on the instant of a session time. It is early by the lowest delay of the uplinks, and
// unknown until an ack of this session has reported an arrival.
func (s *Sender) FindEarliestInstant(now media.Instant, sessionTime time.Duration) (_ media.Instant, isKnown bool) {
	origin := estimate.DistantPast
	for _, p := range s.presentPaths {
		if p.HasBase && (!p.isDown || now.Sub(p.stalledAt) < maxOriginAge) {
			origin, isKnown = max(origin, p.DepartureOrigin), true
		}
	}
	return min(origin, s.clock.origin).Add(sessionTime), isKnown
}
