package agenttest

import (
	"crypto/rand"
	"log/slog"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const memoryLimitBytes = 64 << 20

// node is one shard, with a perfect network and no viewer.
type node struct {
	*shard.Shard
	group  *shard.Group
	owner  *Owner
	member mesh.Member
	peers  []mesh.PeerState
	// published holds the live frames of the current poll.
	published media.SequenceSet
}

func newNode(o *Owner, member mesh.Member) *node {
	n := &node{owner: o, member: member}
	for index := range mesh.NodeID(o.NodeCount) {
		if peer := (mesh.Member{Node: index + 1, Process: member.Process}); peer != member {
			n.peers = append(n.peers, mesh.PeerState{Member: peer, Reachable: true})
		}
	}
	n.group = shard.NewGroup(shard.Config{
		ShardCount:       1,
		Limits:           shard.Limits{Reorder: memoryLimitBytes, Inbox: memoryLimitBytes, Replication: memoryLimitBytes},
		ClusterKey:       o.clusterKey,
		Random:           rand.Reader,
		Network:          n,
		Demand:           func(media.CameraID) media.Demand { return o.Demand },
		Health:           func() mesh.Health { return mesh.Health{} },
		LacksQuorum:      func() bool { return o.LacksQuorum },
		ListAddresses:    func(media.CameraID) []string { return o.Addresses },
		UploadDirective:  func(media.CameraID) wire.UploadDirective { return o.Directive },
		DesiredRevisions: func(media.CameraID) [wire.TopicCount]uint64 { return o.DesiredRevisions },
		OwnAddress:       o.OwnerAddress,
		Logger:           slog.New(slog.DiscardHandler),
	})
	n.Shard = n.group.Shards()[0]
	return n
}

func (n *node) Self() mesh.Member                                             { return n.member }
func (n *node) ListNodeStates() []mesh.PeerState                              { return n.peers }
func (*node) IsPartitioned() bool                                             { return false }
func (*node) OpenLink(mesh.NodeID)                                            {}
func (*node) QueueUsage(mesh.NodeID, mesh.Kind) float64                       { return 0 }
func (*node) SetMembers(_ media.CameraID, _ media.Epoch, _, _, _ mesh.NodeID) {}
func (*node) PublishAccepted(media.Epoch, media.Delivery)                     {}
func (*node) SetConnected(media.CameraID, bool)                               {}
func (*node) RemoveCamera(media.CameraID)                                     {}

func (n *node) Publish(_ media.Epoch, delivery media.Delivery) {
	n.published.AddSequence(delivery.Sequence)
}

func (n *node) PublishRecovered(epoch media.Epoch, delivery media.Delivery) {
	n.Publish(epoch, delivery)
}

func (n *node) ClusterTime() (media.Timestamp, time.Duration) {
	return n.owner.ToClusterTime(n.owner.now), 0
}

func (*node) EarliestLocal(_ mesh.Member, instant media.Instant) (media.Instant, bool) {
	return instant, true
}
