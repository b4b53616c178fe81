package ownership

import (
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/wire"
)

// DefaultMemoryLimitBytes is the default of Config.MemoryLimitBytes.
const DefaultMemoryLimitBytes = 256 << 20

type (
	// Record is a camera's ownership record. It must not be modified.
	Record = record.Record
	// Pair names the two processes of one epoch.
	Pair = record.Pair
	// Grant holds the terms of a session.
	Grant = replication.Grant
	// Load counts the cameras of one node.
	Load = placement.Load
)

// The errors of Service's methods. The subpackages document them.
var (
	ErrUnknownCamera    = coordinator.ErrUnknownCamera
	ErrWrongKey         = coordinator.ErrWrongKey
	ErrRevoked          = record.ErrRevoked
	ErrUnknownSpool     = record.ErrUnknownSpool
	ErrRetry            = replication.ErrRetry
	ErrStaleEpoch       = replication.ErrStaleEpoch
	ErrOverloaded       = replication.ErrOverloaded
	ErrWithheld         = replication.ErrWithheld
	ErrUnissuedSequence = replication.ErrUnissuedSequence
	// ErrNoSuccessor reports a hand-over for which fewer than two other nodes are available.
	ErrNoSuccessor = errors.New("no two other nodes can take the cameras")
)

// Request is an authenticated Hello.
type Request struct {
	PublicKey wire.PublicKey
	wire.Hello
}

// Mesh is the part of mesh.Mesh that a Service uses.
type Mesh interface {
	replication.Network
	Self() mesh.Member
	Peers() []mesh.PeerState
	Handle(kind mesh.Kind, handler mesh.Handler)
	OnPeerChange(observer func(mesh.PeerState))
	ClusterTime() (media.Timestamp, time.Duration)
}

// Config configures a Service. Control, Mesh and Store are required. The callbacks run under the
// Service's lock, from New on: they must not block, and must call no method but Lookup and IsOverloaded.
type Config struct {
	Control control.Store
	Mesh    Mesh
	// Store must report its commits to Service.HandleCommit.
	Store replication.Store
	// MemoryLimitBytes limits the unaccepted frames and the retained GOPs together.
	MemoryLimitBytes int64

	// GetHealth returns what this node's heartbeats say of it.
	GetHealth func() mesh.Health
	// OnRecord reports each newer record, after Lookup returns it.
	OnRecord func(*Record)
	// replication.Config documents the remaining callbacks.
	OnDurable  func(media.CameraID, media.Epoch, media.SequenceRange)
	OnDropped  func(media.CameraID, media.Epoch, media.SequenceRange)
	OnEpochEnd func(media.CameraID, media.Epoch)
	Publish    func(media.Epoch, media.Delivery)
	IsWatched  func(media.CameraID) bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (c *Config) setDefaults() {
	if c.MemoryLimitBytes == 0 {
		c.MemoryLimitBytes = DefaultMemoryLimitBytes
	}
	if c.GetHealth == nil {
		c.GetHealth = func() mesh.Health { return mesh.Health{} }
	}
	if c.OnRecord == nil {
		c.OnRecord = func(*Record) {}
	}
	if c.OnDurable == nil {
		c.OnDurable = func(media.CameraID, media.Epoch, media.SequenceRange) {}
	}
	if c.OnDropped == nil {
		c.OnDropped = func(media.CameraID, media.Epoch, media.SequenceRange) {}
	}
	if c.OnEpochEnd == nil {
		c.OnEpochEnd = func(media.CameraID, media.Epoch) {}
	}
	if c.Publish == nil {
		c.Publish = func(media.Epoch, media.Delivery) {}
	}
	if c.IsWatched == nil {
		c.IsWatched = func(media.CameraID) bool { return false }
	}
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
}

// NewRecordOp returns the operation that creates the record of a new camera. It conflicts if the
// camera already has one.
func NewRecordOp(camera media.CameraID, publicKey wire.PublicKey) control.Op {
	return record.NewSwapOp(record.New(camera, publicKey))
}
