package shard

import (
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

// MessageKinds lists the mesh messages for Group.HandleMessage.
var MessageKinds = []mesh.Kind{
	mesh.KindUrgentUplink, mesh.KindUplink, mesh.KindDownlink, mesh.KindPriorityHint,
	mesh.KindUrgentReplication, mesh.KindReplication, mesh.KindBackfill,
}

// Network is the state of mesh.Mesh that shards read.
type Network interface {
	replication.Network
	Self() mesh.Member
	ListNodeStates() []mesh.PeerState
	OpenLink(mesh.NodeID)
	IsPartitioned() bool
	ClusterTime() (now media.Timestamp, uncertainty time.Duration)
}

// Limits holds the memory of all shards together, in bytes.
type Limits struct {
	// Reorder limits the frames that are being reassembled.
	Reorder int64
	// Inbox limits the datagrams and messages that wait for a poll.
	Inbox int64
	// Replication limits the frames that are not yet durable, and the GOPs that are kept for a failover.
	Replication int64
}

// Config configures a Group. Every field but UploadDirective and DesiredRevisions is required. The functions only read, and do not block.
type Config struct {
	ShardCount int
	Limits     Limits
	// CommitInterval is that of the store. Zero means store.DefaultCommitInterval.
	CommitInterval time.Duration
	ClusterKey     wire.PrivateKey
	Random         io.Reader
	Network        Network
	// Demand returns what the viewers of a camera that this node owns need.
	Demand func(media.CameraID) media.Demand
	// Health returns this node's own.
	Health func() mesh.Health
	// LacksQuorum reports whether other nodes may be changing the records without this node.
	LacksQuorum func() bool
	// ListAddresses returns the ingest addresses that a camera's agent should know, in the order in which it should try them.
	ListAddresses func(media.CameraID) []string
	// UploadDirective, unless it is nil, returns what a camera's agent is told. Call Group.ReviewCameras when it or Demand changes.
	UploadDirective func(media.CameraID) wire.UploadDirective
	// DesiredRevisions, unless it is nil, returns the revisions of a wire.Offer. Call Group.ReviewCameras when they change.
	DesiredRevisions func(media.CameraID) [wire.TopicCount]uint64
	// OwnAddress is this node's ingest address.
	OwnAddress string
	// AddressBook may be nil.
	AddressBook AddressBook
	Logger      *slog.Logger
}

// Group is the shards of one process. Its methods are safe for concurrent use and do not block. Their input
// takes effect in the next Poll of the camera's shard.
type Group struct {
	config        Config
	responder     *wire.Responder
	reorderBudget *receiver.Budget
	shards        []*Shard
	// completions maps a camera to the IDs of its requests that are uploaded, as a []uint32.
	completions     sync.Map
	idleCameraCount atomic.Int64
	// overloadedUntil is a media.Instant.
	overloadedUntil atomic.Int64
	drops           [DropReasonCount]atomic.Uint64
}

// NewGroup returns config.ShardCount shards that know no camera.
func NewGroup(config Config) *Group {
	g := &Group{
		config:        config,
		responder:     wire.NewResponder(config.ClusterKey, config.Random),
		reorderBudget: receiver.NewBudget(config.Limits.Reorder),
	}
	for index := range config.ShardCount {
		g.shards = append(g.shards, newShard(g, index))
	}
	return g
}

// Shards returns the shards by index.
func (g *Group) Shards() []*Shard { return g.shards }

// SelectShard returns the shard whose index is camera modulo the shard count.
func (g *Group) SelectShard(camera media.CameraID) *Shard {
	return g.shards[camera%media.CameraID(len(g.shards))]
}

// IsOverloaded reports whether a shard has recently refused live video.
func (g *Group) IsOverloaded(now media.Instant) bool { return int64(now) < g.overloadedUntil.Load() }

// IsReorderBudgetShort reports whether the reorder budget holds unwatched cameras back at this moment.
func (g *Group) IsReorderBudgetShort() bool { return g.reorderBudget.WithholdsLiveCredit() }

// ApplyUpdate passes on a record or a seal. A shard applies it before any input that it receives later.
func (g *Group) ApplyUpdate(update coordinator.Update) {
	g.SelectShard(update.Camera).inbox.edit(func(in *input) { in.updates = append(in.updates, update) })
}

// HandleCommit passes on the store's report of appended frames: synced if err is nil, lost otherwise.
func (g *Group) HandleCommit(commits []store.Commit, err error) {
	for _, commit := range commits {
		g.SelectShard(commit.Camera).inbox.edit(func(in *input) { in.commits = append(in.commits, commitResult{commit, err == nil}) })
	}
}

// SendNotice sends notice, unreliably, to the camera's agent if it has a session with this node.
func (g *Group) SendNotice(camera media.CameraID, notice wire.Notice) {
	g.SelectShard(camera).inbox.edit(func(in *input) { in.notices = append(in.notices, queuedNotice{camera, notice}) })
}

// HandleMessage passes on a mesh message of one of MessageKinds. It owns message as a mesh.Handler does.
func (g *Group) HandleMessage(from mesh.Member, kind mesh.Kind, message []byte) {
	switch kind {
	case mesh.KindUrgentUplink, mesh.KindUplink, mesh.KindDownlink:
		g.receiveRelayed(from, kind, message)
	case mesh.KindPriorityHint:
		if hint, ok := parsePriorityHint(message); ok {
			g.SelectShard(hint.camera).inbox.edit(func(in *input) { in.hints = append(in.hints, hint) })
		}
	default:
		if camera := replication.ParseCamera(message); camera == 0 {
			g.CountDrops(DropMalformed, 1)
		} else if !g.SelectShard(camera).inbox.pushMessage(from, kind, message) {
			g.CountDrops(DropQueueFull, 1)
		}
	}
}
