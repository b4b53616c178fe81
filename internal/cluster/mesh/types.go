package mesh

import (
	"math/rand/v2"

	"example.com/fieldcam/internal/cluster/control"
)

// NodeID names a node for as long as it belongs to the cluster. IDs start at 1.
type NodeID = control.NodeID

// ProcessID is drawn at random each time a node starts. It is never zero.
type ProcessID uint64

// NewProcessID draws the ID of this process.
func NewProcessID() ProcessID { return ProcessID(rand.Uint64() | 1) }

// Member is one process of one node. The zero value means none.
type Member struct {
	Node    NodeID    `json:"node"`
	Process ProcessID `json:"process,string"`
}

// Health is what a node says of itself in every heartbeat.
type Health struct {
	// DiskStalled is set while the node cannot complete an fdatasync.
	DiskStalled bool
	// DiskFull is set while the node has no room for recordings.
	DiskFull bool
	// StateDiskFailed is set while state_directory is full, stalled or failed. That does not affect recordings.
	StateDiskFailed bool `cbor:",omitempty"`
	// Overloaded is set while the node sheds ingest load.
	Overloaded bool
	// OverCapacity is set once that has lasted, while its cameras fall behind and most nodes have room.
	OverCapacity bool `cbor:",omitempty"`
	// LacksReorderMemory is set while the node's reorder budget lastingly holds unwatched cameras back.
	LacksReorderMemory bool `cbor:",omitempty"`
	// Stopping is set while the node hands over its cameras before it exits.
	Stopping bool
	// LacksQuorum is set while the node reaches no etcd member that has a leader.
	LacksQuorum bool `cbor:",omitempty"`
	// Degraded is set while the node is much slower than the rest. Each node of its subcluster computes it from the others' reports.
	Degraded bool `cbor:",omitempty"`
	// Stalling is set while the node's process pauses far more than enough others of its subcluster. It stays in service.
	Stalling bool `cbor:",omitempty"`
	// HasViewerQueue is set while the node's viewers cause a queue at its port, or would without a limit.
	HasViewerQueue bool `cbor:",omitempty"`
	// ReducesFeeds is set once that limit has kept feeds below their full rate for several seconds.
	ReducesFeeds bool `cbor:",omitempty"`
}

// IsWritable reports whether the node's store accepts frames.
func (h Health) IsWritable() bool { return !h.DiskFull && !h.DiskStalled }

// PeerState is this node's view of another node.
type PeerState struct {
	// Member.Process is that of the newest process heard from, or zero.
	Member Member
	// Reachable is set while every lane is connected and heartbeat round trips complete.
	Reachable bool
	// Health and Reaches are from the peer's latest heartbeat.
	Health Health
	// Reaches lists the nodes that the peer finds reachable over permanent links, in rising order.
	Reaches []NodeID
	// LatePeers lists those of them that the peer finds late. Observers get no call for it.
	LatePeers []NodeID
	// Disconnects rises whenever messages to or from the peer may have been lost.
	Disconnects uint64
	// IsConnecting is set from the opening of a link on demand until its first round trip, failure or timeout.
	IsConnecting bool
	// IsClosed tells an observer that the node has left its list.
	IsClosed bool
	// IsReported is set if the state comes from the voters.
	IsReported bool
	// IsLate is set once the peer has missed its latest heartbeats, before it is suspected. Only OnLatenessChange reports it.
	IsLate bool
	// WentSilent is set if the peer became unreachable while its connections were open. Observers get no call for it.
	WentSilent bool
	// SlowPeers lists the nodes that the peer reports as much slower than its others. IsSlow is this node's own report of the
	// peer, and is set only in Links. Observers get no call for either.
	SlowPeers []NodeID
	IsSlow    bool
	// isStale is set if the link is quiet, or has just stopped being so.
	isStale bool
}

// Handler receives a message in the event loop, and must not block. It owns message, except that relayed datagrams
// are valid only during the call.
type Handler = func(from Member, message []byte)
