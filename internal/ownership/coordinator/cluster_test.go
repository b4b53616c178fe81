package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
)

const (
	testCamera media.CameraID = 1
	// stepDuration is the delay of every message and of every request.
	stepDuration = 10 * time.Millisecond
)

// link is directed.
type link struct{ from, to mesh.NodeID }

// testCluster runs coordinators in virtual time. Its data planes synchronize each epoch that two members share.
type testCluster struct {
	t     *testing.T
	now   media.Instant
	nodes []*testNode
	// stored is the control state, which answers while hasQuorum is set.
	stored      *record.Record
	hasQuorum   bool
	commitCount int
	demand      media.Demand
	isBehind    bool
	// cutLinks are down and known to be. lossyLinks lose messages, and lateLinks have overdue heartbeats.
	cutLinks, lossyLinks, lateLinks map[link]bool
	nextStep                        []func()
}

type testNode struct {
	*Coordinator
	domain string
	load   mesh.Load
	health mesh.Health
	update Update
	// isStopped is set for a node that takes no input.
	isStopped bool
}

// newTestCluster returns nodes with no failure domains. Nodes 1, 2 and 3 are the owner, replica and standby of a watched camera.
func newTestCluster(t *testing.T, nodeCount mesh.NodeID) *testCluster {
	c := &testCluster{t: t, hasQuorum: true, demand: media.DemandWatched}
	c.cutLinks, c.lossyLinks, c.lateLinks = map[link]bool{}, map[link]bool{}, map[link]bool{}
	c.stored = &record.Record{Camera: testCamera, Revision: 1}
	c.stored.Configuration = record.Configuration{Epoch: 1, Owner: newMember(1), Replica: newMember(2), Standby: newMember(3)}
	for id := range nodeCount {
		c.nodes = append(c.nodes, &testNode{Coordinator: New(0, newMember(id+1))})
	}
	c.observeNodes()
	c.runFor(5 * time.Second)
	return c
}

func (c *testCluster) getNode(id mesh.NodeID) *testNode { return c.nodes[id-1] }

func (c *testCluster) isConnected(a, b *testNode) bool {
	return a != b && !a.isStopped && !b.isStopped && !c.cutLinks[link{a.self.Node, b.self.Node}]
}

func (c *testCluster) observeNodes() {
	for _, n := range c.nodes {
		observation := placement.Observation{Health: n.health, Loads: map[mesh.NodeID]mesh.Load{}}
		for _, peer := range c.nodes {
			observation.Loads[peer.self.Node] = peer.load
			observation.Nodes = append(observation.Nodes, control.NodeInfo{ID: peer.self.Node, FailureDomain: peer.domain, Voter: true})
			state := mesh.PeerState{Member: peer.self, Reachable: c.isConnected(n, peer), Health: peer.health}
			state.IsLate, state.WentSilent = c.lateLinks[link{peer.self.Node, n.self.Node}], !state.Reachable
			for _, other := range c.nodes {
				if c.isConnected(peer, other) {
					state.Reaches = append(state.Reaches, other.self.Node)
				}
			}
			if peer != n {
				observation.Peers = append(observation.Peers, state)
			}
		}
		if observation.Links = observation.Peers; !n.isStopped {
			n.ApplyObservation(c.now, observation)
		}
	}
}

func (c *testCluster) setStopped(isStopped bool, ids ...mesh.NodeID) {
	for _, id := range ids {
		c.getNode(id).isStopped = isStopped
	}
	c.observeNodes()
}

func (c *testCluster) cutLink(a, b mesh.NodeID) {
	c.cutLinks[link{a, b}], c.cutLinks[link{b, a}] = true, true
	c.observeNodes()
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / stepDuration {
		c.now = c.now.Add(stepDuration)
		deliveries := c.nextStep
		c.nextStep = nil
		for _, deliver := range deliveries {
			deliver()
		}
		for _, n := range c.nodes {
			if !n.isStopped {
				c.runTick(n)
			}
		}
	}
}

func (c *testCluster) runTick(n *testNode) {
	if c.hasQuorum {
		n.ApplyUpdate(c.now, c.stored.Revision, []*record.Record{c.stored}, nil)
	}
	if current := n.update.Record; current != nil && current.HasMember(n.self) {
		isSynchronized := c.getServing() == current.Configuration
		status := replication.Status{Demand: c.demand, IsActive: true, IsSynchronized: isSynchronized, IsBehind: c.isBehind}
		n.HandleReport(c.now, Report{Record: current, Status: status})
	}
	n.Tick(c.now)
	effects := n.TakeEffects()
	for _, update := range effects.Updates {
		n.update = update
	}
	for _, sent := range effects.Messages {
		if to := c.getNode(sent.To); c.isConnected(n, to) && !c.lossyLinks[link{n.self.Node, sent.To}] {
			c.nextStep = append(c.nextStep, func() { to.HandleMessage(c.now, n.self, sent.Body) })
		}
	}
	for _, request := range effects.Requests {
		c.nextStep = append(c.nextStep, func() { c.answerRequest(n, request) })
	}
	for _, complete := range effects.Completions {
		complete()
	}
}

func (c *testCluster) answerRequest(n *testNode, request *Request) {
	if !c.hasQuorum {
		n.HandleResponse(c.now, request, nil, control.ErrUnavailable)
		return
	}
	isApplied := request.Proposals != nil && request.Proposals[0].Revision == c.stored.Revision
	if isApplied {
		op := record.NewSwapOp(request.Proposals[0])
		committed, err := record.Decode(control.Entry{Key: op.Key, Value: op.Value, Revision: c.stored.Revision + 1})
		require.NoError(c.t, err)
		c.stored = committed
		c.commitCount++
	}
	n.HandleResponse(c.now, request, []Result{{Record: c.stored, IsApplied: isApplied}}, nil)
}

// getServing returns the roles of the highest epoch that its owner and a connected member have both been given, or the zero value.
func (c *testCluster) getServing() (serving record.Configuration) {
	for _, n := range c.nodes {
		owned := n.update.Record
		if owned != nil && owned.Owner == n.self && !n.update.IsWaiting && owned.Epoch > serving.Epoch &&
			slices.ContainsFunc(c.nodes, func(other *testNode) bool {
				return c.isConnected(n, other) && owned.HasMember(other.self) && other.update.Record != nil && other.update.Record.Epoch == owned.Epoch
			}) {
			serving = owned.Configuration
		}
	}
	return serving
}

// runUntil returns the time that condition took to hold, which must be under a minute.
func (c *testCluster) runUntil(condition func() bool) time.Duration {
	c.t.Helper()
	startedAt := c.now
	for !condition() {
		require.Less(c.t, c.now.Sub(startedAt), time.Minute, "serving %v, stored %+v", c.getServing(), c.stored)
		c.runFor(stepDuration)
	}
	return c.now.Sub(startedAt)
}

func (c *testCluster) runUntilOwnedBy(id mesh.NodeID) time.Duration {
	c.t.Helper()
	return c.runUntil(func() bool { return c.getServing().Owner.Node == id })
}

// revokeKey returns the result of a revocation on the node id.
func (c *testCluster) revokeKey(id mesh.NodeID) (result *record.Record) {
	c.t.Helper()
	c.getNode(id).SubmitEdit(c.now, testCamera, record.Revoke(1), func(revoked *record.Record, err error) {
		require.NoError(c.t, err)
		result = revoked
	})
	c.runUntil(func() bool { return result != nil })
	return result
}
