// Package directory owns the statuses of the cameras: their way from each owner to the index nodes, the states and totals
// that follow from them, and the views by which consoles follow them.
//
//	shards -> publisher -> index.Table =changes=> table -> rowSet =one call per tick=> subscription -> View
//	`------------ owner ------------'             `- index node -'                     `-- console's node --'
//
// A node that reaches no index node builds a rowSet from its own table, and marks what it answers from that as partial.
//
// It imports index, control, mesh, fleet, record, upload, the status of package shard, and the types of package client. Run
// owns one goroutine that publishes and classifies, one that saves, and one for the subscription with its searches. All exported
// methods of Directory are safe for concurrent use.
package directory

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/upload"
	"example.com/fieldcam/internal/wait"
)

const (
	// tickInterval is the period of each stage, so a change waits at most this long at its owner, and again at the console's node.
	tickInterval = 250 * time.Millisecond
	// ticksPerHeartbeat leaves a node three heartbeats within shard.ConnectedTimeout.
	ticksPerHeartbeat = 3
)

// Mesh is the part of mesh.Mesh that the package uses.
type Mesh interface {
	Self() mesh.Member
	Peers() []mesh.PeerState
	ListNodeStates() []mesh.PeerState
	IsReachable(node mesh.NodeID) bool
	ClusterTime() (now media.Timestamp, uncertainty time.Duration)
}

