// Package modemhistory owns each modem's bytes per month, and its capacity, round trip and loss for
// each minute of the last 24 hours.
//
// A camera's owner aggregates the agent's reports into rows, and stores them in a Pebble database. It forwards the byte
// counts to the index nodes as an index.Table, and pushes each minute to one node of its subcluster. Of two rows with
// one key the higher version wins, so copies merge in any order and nothing needs a quorum.
//
// It imports index, media, mesh, pebblemonitor and rpc. Run owns one goroutine that collects and one that maintains
// the database. The other methods of a History are safe for concurrent use.
package modemhistory

import (
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// Window is how long the minutes are kept.
	Window = 24 * time.Hour
	// MonthCount is the number of months whose byte counts are kept, including the current one.
	MonthCount = 13

	// pollInterval equals the interval of the agents' reports.
	pollInterval = time.Second
	// contactTimeout is the longest time between two reports that is not a loss of contact. It exceeds
	// pollInterval by the interval of the reports and the requestTimeout of a flush.
	contactTimeout = 4 * time.Second
	// pollsPerFlush bounds the reports that the crash of a node loses.
	pollsPerFlush       = 10
	maintenanceInterval = 10 * time.Minute
)

// Report is one status message of an agent.
type Report struct {
	Camera media.CameraID
	// Run changes whenever the byte counts restart. It is 0 if the report's byte counts do not count.
	Run    uint64
	Time   media.Timestamp
	Modems []ModemReport
}

// ModemReport is the state of one modem.
type ModemReport struct {
	Name                          string
	IsUp                          bool
	RateKbps, CapacityKbps, RTTMs uint32
	Loss                          float32
	// Bytes counts from the start of the run.
	Bytes ByteCounts
}

// Mesh is the part of a mesh.Mesh that the package uses.
type Mesh interface {
	Peers() []mesh.PeerState
	IsReachable(node mesh.NodeID) bool
	IsIsolated() bool
	Mux() *http.ServeMux
	SendRequest(ctx context.Context, node mesh.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error
}

// Config configures a History.
type Config struct {
	Directory string
	FS        vfs.FS
	Mesh      Mesh
	Index     *index.Service
	// ListCameraNodes returns the nodes of the subclusters that have served a camera.
	ListCameraNodes func(media.CameraID) []mesh.NodeID
	// Now returns the cluster time.
	Now func() media.Timestamp
	// LatestReports yields the latest report of each camera that this node has served.
	LatestReports iter.Seq[Report]
	Logger        *slog.Logger
}

// History is one node's part of the modem history.
type History struct {
	config    Config
	database  *database
	collector collector
	usage     *usageStore
}

// Open opens the database and registers the routes for peers. Run closes it. A disk fault is not an
// error, because the node must serve video without its history.
func Open(config Config) *History {
	h := &History{config: config, database: &database{config: config}, collector: newCollector()}
	h.usage = newUsageStore(config, h.database)
	h.database.ensureOpen()
	config.Mesh.Mux().HandleFunc("POST "+rowsPath, h.handlePush)
	config.Mesh.Mux().HandleFunc("GET "+rowsPath, h.handleRead)
	return h
}

// Run collects reports until ctx ends.
func (h *History) Run(ctx context.Context) error {
	defer h.database.close()
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	maintenance.Go(func() {
		for dueAt := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, pollInterval) {
			// The monitor logs a failure of the database.
			if h.usage.ensureLoaded() == nil && time.Now().After(dueAt) && h.maintainRows(ctx) == nil {
				dueAt = time.Now().Add(maintenanceInterval)
			}
		}
	})
	for pollCount := 1; wait.Sleep(ctx, pollInterval) == nil; pollCount++ {
		h.pollReports()
		if pollCount%pollsPerFlush == 0 {
			h.database.ensureOpen()
			h.flushRows(ctx)
		}
	}
	h.pollReports()
	h.flushRows(context.WithoutCancel(ctx))
	return nil
}

func (h *History) pollReports() {
	h.collector.addReports(h.config.LatestReports)
	if !h.config.Mesh.IsIsolated() {
		h.collector.addService(h.config.Now())
	}
}

// maintainRows deletes what is old.
func (h *History) maintainRows(ctx context.Context) error {
	now := h.config.Now()
	return errors.Join(h.usage.settleOldRuns(ctx, now), h.database.deleteMinutesOutside(now.Add(-Window), now.Add(Window)))
}
