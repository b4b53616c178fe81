// Package replication moves frames from a camera's owner to its replica, and decides when a frame
// may be stored, published and acknowledged.
//
// The owner stores or publishes a frame only after the replica has accepted it under the same epoch,
// and acknowledges it only after both have synced it. A seal on either member therefore stops the epoch.
//
// A Replicator is a state machine: it does no I/O, reads no clock, starts no goroutine and does not
// depend on map order. It is not safe for concurrent use, and no effect may call back into it.
package replication

import (
	"errors"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	sweepInterval = 100 * time.Millisecond
	// probeTimeout is how long an owner waits for an acceptance before it asks what the replica has.
	probeTimeout = 200 * time.Millisecond
	// pendingTimeout is the age of the oldest unaccepted frame at which a camera's live frames are refused.
	pendingTimeout = 3 * time.Second
	// settleInterval is the period of the check for lost commit reports. A frame that is not durable
	// at two successive checks is reported as dropped.
	settleInterval = 5 * time.Second
	// idleTimeout is the time without a live frame after which a camera's history is released.
	idleTimeout = 5 * time.Second
)

var (
	// ErrRetry reports that this process cannot grant a session now.
	ErrRetry = errors.New("camera has no running epoch on this node")
	// ErrIncarnationsExhausted reports that the epoch must change before another run is admitted.
	ErrIncarnationsExhausted = errors.New("epoch has issued all of its incarnations")
	// ErrEpochLimit reports an epoch that no incarnation can name.
	ErrEpochLimit = errors.New("camera has used all of its epochs; register it as a new camera")
	// ErrStaleEpoch reports a frame for an epoch that is sealed or that this process does not own.
	ErrStaleEpoch = errors.New("epoch is sealed or belongs to another process")
	// ErrOverloaded reports a frame that was shed. The camera sends it again as backfill.
	ErrOverloaded = errors.New("replication is overloaded")
	// ErrWithheld reports a frame that was captured while the camera's key was revoked.
	ErrWithheld = errors.New("capture time is withheld until a supervisor approves it")
	// ErrUnissuedSequence reports a frame whose incarnation the cluster has not issued.
	ErrUnissuedSequence = errors.New("sequence has an incarnation that was not issued")
)

// Network is the part of mesh.Mesh that a Replicator uses.
type Network interface {
	Send(to mesh.NodeID, kind mesh.Kind, parts ...[]byte) bool
	GetQueueUsage(to mesh.NodeID, kind mesh.Kind) float64
	EarliestLocal(member mesh.Member, instant media.Instant) (media.Instant, bool)
}

// Store is the part of store.Store that a Replicator uses. Its commits go to HandleCommit.
type Store interface {
	Append(frame media.Frame, epoch media.Epoch) error
}

// Config configures a Replicator. Every field is required.
type Config struct {
	Self    mesh.Member
	Network Network
	Store   Store
	// MemoryLimitBytes limits the unaccepted frames and the histories of all cameras together.
	MemoryLimitBytes int64
	// OnDurable reports submitted frames that both members have synced.
	OnDurable func(media.CameraID, media.Epoch, media.SequenceRange)
	// OnDropped reports submitted frames that will not be reported as durable unless submitted again.
	OnDropped func(media.CameraID, media.Epoch, media.SequenceRange)
	// OnEpochEnd reports, once, that an epoch that this process owned takes no more frames.
	OnEpochEnd func(media.CameraID, media.Epoch)
	// Publish receives each accepted live frame on the owner, in rising order within its series.
	// A replica that is promoted first passes it the history of the epoch that has ended.
	Publish func(media.Epoch, media.Delivery)
	// IsWatched reports whether a camera that this process owns has a viewer.
	IsWatched func(media.CameraID) bool
}

// Statistics holds a Replicator's counters and gauges.
type Statistics struct {
	AcceptedFrames, DurableFrames, DroppedFrames uint64
	ShedLiveFrames, ShedBackfillFrames           uint64
	// StaleMessages counts messages for an epoch that is not running here.
	StaleMessages, MalformedMessages uint64
	// Retransmissions counts the times that a replica asked for frames again.
	Retransmissions uint64
	// TruncatedHistories counts the GOPs that were released early for lack of memory.
	TruncatedHistories uint64
	MemoryBytes        int64
}