// Config configures a Directory.
type Config struct {
	Mesh           Mesh
	Index          *index.Service
	Store          control.Store
	Nodes          *control.NodeTable
	Fleet          *fleet.Registry
	StateDirectory string

	// ListOwnStatuses returns the status of every camera that has, or recently had, a session with this process.
	ListOwnStatuses func() []Status
	// BuildReport returns what this node tells the other subclusters, or nil.
	BuildReport func() *Report
	// ListFailingWebhooks, if set, is called on an index node for each Overview. It must not block.
	ListFailingWebhooks func() []string
	HasQuorum           func() bool
	// LookupRecord must know a change of Store before a watcher that is added later receives it.
	LookupRecord    func(media.CameraID) (*record.Record, bool)
	HasKnownFootage func(media.CameraID) bool
	GetUploadPolicy func(media.CameraID) upload.Policy
	// BuildExpiryCheck returns a function that reports whether a camera's position at a time has expired.
	BuildExpiryCheck func() func(media.CameraID, media.Timestamp) bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Directory is one node's access to the statuses of all cameras. The index nodes keep the last status of a camera whose owner
// has gone, also across restarts, so that an offline camera still shows its last contact and its backlog.
type Directory struct {
	config       Config
	createdAt    time.Time
	parts        *index.Table[partKey, *part]
	calls        calls
	subscription subscription
	metrics      metrics
	changes      changeSet
	cells        cellCache
	conditions   atomic.Pointer[conditions]
	isUnsaved    atomic.Bool

	// Only the goroutine that calls runTick uses these.
	publisher   publisher
	sweepOffset int

	mutex           sync.RWMutex // Taken after the lock of parts, and before that of changes.
	table           *table
	changedStatuses []media.CameraID
	// rows is nil on a node that is no index node, unless it has recently answered from its own table.
	rows       *rowSet
	rowsUsedAt time.Time
}

// New returns a Directory with the statuses that were saved in config.StateDirectory.
func New(config Config) *Directory {
	d := &Directory{config: config, createdAt: time.Now()}
	d.publisher = publisher{process: config.Mesh.Self().Process, published: map[media.CameraID]*publishedStatus{}}
	d.table = newTable(d.noteStatusChange)
	d.conditions.Store(&conditions{hasQuorum: true})
	d.subscription.initialize()
	d.metrics = newMetrics(config.Registerer, d)
	d.parts = index.NewTable(config.Index, index.TableConfig[partKey, *part]{
		Name:       "statuses-v1",
		Supersedes: func(value, stored *part) bool { return value.supersedes(stored, d.getClusterTime) },
		OnChange:   d.storeParts,
		OnDrop:     d.dropParts,
	})
	d.registerCalls()
	if err := d.loadStatuses(); err != nil {
		config.Logger.Warn("ignored the saved camera statuses", "file", d.getFilePath(), "error", err)
	}
	return d
}

// Run publishes this node's statuses and serves the views until ctx ends.
func (d *Directory) Run(ctx context.Context) error {
	defer d.watchControlState()()
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { d.runSubscription(ctx) })
	workers.Go(func() {
		for wait.Sleep(ctx, saveInterval) == nil {
			if err := d.saveStatuses(); err != nil {
				d.config.Logger.Warn("failed to save the camera statuses", "file", d.getFilePath(), "error", err)
			}
		}
	})
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		d.runTick()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (d *Directory) runTick() {
	isHeartbeatDue := d.publisher.sequence%ticksPerHeartbeat == 0
	changed, released := d.publisher.collectChanges(d.config.ListOwnStatuses())
	if self := d.config.Mesh.Self(); isHeartbeatDue {
		changed = append(changed, partEntry{Key: newPartKey(self.Node, partHeartbeat), Value: &part{
			Time: d.getClusterTime(), Process: self.Process, Sequence: d.publisher.sequence, partBody: partBody{Report: d.config.BuildReport()},
		}})
	}
	d.parts.PutEntries(changed...)
	d.parts.ReleaseKeys(released...)
	d.metrics.publishedParts.Add(float64(len(changed)))
	d.maintainRows()
}

func (d *Directory) storeParts(entries []partEntry) {
	now := d.getClusterTime()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	hasNewHeartbeat := false
	for _, stored := range entries {
		if d.table.setPart(stored.Key, stored.Value); stored.Key.getKind() < partHeartbeat {
			d.isUnsaved.Store(true)
		} else if !d.table.isHeard(stored.Key.getNode()) {
			hasNewHeartbeat = true
		}
	}
	// An answer that follows a merge must not wait for the next tick.
	if hasNewHeartbeat {
		d.table.updateHeardProcesses(now)
		next := *d.conditions.Load()
		next.unheardNodes = slices.DeleteFunc(slices.Clone(next.unheardNodes), d.table.isHeard)
		d.setConditions(&next)
	}
	d.applyStatusChanges()
}

func (d *Directory) dropParts(keys []partKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, key := range keys {
		d.table.setPart(key, nil)
	}
	d.applyStatusChanges()
	d.isUnsaved.Store(true)
}

func (d *Directory) getClusterTime() media.Timestamp {
	now, _ := d.config.Mesh.ClusterTime()
	return now
}

// IsPartial reports whether this node's own table lacks the statuses of nodes that may be running.
func (d *Directory) IsPartial() bool {
	return !d.config.Index.IsIndexNode() || d.conditions.Load().isCutOff
}

// WaitUntilMerged precedes a read of this node's own table. It fails on an index node that still lacks what other nodes have.
func (d *Directory) WaitUntilMerged(ctx context.Context) error {
	if !d.config.Index.IsIndexNode() {
		return nil
	}
	return d.parts.WaitUntilMerged(ctx)
}

// ObserveLocally returns what this node's own table has of camera.
func (d *Directory) ObserveLocally(camera media.CameraID) Observation {
	return d.observeTable(camera, true)
}

// observeTable decodes the modems if needsModems is set, or if one is past its budget.
func (d *Directory) observeTable(camera media.CameraID, needsModems bool) Observation {
	owned, _ := d.config.LookupRecord(camera)
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	observed := d.observeLocked(camera, owned)
	if known := d.table.entries[camera]; known != nil && (needsModems || isOverBudget(&observed.Status)) {
		observed.Status.Agent.Modems = known.parts.decodeModems()
	}
	observed.IsPartial = d.IsPartial()
	return observed
}

// Observe returns what an index node has of camera, or else what this node has. Only on an index node is it cheap enough for a loop.
func (d *Directory) Observe(ctx context.Context, camera media.CameraID) Observation {
	return d.observeIndex(ctx, camera, true)
}

func (d *Directory) observeIndex(ctx context.Context, camera media.CameraID, needsModems bool) Observation {
	if !d.config.Index.IsIndexNode() || !d.parts.IsMerged() {
		if observed, err := d.calls.observe(ctx, camera); err == nil {
			return observed.join()
		}
	}
	return d.observeTable(camera, needsModems)
}

// Status returns the status of Observe, perhaps without its modems, if the camera has ever connected.
func (d *Directory) Status(ctx context.Context, camera media.CameraID) (Status, bool) {
	observed := d.observeIndex(ctx, camera, false)
	return observed.Status, observed.Exists
}

// ForEachSummary calls visit for each camera of groups in this node's own table, in the order of their names. visit must not
// call d, or keep the summary.
func (d *Directory) ForEachSummary(groups []string, visit func(*fleet.Camera, *Summary)) {
	d.readRows(true, func(rows *rowSet) {
		filter := rows.buildGroupFilter(groups)
		for _, known := range rows.sorted {
			if filter.allows(known.group) {
				visit(known.camera, &known.Summary)
			}
		}
	})
}

// ForEachPosition calls visit with the latest position of each camera in this node's own table. visit must not call d.
func (d *Directory) ForEachPosition(visit func(media.CameraID, media.Timestamp, media.Position)) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for camera, known := range d.table.entries {
		if fix := known.parts[partPosition]; fix != nil {
			if position, err := media.ParsePosition(fix.Position); err == nil {
				visit(camera, fix.Time, position)
			}
		}
	}
}
