// Package recording presents the stores of all nodes and the archive as one recording. It answers the queries (replay, timelines,
// position search and export), and assembles the rest. Each of these imports only those before it:
//
//	footage         vocabulary, and the pure function from evidence to a timeline
//	peercall        requests to nodes and subclusters
//	retention       periods, legal holds and deletion
//	archive/driver  the archive's tasks and queries
//	repair          comparison of inventories, the catalog, and second copies
//
// All methods of Service are safe for concurrent use. Run owns the goroutines of all parts.
package recording

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// Defaults for the zero values of Config.
const ()

// Config configures a Service. Store, Mesh, Control, ExportKey, FindCamera and Archive are required.
type Config struct {
	Store   *store.Store
	Mesh    *mesh.Mesh
	Control control.Store
	// ExportKey signs export manifests.
	ExportKey ed25519.PrivateKey
	// FindCamera returns a camera from a cache of Control. Footage of a camera for which it returns
	// false is never deleted.
	FindCamera func(media.CameraID) (footage.Camera, bool)
	// Records is required in a cluster with several subclusters.
	Records repair.RecordEditor
	// ReadClocks defaults to the monotonic clock and the cluster time of Mesh.
	ReadClocks func() retention.ClockReading
	// ReadUptime identifies the host's boot. An empty bootID, the default, means that it is unknown.
	ReadUptime func() (bootID string, uptime time.Duration)
	// GetBacklog returns a camera's last report, or the zero Backlog if there is none.
	GetBacklog func(context.Context, media.CameraID) footage.Backlog
	// ListWaitingBacklogs yields the reports of the cameras that defer their footage or are offline. It is called only on the
	// nodes of ListIndexNodes, which defaults to this one.
	ListWaitingBacklogs func(context.Context) iter.Seq2[media.CameraID, footage.Backlog]
	ListIndexNodes      func() []mesh.NodeID
	// ListDeferredFixes returns the latest position of each camera that this node owns and that defers its footage. One goroutine calls it.
	ListDeferredFixes func() []Fix
	// RepairDelay is how long a node may be absent before its copies are replaced.
	RepairDelay time.Duration
	// RepairBytesPerSecond limits what this node sends for repair.
	RepairBytesPerSecond int64
	// InventoryInterval is the least time between two comparisons of the nodes' inventories.
	InventoryInterval time.Duration
	// RetentionInterval is the time between two searches for expired footage.
	RetentionInterval time.Duration
	Archive           driver.Settings

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// The aliases give the embedded fields of Service different names.
type (
	retentionService = retention.Service
	repairService    = repair.Service
)

// Service is one node's access to the recordings of the whole cluster. It has the methods of its parts.
type Service struct {
	*retentionService
	*repairService
	*driver.Driver

	config    Config
	self      mesh.NodeID
	nodes     *control.NodeTable
	peers     *peercall.Caller
	endpoints endpoints
	pacer     *readPacer
	// startingReplays counts the replays that have not yet read their first frames.
	startingReplays             atomic.Int64
	replayedBytes, holderErrors prometheus.Counter
	knownSpeech                 knownSpeech
}

// New returns a Service and adds its routes to the mesh.
func New(config Config) (*Service, error) {
	if config.Store == nil || config.Mesh == nil || config.Control == nil || config.FindCamera == nil || config.Archive.Archive == nil ||
		len(config.ExportKey) != ed25519.PrivateKeySize {
		return nil, errors.New("create recording service: Store, Mesh, Control, ExportKey, FindCamera and Archive are required")
	}
	config.RetentionInterval = cmp.Or(config.RetentionInterval, retention.DefaultInterval)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.GetBacklog == nil {
		config.GetBacklog = func(context.Context, media.CameraID) footage.Backlog { return footage.Backlog{} }
	}
	if config.ListWaitingBacklogs == nil {
		config.ListWaitingBacklogs = func(context.Context) iter.Seq2[media.CameraID, footage.Backlog] {
			return maps.All(map[media.CameraID]footage.Backlog{})
		}
	}
	if config.ListIndexNodes == nil {
		config.ListIndexNodes = func() []mesh.NodeID { return []mesh.NodeID{config.Mesh.Self().Node} }
	}
	if config.ReadUptime == nil {
		config.ReadUptime = func() (string, time.Duration) { return "", 0 }
	}
	if config.ReadClocks == nil {
		config.ReadClocks = func() retention.ClockReading {
			now, uncertainty := config.Mesh.ClusterTime()
			return retention.ClockReading{Instant: media.Now(), ClusterTime: now, Uncertainty: uncertainty}
		}
	}
	s := &Service{
		config: config,
		self:   config.Mesh.Self().Node,
		nodes:  control.NewNodeTable(config.Control, config.Logger, nil),
		pacer:  newReadPacer(),
	}
	factory := promauto.With(config.Registerer)
	s.replayedBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "fieldcam_recording_replayed_bytes_total", Help: "Bytes read for replays and exports that this node served."})
	s.holderErrors = factory.NewCounter(prometheus.CounterOpts{
		Name: "fieldcam_recording_holder_errors_total", Help: "Reads for replay or export that one holder could not complete."})
	s.buildParts()
	// A request can arrive as soon as its route exists, and its handler may call the endpoints of an earlier line.
	s.Driver.RegisterEndpoints()
	s.repairService.RegisterEndpoints()
	s.registerEndpoints()
	s.retentionService.RegisterEndpoints()
	return s, nil
}

func (s *Service) buildParts() {
	config := &s.config
	s.peers = peercall.NewCaller(config.Mesh, s.nodes)
	s.retentionService = retention.New(retention.Config{
		Store: config.Store, Control: config.Control, Peers: s.peers, Footage: s, FindCamera: config.FindCamera,
		ReadClocks: config.ReadClocks, ReadUptime: config.ReadUptime, ListWaitingBacklogs: config.ListWaitingBacklogs,
		ListIndexNodes: config.ListIndexNodes, RetentionInterval: config.RetentionInterval, Logger: config.Logger,
	})
	s.Driver = driver.New(driver.Config{
		Settings: config.Archive, Store: config.Store, Mesh: config.Mesh, Control: config.Control, Nodes: s.nodes, Peers: s.peers,
		Retention: s.retentionService, Logger: config.Logger,
		GetComparison:    func() *driver.Comparison { return &s.GetView().Comparison },
		ListStorageNodes: func() []control.NodeInfo { return s.ListStorageNodes() },
		ListEstimates:    func(camera media.CameraID) store.Estimates { return s.ListEstimates(camera) },
	})
	s.repairService = repair.New(repair.Config{
		Store: config.Store, Mesh: config.Mesh, Control: config.Control, Nodes: s.nodes, Peers: s.peers, Retention: s.retentionService,
		Archive: s.Driver, FindCamera: config.FindCamera, Records: config.Records, RepairDelay: config.RepairDelay,
		RepairBytesPerSecond: config.RepairBytesPerSecond, InventoryInterval: config.InventoryInterval, Logger: config.Logger, Registerer: config.Registerer,
	})
}

// Run repairs, applies retention and maintains the archive until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { s.repairService.Run(ctx) })
	group.Go(func() { s.retentionService.Run(ctx) })
	group.Go(func() { s.Driver.Run(ctx) })
	group.Go(func() { s.runFixMaintenance(ctx) })
	if s.config.ListDeferredFixes != nil {
		group.Go(func() { s.runFixSampler(ctx) })
	}
	group.Go(func() { s.pacer.run(ctx) })
	group.Wait()
	s.nodes.Close()
	s.Close()
	return nil
}
