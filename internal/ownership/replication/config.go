// Package replication moves frames from a camera's owner to its followers, which are the replica and the standby, and decides when a
// frame may be stored, published and acknowledged.
//
// A frame is stored or published only after a follower has accepted it under the owner's epoch, and acknowledged only after the owner
// and a follower have synced it. A member accepts only under the epoch of the last record that it has applied, so an epoch stops once
// its owner, or every follower, has promised a later one.
//
// A Replicator is a state machine: it does no I/O, reads no clock, starts no goroutine and does not
// depend on map order. It is not safe for concurrent use. Its methods append to an Effects.
package replication

import (
	"errors"
	"fmt"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	sweepInterval = 100 * time.Millisecond
	// probeTimeout is how long an owner waits for an acceptance before it asks what a follower has.
	probeTimeout = 200 * time.Millisecond
	// pendingTimeout is the age of the oldest unaccepted frame at which a camera's live frames are refused.
	pendingTimeout = 3 * time.Second
	// reportTimeout is how long an owner that has synced frames waits for a commit report before it probes.
	reportTimeout = time.Second
	// A frame that is not durable at two successive checks, settleInterval apart, is reported as dropped.
	settleInterval = 5 * time.Second
	// idleTimeout is the time without a live frame after which a camera's history is released.
	idleTimeout = 5 * time.Second
)

var (
	// ErrRetry reports that this process cannot grant a session now.
	ErrRetry = errors.New("camera has no running epoch on this node")
	// ErrEpochLimit reports an epoch that no incarnation can name.
	ErrEpochLimit = errors.New("camera has used all of its epochs; register it as a new camera")
	// ErrStaleEpoch reports backfill for an epoch that is not served, or a frame for one that this process does not own.
	ErrStaleEpoch = errors.New("epoch is not served or belongs to another process")
	// ErrOverloaded reports a frame that was shed. The camera sends it again as backfill.
	ErrOverloaded = errors.New("replication is overloaded")
	// ErrWithheld reports a frame that was captured while the camera's key was revoked.
	ErrWithheld = errors.New("capture time is withheld until a supervisor approves it")
	// ErrUnissuedSequence reports a frame whose incarnation the cluster has not issued.
	ErrUnissuedSequence = errors.New("sequence has an incarnation that was not issued")
)

// EpochTooLowError reports a Hello that only a later epoch can grant.
type EpochTooLowError struct{ MinEpoch media.Epoch }

func (e EpochTooLowError) Error() string { return fmt.Sprintf("session requires epoch %d", e.MinEpoch) }

// Network is the state of mesh.Mesh that a Replicator reads.
type Network interface {
	QueueUsage(to mesh.NodeID, kind mesh.Kind) float64
	EarliestLocal(member mesh.Member, instant media.Instant) (media.Instant, bool)
}

// Config configures a Replicator. Every field is required.
type Config struct {
	Self    mesh.Member
	Network Network
	// FindHealth returns nil for a member that is unreachable.
	FindHealth func(mesh.Member) *mesh.Health
	// CommitInterval is that of the stores.
	CommitInterval time.Duration
	// MemoryLimitBytes limits the unaccepted and unsynced frames and the histories of all cameras together.
	MemoryLimitBytes int64
}

// Statistics holds a Replicator's counters and gauges.
type Statistics struct {
	AcceptedFrames, DurableFrames, DroppedFrames uint64
	ShedLiveFrames, ShedBackfillFrames           uint64
	// StaleMessages counts messages for an epoch that is not running here.
	StaleMessages, MalformedMessages uint64
	// Retransmissions counts the times that a follower asked for frames again.
	Retransmissions uint64
	// StorageSwitches counts the changes of a camera's storing follower, and RepeatedCopies the frames whose second copy was sent late.
	StorageSwitches, RepeatedCopies uint64
	// FetchedFrames counts the frames that a new owner got from a follower.
	FetchedFrames uint64
	// TruncatedHistories counts the GOPs that were released early for lack of memory.
	TruncatedHistories uint64
	MemoryBytes        int64
}
