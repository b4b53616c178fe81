package live

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
)

const (
	// refreshInterval is the time between checks of the viewer's access and of the node addresses.
	refreshInterval = time.Second
	// redirectDelay is how long only other nodes must reach an owner before a redirect. Nodes notice a
	// dead owner up to two heartbeats apart, and moving would not help then.
	redirectDelay = 200 * time.Millisecond
)

// feedState has the fields of a protocol.NoticeState.
type feedState struct {
	isOffline                        bool
	unsupportedCodec, bandwidthLimit string
}

// writeNotices writes the notices and the heartbeat that are due, and returns the time until the
// next heartbeat may be.
func (s *session) writeNotices(now media.Instant) time.Duration {
	for id, f := range s.feeds {
		if state := (feedState{s.viewer.IsOffline(id), s.viewer.FindUnsupportedCodec(id), getBandwidthLimit(s.viewer.GetLevel(id))}); state != f.state {
			f.state = state
			s.writer.writeNotice(protocol.Notice{
				Type: protocol.NoticeState, Subscription: id, Offline: state.isOffline, UnsupportedCodec: state.unsupportedCodec, BandwidthLimit: state.bandwidthLimit,
			})
		}
	}
	s.redirectLimitedViewer(now)
	s.checkRedirect(now)
	if now.Sub(s.refreshedAt) >= refreshInterval {
		s.refreshAccess(now)
		if s.handler.config.LacksQuorum() {
			s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeNoQuorum})
		}
	}
	// A heartbeat that is nearly due goes now, which saves a wake-up.
	if remaining := protocol.HeartbeatInterval - now.Sub(s.writer.lastWriteAt); remaining > protocol.HeartbeatInterval/4 {
		return remaining
	}
	s.writer.writeHeartbeat(now)
	return protocol.HeartbeatInterval
}

func (s *session) checkRedirect(now media.Instant) {
	if !s.viewer.NeedsOtherNode() {
		s.redirectAt = media.Never
		return
	}
	s.redirectAt = min(s.redirectAt, now.Add(redirectDelay))
	if now >= s.redirectAt || s.handler.config.Hub.CheckHealth() != nil {
		s.redirectAt = media.Never
		s.handler.redirects.Inc()
		s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeRedirect})
	}
}

// refreshAccess ends the feeds that the viewer may no longer see, and reports changed addresses.
func (s *session) refreshAccess(now media.Instant) {
	s.refreshedAt = now
	for id, f := range s.feeds {
		if err := s.access.Authorize(f.camera); err != nil {
			s.endFeed(id, err)
		}
	}
	if addresses := s.handler.config.Addresses(); !slices.Equal(addresses, s.addresses) {
		s.addresses = addresses
		s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeAddresses, Addresses: addresses})
	}
	if addresses := s.handler.listStandbyAddresses(now); !slices.Equal(addresses, s.standbyAddresses) {
		s.standbyAddresses = addresses
		s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeNode, Node: uint16(s.handler.config.Mesh.Self().Node), Addresses: addresses})
	}
}
