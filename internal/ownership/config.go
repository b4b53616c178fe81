package ownership

import (
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

type (
	// Record is a camera's ownership record. It must not be modified.
	Record = record.Record
	// Configuration names the processes that serve a camera, and their roles.
	Configuration = record.Configuration
	// Load counts the cameras of one node.
	Load = placement.Load
)

// The errors of Service's methods. The subpackages document them.
var (
	ErrUnknownCamera = coordinator.ErrUnknownCamera
	ErrRevoked       = record.ErrRevoked
	ErrUnknownSpool  = record.ErrUnknownSpool
	// ErrNoSuccessor reports a hand-over for which fewer than two other nodes are available.
	ErrNoSuccessor = errors.New("no two other nodes can take the cameras")
)

// Config configures a Service. Every field but Registerer is required.
type Config struct {
	Control control.Store
	Mesh    *mesh.Mesh
	// Health returns this node's own.
	Health func() mesh.Health
	// ApplyUpdate passes records and seals to the data plane, as coordinator.Effects describes. It runs under the
	// Service's lock, from New on, and must not block.
	ApplyUpdate func(coordinator.Update)
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// NewRecordOp returns the operation that creates the record of a new camera. It conflicts if the
// camera already has one.
func NewRecordOp(camera media.CameraID, publicKey wire.PublicKey) control.Op {
	return record.NewSwapOp(record.New(camera, publicKey))
}
