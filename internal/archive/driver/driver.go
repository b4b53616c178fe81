// Package driver runs the archive in a cluster. It schedules the steps of package archive (upload, eviction, deletion, comparison and
// the exchange of holds and rules), reports their state, and routes each query to a node whose index can answer it.
//
// It imports archive, media, store, mesh, control, and footage, peercall and retention of recording. All methods of Driver are
// safe for concurrent use. Run owns one goroutine for each task.
package driver

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// Config configures a Driver. All fields are required.
type Config struct {
	Settings  Settings
	Store     *store.Store
	Mesh      *mesh.Mesh
	Control   control.Store
	Nodes     *control.NodeTable
	Peers     *peercall.Caller
	Retention *retention.Service
	// GetComparison and the functions after it answer from the last comparison of this subcluster's inventories.
	GetComparison    func() *Comparison
	ListStorageNodes func() []control.NodeInfo
	ListEstimates    func(media.CameraID) store.Estimates
	Logger           *slog.Logger
}

// Driver is one node's part in running the archive.
type Driver struct {
	config    Config
	self      mesh.NodeID
	nodes     *control.NodeTable
	peers     *peercall.Caller
	retention *retention.Service
	archive   *archive.Archive
	endpoints archiveEndpoints
	// revision is that of the archive's head in the control state.
	revision  atomic.Int64
	stopWatch func()
	// upload is nil between successful uploads.
	upload          atomic.Pointer[uploadState]
	isUploadTooSlow atomic.Bool
	// isPolicyUnchanged is set while no hold, rule or camera has changed since the last call of archive.Archive.SavePolicy.
	isPolicyUnchanged atomic.Bool
	// maintenanceErrors maps the description of each failing task to its error text.
	maintenanceErrors sync.Map
}

// New returns a Driver that follows the control state until the context of Run ends. It calls no function of config.
func New(config Config) *Driver {
	config.Settings.ObjectDuration = cmp.Or(config.Settings.ObjectDuration, DefaultObjectDuration)
	d := &Driver{
		config: config, self: config.Peers.GetSelf(), nodes: config.Nodes, peers: config.Peers, retention: config.Retention, archive: config.Settings.Archive,
	}
	d.stopWatch = config.Control.Watch(archive.HeadKey, func(update control.Update) {
		for _, entry := range update.Entries {
			d.revision.Store(int64(entry.Revision))
		}
	})
	return d
}

// RegisterEndpoints adds the routes of d to the mesh. The functions of Config must be ready.
func (d *Driver) RegisterEndpoints() { d.endpoints = d.registerArchiveEndpoints() }
