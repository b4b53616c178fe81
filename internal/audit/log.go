// Package audit owns the log of who viewed, replayed, exported or changed what.
//
// A process numbers its events, writes them to a Pebble database of its own, and forwards them to the three index
// nodes as an index.Stream. Those keep the whole log and answer searches. Any other node drops its copy once all three
// have synced it, and follows the open alerts by one subscription. Nothing here needs a quorum.
//
// It imports diskcall, index, media, mesh, pebblemonitor, rpc and textmatch. Run owns the goroutines that write, sync, scrub,
// merge other copies, record heartbeats and follow the alerts. The other methods of a Log are safe for concurrent use.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/diskcall"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// maxQueuedEvents bounds the queue to about 20 MiB; a typical event takes a tenth of its share.
	maxQueuedEvents = 16384
	// reservedMarkerEvents is further capacity of the queue, so that views never displace an alert.
	reservedMarkerEvents = 4096
	// durabilityTimeout bounds how long a stalled disk or peer delays a request.
	durabilityTimeout = 250 * time.Millisecond
	reopenInterval    = time.Second
	// coalescingInterval is the least time between two syncs, so that a flash crowd costs at most 50 per second.
	coalescingInterval = 20 * time.Millisecond
)

var errQueueFull = errors.New("the queue of the audit log is full")

// Config configures a Log.
type Config struct {
	// Directories has one directory on each disk of recordings. The log is in one of them, and moves
	// to another when that one cannot be opened.
	Directories []string
	// FormerDirectories may hold a log, whose events are merged into this one.
	FormerDirectories []string
	// Now returns the cluster time.
	Now func() media.Timestamp
	// FS defaults to the operating system's file system.
	FS         vfs.FS
	Index      *index.Service
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Log is one node's part of the audit log.
type Log struct {
	config   Config
	openedAt time.Time
	database *database
	stream   *index.Stream
	reads    fleetReads
	feed     alertFeed
	alerts   *alertSubscription
	devices  deviceHistoryCache
	viewings viewingSet
	claims   claimSet
	// hasMergedCopies is set once mergeOtherCopies has tried every copy.
	hasMergedCopies atomic.Bool
	// hasUnreadableEvents is set while a damaged copy on this node lists events that the open one lacks.
	hasUnreadableEvents atomic.Bool

	recordedEvents, droppedEvents prometheus.Counter

	mutex  sync.Mutex // Taken after the database's, and before the stream's.
	origin index.Origin
	// queue holds the events that are not synced.
	queue    []Event
	progress progress
	// copies has the number of events that each other node has confirmed.
	copies map[mesh.NodeID]uint64
	// advanced is closed and replaced when progress changes.
	advanced chan struct{}
}

// Open opens the log and registers its stream and routes. Run closes it. If no disk works, Run opens the log later.
func Open(config Config) (*Log, error) {
	config.FS = cmp.Or(config.FS, diskcall.DefaultFS)
	var disks []string
	for _, directory := range slices.Concat(config.Directories, config.FormerDirectories) {
		disks = append(disks, config.FS.PathDir(directory))
	}
	config.FS = diskcall.WrapFS(config.FS, diskcall.DefaultTimeout, disks)
	database := newDatabase(config.FS, config.Logger)
	if err := database.openAny(config); errors.Is(err, errUnsupportedVersion) || len(config.Directories) == 0 {
		return nil, err
	}
	metrics := promauto.With(config.Registerer)
	l := &Log{
		config:   config,
		origin:   index.NewOrigin(),
		copies:   map[mesh.NodeID]uint64{},
		database: database,
		openedAt: time.Now(),
		viewings: viewingSet{
			lastID: viewingID{Process: rand.Uint64()}, open: map[*Event]struct{}{}, replays: map[replayViewKey]*replayView{},
		},
		advanced: make(chan struct{}),
		recordedEvents: metrics.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_audit_events_total",
			Help: "Audit events recorded by this node.",
		}),
		droppedEvents: metrics.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_audit_dropped_events_total",
			Help: "Audit events that went to the process log because the audit log could not take them.",
		}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fieldcam_audit_unreplicated_events",
		Help: "Audit events of this process that no other node has stored.",
	}, func() float64 {
		current, _ := l.getProgress()
		return float64(current.queued - current.replicated)
	})
	l.stream = config.Index.AddStream(index.StreamConfig{Name: streamName, Store: streamStore{l}, OnSynced: l.addCopy})
	l.reads, l.alerts = newFleetReads(l), newAlertSubscription(l)
	claimMethod.Handle(config.Index.GetMesh().Mux(), l.claims.addClaim)
	return l, nil
}

