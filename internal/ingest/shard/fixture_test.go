package shard

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

const (
	testCamera    media.CameraID = 214
	enrolledSpool media.SpoolID  = 7
)

var enrolledHello = wire.Hello{Format: wire.LatestFormat, Spool: enrolledSpool, Run: 1}

// testCluster is three nodes of one shard each, in virtual time, and one camera whose path lands on the edge.
type testCluster struct {
	t                    testing.TB
	now                  media.Instant
	key                  wire.StreamKey
	demand               media.Demand
	nodes                []*testNode
	owner, replica, edge *testNode
	partitioned          *testNode
	unreachable, late    *testNode
	lacksQuorum          bool
	// reachedByAll is what each node's heartbeats list as reachable.
	reachedByAll []mesh.NodeID

	// The remaining fields record effects.
	replies   [][]byte
	sentKinds []mesh.Kind
	published []media.Sequence
	reports   []coordinator.Report
}

type testNode struct {
	*Shard
	cluster *testCluster
	member  mesh.Member
	health  mesh.Health
}

func newTestCluster(t testing.TB) *testCluster {
	clusterKey := wire.NewPrivateKey()
	c := &testCluster{t: t, key: wire.NewStreamKey(testCamera, clusterKey.Public(), nil)}
	for id := range mesh.NodeID(3) {
		n := &testNode{cluster: c, member: mesh.Member{Node: id + 1, Process: 1}}
		n.Shard = NewGroup(Config{
			ShardCount:    1,
			Limits:        Limits{Reorder: 1 << 24, Inbox: 1 << 24, Replication: 1 << 24},
			ClusterKey:    clusterKey,
			Random:        rand.Reader,
			Network:       n,
			Demand:        func(media.CameraID) media.Demand { return c.demand },
			Health:        func() mesh.Health { return n.health },
			LacksQuorum:   func() bool { return c.lacksQuorum },
			ListAddresses: func(media.CameraID) []string { return nil },
			Logger:        slog.New(slog.DiscardHandler),
		}).Shards()[0]
		c.nodes = append(c.nodes, n)
	}
	c.owner, c.replica, c.edge = c.nodes[0], c.nodes[1], c.nodes[2]
	c.applyEpoch(testCamera, 1)
	return c
}

func (c *testCluster) applyEpoch(camera media.CameraID, epoch media.Epoch) {
	committed := record.New(camera, c.key.Private.Public())
	committed.EnrolledSpool, committed.Configuration = enrolledSpool, record.Configuration{Epoch: epoch, Owner: c.owner.member, Replica: c.replica.member}
	for _, n := range c.nodes {
		n.group.ApplyUpdate(coordinator.Update{Camera: camera, Record: committed})
	}
	c.runFor(2 * PollInterval)
}

func (n *testNode) Self() mesh.Member                                             { return n.member }
func (n *testNode) IsPartitioned() bool                                           { return n == n.cluster.partitioned }
func (*testNode) OpenLink(mesh.NodeID)                                            {}
func (*testNode) QueueUsage(mesh.NodeID, mesh.Kind) float64                       { return 0 }
func (*testNode) ClusterTime() (media.Timestamp, time.Duration)                   { return 0, 0 }
func (*testNode) SetMembers(_ media.CameraID, _ media.Epoch, _, _, _ mesh.NodeID) {}
func (*testNode) PublishAccepted(media.Epoch, media.Delivery)                     {}
func (*testNode) RemoveCamera(media.CameraID)                                     {}
func (*testNode) SetConnected(media.CameraID, bool)                               {}

func (*testNode) EarliestLocal(_ mesh.Member, instant media.Instant) (media.Instant, bool) {
	return instant, true
}

func (n *testNode) ListNodeStates() (peers []mesh.PeerState) {
	for _, other := range n.cluster.nodes {
		if other != n {
			peers = append(peers, mesh.PeerState{
				Member: other.member, Reachable: other != n.cluster.unreachable, IsLate: other == n.cluster.late, Reaches: n.cluster.reachedByAll,
			})
		}
	}
	return peers
}

func (n *testNode) Publish(_ media.Epoch, delivery media.Delivery) {
	n.cluster.published = append(n.cluster.published, delivery.Sequence)
}

func (n *testNode) PublishRecovered(epoch media.Epoch, delivery media.Delivery) {
	n.Publish(epoch, delivery)
}

