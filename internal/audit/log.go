// Package audit owns the log of who viewed, replayed, exported or changed what.
//
// Every node keeps the whole log in a Pebble database of its own. A process numbers its events
// under a random origin ID and pushes them to all peers; peers also relay each other's events. The
// log therefore needs no quorum, is searched locally, and survives as long as any node does.
//
// It imports diskcall, media, mesh, pebblemonitor and textmatch. Run owns the goroutines that write, sync, scrub, merge other
// copies and record heartbeats, and one per peer. The other methods of a Log are safe for concurrent use.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/diskcall"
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
)

var errQueueFull = errors.New("the queue of the audit log is full")

// Peers is the part of a mesh.Mesh that replication uses.
type Peers interface {
	Self() mesh.Member
	Peers() []mesh.PeerState
	Mux() *http.ServeMux
	SendRequest(ctx context.Context, node mesh.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error
}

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
	Mesh       Peers
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Log is one node's copy of the audit log.
type Log struct {
	config   Config
	origin   originID
	database *database
	viewings viewingSet
	claims   claimSet
	// hasMergedCopies is set once mergeOtherCopies has tried every copy.
	hasMergedCopies atomic.Bool
	// hasUnreadableEvents is set while a damaged copy on this node lists events that the open one lacks.
	hasUnreadableEvents atomic.Bool

	recordedEvents, droppedEvents prometheus.Counter

	mutex sync.Mutex
	// queue holds the events that are not synced.
	queue    []Event
	progress progress
	// advanced is closed and replaced when progress changes.
	advanced chan struct{}
}

// Open opens the log and registers its replication route. Run closes it. If no disk works, Run opens the log later.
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
		origin:   originID(rand.Uint64()),
		database: database,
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
	pushMethod.Handle(config.Mesh.Mux(), l.handlePush)
	claimMethod.Handle(config.Mesh.Mux(), l.claims.addClaim)
	return l, nil
}

// Run writes and replicates events until ctx ends. It then stores the queue and closes the log. After a
// disk fault it opens the database again, while new events wait in the queue.
func (l *Log) Run(ctx context.Context) error {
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

// reopenDatabase returns nil once the database is open, or the last failure when ctx ends. Meanwhile the peers get the queue.
func (l *Log) reopenDatabase(ctx context.Context, failure error) error {
	var replication sync.WaitGroup
	defer replication.Wait()
	replicating, stopReplication := context.WithCancel(context.WithoutCancel(ctx))
	defer stopReplication()
	replication.Go(func() { l.replicateEvents(replicating) })
	for wait.Sleep(ctx, reopenInterval) == nil {
		if failure = l.database.openAny(l.config); failure == nil {
			return nil
		}
		l.releaseReplicatedEvents()
	}
	l.WaitUntilDurable(replicating)
	l.releaseReplicatedEvents()
	return failure
}

// releaseReplicatedEvents frees the queue of a closed database, which will get these events back from the peers.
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
	isIsolated := len(l.listReachablePeers()) == 0
	l.waitForProgress(ctx, func(p progress) bool { return p.replicated >= start.queued || (isIsolated && p.synced >= start.queued) })
}
