package mesh

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

// GetQueueDelay returns by how much the current heartbeat round trip with node exceeds the shortest, or 0 with no link.
func (m *Mesh) GetQueueDelay(node NodeID) time.Duration {
	p := m.getPeer(node)
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.detector.clock == nil {
		return 0
	}
	return max(p.detector.estimateNetworkRoundTrip()-p.detector.getBaseRoundTrip(), 0)
}

// Congestion describes the queues between this node and a peer.
type Congestion struct {
	// Delay is by how much the latest completed round trip exceeds the shortest. A failed peer therefore shows none.
	Delay time.Duration
	// HasBacklog is set while video waits far longer than that round trip. A longer route alone does not cause that.
	HasBacklog bool
}

// MeasureCongestion returns an entry for each node of this subcluster that has recently completed a round trip.
func (m *Mesh) MeasureCongestion() map[NodeID]Congestion {
	congestion := map[NodeID]Congestion{}
	for node, p := range *m.peers.Load() {
		p.mutex.Lock()
		if d := &p.detector; p.role.isLocal && d.clock != nil && time.Duration(d.silentTicks)*heartbeatInterval <= maxQueuedRoundTrip {
			congestion[node] = Congestion{
				Delay: max(d.roundTrip-d.getBaseRoundTrip(), 0), HasBacklog: time.Duration(p.laneDelay.Load()) > d.roundTrip+slowMargin,
			}
		}
		p.mutex.Unlock()
	}
	return congestion
}

// The link to a site is congested once the round trips to all its nodes have had a queue for congestedAfterTicks, which is
// the time in which rate limits end most shortages. The mark lasts for congestedTicks, because it causes the queue to drain.
const (
	congestedQueueDelay = 150 * time.Millisecond
	congestedAfterTicks = 30
	congestedTicks      = 600
)

// siteCongestion is this node's classification of its link to one other site.
type siteCongestion struct{ queuedTicks, remainingTicks int }

func (c *siteCongestion) observeTick(hasQueue bool) {
	c.remainingTicks = max(c.remainingTicks-1, 0)
	if c.queuedTicks++; !hasQueue {
		c.queuedTicks = 0
	}
	if c.queuedTicks >= congestedAfterTicks {
		c.remainingTicks = congestedTicks
	}
}

// listQueuedSites returns the other domains of nodes to which every one of at least two round trips has a queue that no round
// trip within the domain of self has. One slow node, or a slow self, therefore marks no site.
func listQueuedSites(self control.NodeInfo, nodes []control.NodeInfo, congestion map[NodeID]Congestion) (sites []string) {
	delays := map[string][]time.Duration{}
	for _, node := range nodes {
		if measured, exists := congestion[node.ID]; exists {
			delays[node.FailureDomain] = append(delays[node.FailureDomain], measured.Delay)
		}
	}
	own := delays[self.FailureDomain]
	for site, siteDelays := range delays {
		if site != "" && len(own) > 0 && len(siteDelays) > 1 && slices.Min(siteDelays)-slices.Min(own) >= congestedQueueDelay {
			sites = append(sites, site)
		}
	}
	return sites
}

// classifySiteLinks runs once per tick.
func (m *Mesh) classifySiteLinks() {
	current := m.appliedTopology
	if current.self.FailureDomain == "" {
		return
	}
	queued := listQueuedSites(current.self, current.nodes, m.MeasureCongestion())
	for _, p := range m.sortedPeers {
		p.congestion.observeTick(p.role.isLocal && slices.Contains(queued, p.role.domain))
	}
}