// Run writes events and follows the alerts until ctx ends. It then stores the queue and closes the log. After a
// disk fault it opens the database again, while new events wait in the queue.
func (l *Log) Run(ctx context.Context) error {
	var subscription sync.WaitGroup
	defer subscription.Wait()
	subscription.Go(func() { l.alerts.run(ctx) })
	for {
		err := errors.Join(l.writeEvents(ctx), l.database.close(), l.database.monitor.Err())
		if err == nil {
			return nil
		}
		if err := l.reopenDatabase(ctx, err); err != nil {
			return l.dropQueue(err)
		}
	}
}

// reopenDatabase returns nil once the database is open, or the last failure when ctx ends. Meanwhile the index nodes get the queue.
func (l *Log) reopenDatabase(ctx context.Context, failure error) error {
	for wait.Sleep(ctx, reopenInterval) == nil {
		if failure = l.database.openAny(l.config); failure == nil {
			l.stream.Reset()
			return nil
		}
		l.releaseReplicatedEvents()
	}
	l.WaitUntilDurable(context.WithoutCancel(ctx))
	l.releaseReplicatedEvents()
	return failure
}

// releaseReplicatedEvents frees the queue of a closed database, since other nodes have these events.
func (l *Log) releaseReplicatedEvents() {
	l.updateProgress(func(p *progress) {
		if p.replicated > p.synced {
			l.queue, p.synced, p.released = slices.Clone(l.queue[p.replicated-p.synced:]), p.replicated, p.replicated
		}
	})
}

func (l *Log) dropQueue(cause error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) == 0 {
		return nil
	}
	for _, event := range l.queue {
		l.dropEvent(event)
	}
	return fmt.Errorf("store %d audit events: %w", len(l.queue), cause)
}

func (l *Log) dropEvent(event Event) {
	l.droppedEvents.Inc()
	l.config.Logger.Error("the audit log cannot take an event", "event", event)
}

// Record queues an event without blocking. If the queue is full, the event goes to the process log.
func (l *Log) Record(event Event) { l.queueEvent(event) }

func (l *Log) queueEvent(event Event) (isQueued bool) {
	limit := uint64(maxQueuedEvents)
	if event.Marker != (MarkerReference{}) {
		limit += reservedMarkerEvents
	}
	event.Actor, event.Detail = truncateText(event.Actor), truncateText(event.Detail)
	l.updateProgress(func(p *progress) {
		if isQueued = p.queued-p.synced < limit; isQueued {
			l.queue = append(l.queue, event)
			p.queued++
			l.stream.Publish(l.origin, p.queued-p.originStart)
		}
	})
	if !isQueued {
		l.dropEvent(event)
		return false
	}
	l.recordedEvents.Inc()
	return true
}

// CommitEvents is Record for events that are stored nowhere else. It returns nil once they, and all events
// recorded before them, are on the disk of this node or of a peer.
func (l *Log) CommitEvents(ctx context.Context, events ...Event) error {
	for _, event := range events {
		if !l.queueEvent(event) {
			return errQueueFull
		}
	}
	start, _ := l.getProgress()
	if !l.waitForProgress(ctx, func(p progress) bool { return max(p.synced, p.replicated) >= start.queued }) {
		return fmt.Errorf("no disk has synced the audit log: %w", ctx.Err())
	}
	return nil
}

// RecordWithBackpressure is Record for bulk changes. It first waits, for at most durabilityTimeout,
// until the queue is half empty, so that it neither overflows the queue nor displaces other events.
func (l *Log) RecordWithBackpressure(event Event) {
	ctx, cancel := context.WithTimeout(context.Background(), durabilityTimeout)
	defer cancel()
	l.waitForProgress(ctx, func(p progress) bool { return p.queued-p.synced < maxQueuedEvents/2 })
	l.Record(event)
}

// WaitUntilDurable waits, for at most durabilityTimeout, until the events recorded so far survive
// the loss of this node: they are on a peer's disk or, with no reachable peer, on the local one.
func (l *Log) WaitUntilDurable(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, durabilityTimeout)
	defer cancel()
	start, _ := l.getProgress()
	isIsolated := l.config.Index.IsIsolated()
	l.waitForProgress(ctx, func(p progress) bool { return p.replicated >= start.queued || (isIsolated && p.synced >= start.queued) })
}
