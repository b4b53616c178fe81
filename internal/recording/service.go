// Package recording presents the stores of all nodes and the archive as one recording: replay, timelines, position
// search and export. It also keeps two copies of every frame, and applies retention and legal holds.
//
// It imports media, store, archive, mesh, control and record. All methods of Service are safe for concurrent use. Run
// owns the goroutines that repair, apply retention, save the catalog, pace reads and maintain the archive.
package recording

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/store"
)

// Defaults for the zero values of Config.
const (
	DefaultRepairDelay          = 30 * time.Second
	DefaultRepairBytesPerSecond = 64 << 20
	DefaultInventoryInterval    = 2 * time.Second
	DefaultRetentionInterval    = 10 * time.Second
	DefaultMaxReplays           = 200
	DefaultMaxExports           = 4
)

// Config configures a Service. Store, Mesh, Control, ExportKey, FindCamera and Archive are required.
type Config struct {
	Store   *store.Store
	Mesh    *mesh.Mesh
	Control control.Store
	// ExportKey signs export manifests.
	ExportKey ed25519.PrivateKey
	// FindCamera returns a camera from a cache of Control. Footage of a camera for which it returns
	// false is never deleted.
	FindCamera func(media.CameraID) (Camera, bool)
	// Records is required in a cluster with several subclusters.
	Records RecordEditor
	// ReadClocks defaults to the monotonic clock and the cluster time of Mesh.
	ReadClocks func() ClockReading
	// ReadUptime identifies the host's boot. An empty bootID, the default, means that it is unknown.
	ReadUptime func() (bootID string, uptime time.Duration)
	// GetBacklog returns a camera's last report, or the zero Backlog if there is none.
	GetBacklog func(context.Context, media.CameraID) Backlog
	// ListWaitingBacklogs yields the reports of the cameras that defer their footage or are offline. It is called only on the
	// nodes of ListIndexNodes, which defaults to this one.
	ListWaitingBacklogs func(context.Context) iter.Seq2[media.CameraID, Backlog]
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
	// MaxReplays limits the concurrent replays of this node. Each takes under 1 MiB at ordinary frame
	// sizes, most of it on the holder.
	MaxReplays int64
	// MaxExports limits the concurrent exports of this node. Each takes up to about 25 MiB.
	MaxExports int64
	Archive    ArchiveConfig

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Camera is what the control state says about a camera.
type Camera struct {
	Group string
	// FormerGroups has the cluster time at which the camera last left each group.
	FormerGroups map[string]media.Timestamp
	// CreatedAt is zero if it is not known.
	CreatedAt media.Timestamp
	// HasUnusedKey is set while no device has connected with the current stream key.
	HasUnusedKey bool
	// SharedKeyEnd is the time before which several devices may have captured, so that one's pause proves nothing.
	SharedKeyEnd media.Timestamp
	// Record is the camera's ownership record, or nil.
	Record *record.Record
}

// Backlog is what a camera last said about the frames that it has not uploaded.
type Backlog struct {
	ReportedAt media.Timestamp
	// Pending covers the capture times of those frames.
	Pending []media.TimeRange
	Bytes   int64
	// IdleSince is the time after which the camera has captured no main video, or zero if that is not known.
	IdleSince media.Timestamp
	// HasSourceEnded says that the camera's gateway had no source at ReportedAt, so no later footage is expected.
	HasSourceEnded bool
	// LastContact can be later than ReportedAt, since a camera that uploads on demand reports rarely.
	LastContact media.Timestamp
}

// Service is one node's access to the recordings of the whole cluster.
type Service struct {
	config                Config
	self                  mesh.NodeID
	nodes                 *control.NodeTable
	rules                 *control.Table[RetentionRule]
	cutoffs               *control.Table[media.Timestamp]
	holds                 *holdTable
	clock                 *deletionClock
	stopRestoreWatch      func()
	hasUnconfirmedRestore atomic.Bool
	keyframes             keyframeCache
	endpoints             endpoints
	replaySlots           *semaphore.Weighted
	exportSlots           *semaphore.Weighted
	pacer                 readPacer
	outages               *outageTracker
	metrics               *metrics
	// startingReplays counts the replays that have not yet read their first frames.
	startingReplays atomic.Int64
	// latest is the result of the last comparison of inventories. It is never nil.
	latest atomic.Pointer[clusterView]
	// verification is never nil.
	verification  atomic.Pointer[archiveVerification]
	expiredFrames expiredFrames
	inventoryLog  *inventoryLog
	reserve       spaceReserve

	archive            *archive.Archive
	archiveRevision    atomic.Int64
	stopArchiveWatch   func()
	lastDeletionPolicy atomic.Pointer[store.Policy]
	// upload is nil between successful uploads.
	upload          atomic.Pointer[uploadState]
	isUploadTooSlow atomic.Bool
	// isPolicyUnchanged is set while no hold, rule or camera has changed since the last call of archive.Archive.SavePolicy.
	isPolicyUnchanged atomic.Bool
	// maintenanceErrors maps the description of each failing task of the archive to its error text.
	maintenanceErrors sync.Map
}

// New returns a Service and adds its routes to the mesh.
func New(config Config) (*Service, error) {
	if config.Store == nil || config.Mesh == nil || config.Control == nil || config.FindCamera == nil || config.Archive.Archive == nil ||
		len(config.ExportKey) != ed25519.PrivateKeySize {
		return nil, errors.New("create recording service: Store, Mesh, Control, ExportKey, FindCamera and Archive are required")
	}
	config.RepairDelay = cmp.Or(config.RepairDelay, DefaultRepairDelay)
	config.RepairBytesPerSecond = cmp.Or(config.RepairBytesPerSecond, DefaultRepairBytesPerSecond)
	config.InventoryInterval = cmp.Or(config.InventoryInterval, DefaultInventoryInterval)
	config.RetentionInterval = cmp.Or(config.RetentionInterval, DefaultRetentionInterval)
	config.MaxReplays = cmp.Or(config.MaxReplays, DefaultMaxReplays)
	config.MaxExports = cmp.Or(config.MaxExports, DefaultMaxExports)
	config.Archive.ObjectDuration = cmp.Or(config.Archive.ObjectDuration, DefaultObjectDuration)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.GetBacklog == nil {
		config.GetBacklog = func(context.Context, media.CameraID) Backlog { return Backlog{} }
	}
	if config.ListWaitingBacklogs == nil {
		config.ListWaitingBacklogs = func(context.Context) iter.Seq2[media.CameraID, Backlog] {
			return maps.All(map[media.CameraID]Backlog{})
		}
	}
	if config.ListIndexNodes == nil {
		config.ListIndexNodes = func() []mesh.NodeID { return []mesh.NodeID{config.Mesh.Self().Node} }
	}
	if config.ReadUptime == nil {
		config.ReadUptime = func() (string, time.Duration) { return "", 0 }
	}
	if config.ReadClocks == nil {
		config.ReadClocks = func() ClockReading {
			now, uncertainty := config.Mesh.ClusterTime()
			return ClockReading{media.Now(), now, uncertainty}
		}
	}
	bootAnchors := control.TableConfig[bootAnchor]{Store: config.Control, Schema: bootAnchorSchema, Logger: config.Logger}
	checkpoints := control.TableConfig[clockCheckpoint]{Store: config.Control, Schema: checkpointSchema, Logger: config.Logger}
	s := &Service{
		pacer:        newReadPacer(),
		inventoryLog: newInventoryLog(),
		outages:      newOutageTracker(config.Mesh),
		config:       config,
		archive:      config.Archive.Archive,
		self:         config.Mesh.Self().Node,
		nodes:        control.NewNodeTable(config.Control, config.Logger, nil),
		rules:        control.NewTable(control.TableConfig[RetentionRule]{Store: config.Control, Schema: ruleSchema, Logger: config.Logger}),
		cutoffs:      control.NewTable(control.TableConfig[media.Timestamp]{Store: config.Control, Schema: cutoffSchema, Logger: config.Logger}),
		holds:        newHoldTable(config.Control),
		keyframes:    keyframeCache{bounds: map[media.CameraID]map[media.Timestamp]keyframeBound{}},
		replaySlots:  semaphore.NewWeighted(config.MaxReplays),
		exportSlots:  semaphore.NewWeighted(config.MaxExports),
	}
	s.clock = &deletionClock{store: config.Control, readClocks: config.ReadClocks, checkpoints: control.NewTable(checkpoints),
		nodeKey: fmt.Sprint(s.self), bootAnchors: control.NewTable(bootAnchors), readUptime: config.ReadUptime,
		rules: s.rules}
	s.stopRestoreWatch = config.Control.Watch(control.RestoreSchema.Prefix, func(update control.Update) {
		for _, entry := range update.Entries {
			s.hasUnconfirmedRestore.Store(entry.Exists())
		}
	})
	s.stopArchiveWatch = config.Control.Watch(archive.HeadKey, func(update control.Update) {
		for _, entry := range update.Entries {
			s.archiveRevision.Store(int64(entry.Revision))
		}
	})
	s.latest.Store(&clusterView{catalog: parseNewestCatalog(config.Store.LoadCatalogs(), s.getSubcluster()), catalogVersion: 1})
	s.verification.Store(&archiveVerification{IsPending: true})
	s.metrics = newMetrics(s)
	s.registerEndpoints()
	return s, nil
}

// Run repairs and applies retention until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { s.runRepair(ctx) })
	group.Go(func() { s.runDrainVerification(ctx) })
	group.Go(func() { s.runFootageLists(ctx) })
	group.Go(func() { s.runFixMaintenance(ctx) })
	if s.config.ListDeferredFixes != nil {
		group.Go(func() { s.runFixSampler(ctx) })
	}
	group.Go(func() { s.runRetention(ctx) })
	group.Go(func() { s.runCheckpoints(ctx) })
	group.Go(func() { s.runCatalogWriter(ctx) })
	group.Go(func() { s.pacer.run(ctx) })
	group.Go(func() { s.runArchive(ctx) })
	group.Wait()
	s.stopArchiveWatch()
	s.nodes.Close()
	s.rules.Close()
	s.cutoffs.Close()
	s.holds.stopWatch()
	s.clock.checkpoints.Close()
	s.clock.bootAnchors.Close()
	s.stopRestoreWatch()
	return nil
}

func (s *Service) getClusterTime() media.Timestamp {
	return s.config.ReadClocks().ClusterTime
}

func validateTimes(times media.TimeRange) error {
	if times.Start >= times.End {
		return fmt.Errorf("%w: start %v is not before end %v", ErrInvalidArgument, times.Start, times.End)
	}
	return nil
}
