package bond

import (
	"time"

	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxUrgentMessages limits the messages that wait for a working path. The oldest is dropped.
const maxUrgentMessages = 4

// SendUrgentMessage sends message once, before any frame and beside the message of SendMessage. It keeps message.
func (s *Sender) SendUrgentMessage(message []byte) {
	s.urgentMessages = append(s.urgentMessages[max(len(s.urgentMessages)+1-maxUrgentMessages, 0):], message)
}

func (s *Sender) buildUrgentMessagePacket(now media.Instant, p *path, buffer []byte) wire.Packet {
	header, message := s.buildHeader(p), s.urgentMessages[0]
	header.HasMessage, s.urgentMessages = true, s.urgentMessages[1:]
	return p.finishPacket(now, &sentPacket{}, append(header.Append(buffer[:0]), message...))
}

// FindEarliestInstant returns a lower bound on the instant of a session time. It is early by the lowest delay of the uplinks, and
// unknown until an ack of this session has reported an arrival.
func (s *Sender) FindEarliestInstant(sessionTime time.Duration) (_ media.Instant, isKnown bool) {
	origin := estimate.DistantPast
	for _, p := range s.presentPaths {
		// The clocks may have drifted since a path went down.
		if p.HasBase && !p.isDown {
			origin, isKnown = max(origin, p.DepartureOrigin), true
		}
	}
	return min(origin, s.clock.origin).Add(sessionTime), isKnown
}
