// Package repair keeps two copies of every frame within a subcluster. In rounds it compares the inventories of the nodes, publishes the
// result as a View, and copies what this node is responsible for. It also owns the catalog of all footage that was ever stored, and
// tells when a node can be removed.
//
// It imports media, store, archive and its driver, mesh, control, record, footage, peercall and retention. All methods of Service are
// safe for concurrent use. Run owns the goroutines that compare, copy, verify a drain and save the catalog.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// Config configures a Service. recording.Config describes the fields that it also has, and only those may be zero.
type Config struct {
	Store                *store.Store
	Mesh                 *mesh.Mesh
	Control              control.Store
	Nodes                *control.NodeTable
	Peers                *peercall.Caller
	Retention            *retention.Service
	Archive              *driver.Driver
	FindCamera           func(media.CameraID) (footage.Camera, bool)
	Records              RecordEditor
	RepairDelay          time.Duration
	RepairBytesPerSecond int64
	InventoryInterval    time.Duration
	Logger               *slog.Logger
	Registerer           prometheus.Registerer
}

// Service is one node's part in the repair of its subcluster.
type Service struct {
	config    Config
	self      mesh.NodeID
	nodes     *control.NodeTable
	peers     *peercall.Caller
	retention *retention.Service
	archive   *driver.Driver
	endpoints endpoints
	metrics   *metrics
	// latest is the result of the last comparison of inventories. It is never nil.
	latest atomic.Pointer[View]
	// verification is never nil.
	verification  atomic.Pointer[archiveVerification]
	expiredFrames expiredFrames
	inventoryLog  *inventoryLog
	reserve       spaceReserve
}

type endpoints struct {
	inventory     peercall.Endpoint[inventoryCursor, inventoryResponse]
	excerpts      peercall.SubclusterEndpoint[[]media.CameraID, map[media.CameraID]footage.Excerpt]
	evacuation    peercall.SubclusterEndpoint[mesh.NodeID, NodeStatus]
	removal       peercall.SubclusterEndpoint[mesh.NodeID, retention.DeletionPart]
	recorded      peercall.SubclusterEndpoint[[]media.CameraID, []media.CameraID]
	outsideCopies peercall.SubclusterEndpoint[[]media.CameraID, outsideCopies]
}

// New returns a Service whose first View has the catalog of config.Store.
func New(config Config) *Service {
	config.RepairDelay = cmp.Or(config.RepairDelay, DefaultRepairDelay)
	config.RepairBytesPerSecond = cmp.Or(config.RepairBytesPerSecond, DefaultRepairBytesPerSecond)
	config.InventoryInterval = cmp.Or(config.InventoryInterval, DefaultInventoryInterval)
	s := &Service{
		config: config, self: config.Peers.GetSelf(), nodes: config.Nodes, peers: config.Peers, retention: config.Retention, archive: config.Archive,
		inventoryLog: newInventoryLog(),
	}
	s.latest.Store(&View{Catalog: parseNewestCatalog(config.Store.LoadCatalogs(), s.peers.GetSubcluster()), catalogVersion: 1})
	s.verification.Store(&archiveVerification{IsPending: true})
	s.metrics = newMetrics(s)
	return s
}

// RegisterEndpoints adds the routes of s to the mesh.
func (s *Service) RegisterEndpoints() {
	const timeout = peercall.DelegationTimeout
	s.endpoints.inventory = peercall.RegisterEndpoint(s.peers, "inventory", peercall.DiskQueryTimeout, s.handleInventory)
	s.endpoints.excerpts = peercall.RegisterSubclusterEndpoint(s.peers, "excerpts", timeout, s.handleExcerpts)
	s.endpoints.recorded = peercall.RegisterSubclusterEndpoint(s.peers, "recorded", timeout, s.handleRecorded)
	s.endpoints.outsideCopies = peercall.RegisterSubclusterEndpoint(s.peers, "copies", timeout, s.handleOutsideCopies)
	s.endpoints.evacuation = peercall.RegisterSubclusterEndpoint(s.peers, "evacuation", timeout, s.handleEvacuation)
	s.endpoints.removal = peercall.RegisterSubclusterEndpoint(s.peers, "removal", timeout, s.handleRemoval)
	s.config.Mesh.Mux().HandleFunc("POST "+peercall.PathPrefix+copyFramesName+"/{subcluster}", s.handleCopyFrames)
}

// Run compares and repairs until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { s.runRepair(ctx) })
	group.Go(func() { s.runDrainVerification(ctx) })
	group.Go(func() { s.runFootageLists(ctx) })
	group.Go(func() { s.runCatalogWriter(ctx) })
	group.Wait()
}
