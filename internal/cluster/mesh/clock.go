package mesh

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
)

// maxDriftDivisor bounds the rate difference of two monotonic clocks at 1,000 ppm: NTP slews each by
// at most 500 ppm.
const maxDriftDivisor = 1000

// maxPeerClockError is the error bound above which a peer's clock does not count toward cluster time.
const maxPeerClockError = 200 * time.Millisecond

// wallOffset is Unix time minus one process's monotonic time.
type wallOffset = time.Duration

func readWallOffset() wallOffset { return wallOffset(time.Now().UnixNano() - int64(media.Now())) }

// peerClock relates a peer process's clocks to this process's monotonic clock. It is immutable.
type peerClock struct {
	process ProcessID
	// leastOffset and greatestOffset bound the local monotonic time minus the peer's.
	leastOffset, greatestOffset time.Duration
	wallOffset                  wallOffset
	sampledAt                   media.Instant
}

// addSample returns c, which may be nil, updated with a completed round trip. The echoed heartbeat
// was sent before the peer received it, which bounds the offset from below. This one was sent before
// now, which bounds it from above.
func (c *peerClock) addSample(now media.Instant, process ProcessID, received Heartbeat) *peerClock {
	least, greatest := received.EchoSentAt.Sub(received.EchoReceivedAt), now.Sub(received.SentAt)
	if c != nil {
		drift := now.Sub(c.sampledAt) / maxDriftDivisor
		least, greatest = max(least, c.leastOffset-drift), min(greatest, c.greatestOffset+drift)
	}
	return &peerClock{
		process:        process,
		leastOffset:    least,
		greatestOffset: greatest,
		wallOffset:     received.WallOffset - least,
		sampledAt:      now,
	}
}

// isPrecise is false while every round trip so far was slow, as when a node is paused at its start.
func (c *peerClock) isPrecise() bool { return c.greatestOffset-c.leastOffset <= maxPeerClockError }

// toEarliestLocal returns false if c is nil or belongs to another process.
func (c *peerClock) toEarliestLocal(process ProcessID, instant media.Instant) (media.Instant, bool) {
	if c == nil || c.process != process {
		return 0, false
	}
	return instant.Add(c.leastOffset), true
}

// EarliestLocal returns a lower bound, on this process's clock, for an instant on the clock of
// member. It returns false before the first round trip with member, and once its node has restarted.
func (m *Mesh) EarliestLocal(member Member, instant media.Instant) (media.Instant, bool) {
	if member == m.config.Self {
		return instant, true
	}
	if p := m.getPeer(member.Node); p != nil {
		return p.clock.Load().toEarliestLocal(member.Process, instant)
	}
	return 0, false
}

// ClusterTime returns the median of the nodes' wall clocks, or of the voters' in a divided cluster, so that a minority of wrong or stepping
// clocks has no effect. A majority of the clocks that were heard lie within uncertainty of it.
func (m *Mesh) ClusterTime() (now media.Timestamp, uncertainty time.Duration) {
	estimate := m.clock.estimate.Load()
	return media.Timestamp(0).Add(time.Duration(media.Now()) + estimate.offset), estimate.uncertainty
}

// updateClock takes the clocks to which every node has a link: all of an undivided cluster, and otherwise the voters'.
func (m *Mesh) updateClock() {
	var offsets []wallOffset
	usesAllNodes, nodeCount := !m.appliedTopology.isDivided, 0
	if usesAllNodes || m.appliedTopology.self.Voter {
		offsets, nodeCount = append(offsets, readWallOffset()), 1
	}
	for _, p := range m.sortedPeers {
		if usesAllNodes || p.role.isVoter {
			nodeCount++
			if clock := p.clock.Load(); clock != nil && clock.isPrecise() && p.published.Reachable {
				offsets = append(offsets, clock.wallOffset)
			}
		}
	}
	m.clock.update(offsets, nodeCount)
}

type clockEstimate struct {
	offset      wallOffset
	uncertainty time.Duration
}

type clusterClock struct{ estimate atomic.Pointer[clockEstimate] }

// update takes the median of offsets. Without a majority of nodeCount, cluster time continues on the
// monotonic clock. The previous estimate breaks a tie between two middle values.
func (c *clusterClock) update(offsets []wallOffset, nodeCount int) {
	if 2*len(offsets) <= nodeCount {
		return
	}
	slices.Sort(offsets)
	median, upperMedian := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	if previous := c.estimate.Load(); previous != nil && (upperMedian-previous.offset).Abs() < (median-previous.offset).Abs() {
		median = upperMedian
	}
	deviations := make([]time.Duration, len(offsets))
	for index, offset := range offsets {
		deviations[index] = (offset - median).Abs()
	}
	slices.Sort(deviations)
	c.estimate.Store(&clockEstimate{median, deviations[len(deviations)/2]})
}