func (n *testNode) pollShard() {
	c := n.cluster
	n.ApplyEffects(n.Poll(c.now), &Outputs{
		SendDatagram: func(_ *udpsocket.Endpoint, data []byte) { c.replies = append(c.replies, bytes.Clone(data)) },
		AppendFrame:  func(media.Frame, media.Epoch) error { return nil },
		Fanout:       n,
		HandleReport: func(report coordinator.Report) { c.reports = append(c.reports, report) },
		SendMessage: func(to mesh.NodeID, kind mesh.Kind, parts ...[]byte) bool {
			c.sentKinds = append(c.sentKinds, kind)
			c.nodes[to-1].group.HandleMessage(n.member, kind, slices.Concat(parts...))
			return true
		},
	})
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now.Add(duration); c.now < end; {
		c.now = c.now.Add(PollInterval)
		for _, n := range c.nodes {
			n.pollShard()
		}
	}
}

func (c *testCluster) sendDatagram(data []byte) {
	c.edge.ReceiveDatagram(&udpsocket.Datagram{Data: data, ArrivedAt: c.now})
}

// exchangeDatagram returns the one reply to request.
func (c *testCluster) exchangeDatagram(request []byte) []byte {
	c.replies = nil
	c.sendDatagram(request)
	c.runFor(4 * PollInterval)
	require.Len(c.t, c.replies, 1)
	return c.replies[0]
}

func (c *testCluster) completeHandshake(hello wire.Hello) (wire.Welcome, *wire.Session) {
	initiator, err := wire.NewInitiator(c.key, 1, 0, hello, rand.Reader)
	require.NoError(c.t, err)
	reset, err := wire.ParseReset(c.exchangeDatagram(initiator.AppendHello(nil, 0)))
	require.NoError(c.t, err)
	initiator, err = wire.NewInitiator(c.key, 1, reset.Token, hello, rand.Reader)
	require.NoError(c.t, err)
	welcome, keys, err := initiator.ReadWelcome(c.exchangeDatagram(initiator.AppendHello(nil, 0)))
	require.NoError(c.t, err)
	return welcome, keys
}

// testAgent is the sending end of a session.
type testAgent struct {
	cluster *testCluster
	keys    *wire.Session
	sender  *bond.Sender
	next    media.Sequence
}

func (c *testCluster) connectAgent() *testAgent {
	return c.newAgent(c.completeHandshake(enrolledHello))
}

func (c *testCluster) newAgent(welcome wire.Welcome, keys *wire.Session) *testAgent {
	sender := bond.NewSender(bond.SenderConfig{
		ReadFrame: func(media.Sequence) (media.Frame, error) { return media.Frame{}, bond.ErrFramePending },
		OnDurable: func(media.SequenceRange) {},
	})
	sender.AddPath(c.now, 0, bond.NewModem(bond.ModemConfig{}))
	sender.NotePathAlive(c.now, 0, 0)
	sender.StartSession(c.now, bond.Session{})
	return &testAgent{c, keys, sender, media.NewSequence(welcome.Incarnation, 0)}
}

// sendKeyframe sends the next frame to the edge, and polls no node.
func (a *testAgent) sendKeyframe() media.Sequence {
	frame := media.Frame{Sequence: a.next, Flags: media.FlagKeyframe, Payload: []byte{1}}
	a.sender.Submit(a.cluster.now, bond.LiveFrame{Frame: frame, Index: uint64(a.next.Counter()), CapturedAt: a.cluster.now})
	a.next++
	a.exchangePackets()
	return frame.Sequence
}

func (a *testAgent) exchangePackets() {
	c := a.cluster
	for _, reply := range c.replies {
		if packet, err := a.keys.Decrypt(nil, reply); err == nil {
			require.NoError(c.t, a.sender.HandlePacket(c.now, packet))
		}
	}
	c.replies = nil
	buffer := make([]byte, wire.MaxPlaintextSize)
	for packet, isDue := a.sender.NextPacket(c.now, buffer); isDue; packet, isDue = a.sender.NextPacket(c.now, buffer) {
		data, err := a.keys.Encrypt(nil, packet)
		require.NoError(c.t, err)
		c.sendDatagram(data)
	}
}

// streamFor sends a frame every few polls for duration.
func (a *testAgent) streamFor(duration time.Duration) {
	for end := a.cluster.now.Add(duration); a.cluster.now < end; a.cluster.runFor(5 * PollInterval) {
		a.sendKeyframe()
	}
}
