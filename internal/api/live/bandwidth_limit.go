package live

import (
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

// limitRedirectInterval is the time between the redirects of a viewer whose feeds all have a bandwidth limit.
const limitRedirectInterval = 5 * time.Second

// getBandwidthLimit returns protocol.Notice.BandwidthLimit. The viewer sees the low rate by itself.
func getBandwidthLimit(level egress.Level) string {
	switch level {
	case egress.LevelKeyframes:
		return protocol.BandwidthKeyframes
	case egress.LevelRefused:
		return protocol.BandwidthRefused
	default:
		return ""
	}
}

// redirectLimitedViewer names a node with spare bandwidth to a viewer that gets no moving picture from this one. Without such a node the
// viewer stays, and keeps its turn.
func (s *session) redirectLimitedViewer(now media.Instant) {
	if len(s.feeds) == 0 || now < s.nextLimitRedirectAt {
		return
	}
	for _, f := range s.feeds {
		if f.state.bandwidthLimit == "" {
			return
		}
	}
	s.nextLimitRedirectAt = now.Add(limitRedirectInterval)
	config := &s.handler.config
	var addresses []string
	states := config.Mesh.ListNodeStates()
	for _, node := range config.ListNodes() {
		state, _ := mesh.FindState(states, node.ID)
		if isServingViewers(node) && state.Reachable && !state.Health.HasViewerQueue && !state.Health.Degraded && !state.Health.Stopping {
			addresses = append(addresses, node.APIURL)
		}
	}
	if len(addresses) > 0 {
		s.handler.redirects.Inc()
		s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeRedirect, Addresses: []string{addresses[rand.IntN(len(addresses))]}})
	}
}
