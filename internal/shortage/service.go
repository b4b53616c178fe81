// Package shortage runs a node's controller.Controller: it gives it the measurements of ingest and fan-out, exchanges
// its reports over the mesh, and sends its limits to the cameras.
//
// Run is the package's only goroutine. It imports media, wire, control, mesh, store and controller.
package shortage

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

// maxQueuedBytes limits the reports that wait for the next update. One that exceeds it is replaced by the next.
const maxQueuedBytes = 4 << 20

// Config configures a Service. Every field is required.
type Config struct {
	Mesh *mesh.Mesh
	// ListNodes returns the node table, sorted by ID.
	ListNodes func() []control.NodeInfo
	// TakeCameras and TakeFeeds append the measurements since their previous call.
	TakeCameras          func([]controller.Camera) (cameras []controller.Camera, pollInterval time.Duration)
	TakeFeeds            func([]controller.Feed) []controller.Feed
	EstimateDiskCapacity func() store.Capacity
	IsReorderBudgetShort func() bool
	SendNotice           func(media.CameraID, wire.Notice)
	Logger               *slog.Logger
	Registerer           prometheus.Registerer
}

type queuedMessage struct {
	from      mesh.NodeID
	data      []byte
	arrivedAt media.Instant
}

// Service is one node's part in the control of shortages.
type Service struct {
	config             Config
	self               controller.NodeID
	limitedCameras     prometheus.Gauge
	lacksReorderMemory atomic.Bool
	isOverCapacity     atomic.Bool
	shortages          atomic.Pointer[[]controller.Shortage]

	// Only Run touches these.
	controller      *controller.Controller
	cameras         []controller.Camera
	feeds           []controller.Feed
	pauses          pauseFilter
	reorderShortage dutyMeter

	// hasUrgentMessages wakes Run.
	hasUrgentMessages chan struct{}

	mutex       sync.Mutex // A leaf lock.
	queued      []queuedMessage
	queuedBytes int
	// bitrates repeats a part of cameras.
	bitrates map[media.CameraID]uint32
}

// New returns a Service and registers its handler with config.Mesh.
func New(config Config) *Service {
	self := controller.NodeID(config.Mesh.Self().Node)
	s := &Service{config: config, self: self, controller: controller.New(media.Now(), self), bitrates: map[media.CameraID]uint32{}}
	s.limitedCameras = promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "fieldcam_ingest_rate_limited_cameras",
		Help: "Cameras whose upload this node limits, to leave a shared bottleneck to watched video.",
	})
	s.hasUrgentMessages = make(chan struct{}, 1)
	s.shortages.Store(new([]controller.Shortage))
	config.Mesh.Handle(mesh.KindShortageReport, s.queueMessage)
	config.Mesh.Handle(mesh.KindUrgentShortageReport, func(from mesh.Member, message []byte) {
		s.queueMessage(from, message)
		wait.Notify(s.hasUrgentMessages)
	})
	return s
}

// ListShortages returns the cluster's current shortages, which the caller must not modify.
func (s *Service) ListShortages() []controller.Shortage { return *s.shortages.Load() }

// IsOverloaded reports whether cameras are limited for this node's CPU, port or disk.
func (s *Service) IsOverloaded() bool {
	return slices.ContainsFunc(s.ListShortages(), func(shortage controller.Shortage) bool { return shortage.IsOnNode(s.self) })
}

// IsOverCapacity returns this node's mesh.Health.OverCapacity.
func (s *Service) IsOverCapacity() bool { return s.isOverCapacity.Load() }

// LacksReorderMemory returns this node's mesh.Health.LacksReorderMemory.
func (s *Service) LacksReorderMemory() bool { return s.lacksReorderMemory.Load() }

// ListBitrates returns the kbit/s that each streaming camera of this owner captures.
func (s *Service) ListBitrates() map[media.CameraID]uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.bitrates)
}

func (s *Service) recordBitrates() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.bitrates)
	for index := range s.cameras {
		s.bitrates[s.cameras[index].ID] = s.cameras[index].GetCaptureKbps()
	}
}

// Run updates the limits until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for sleptAt := media.Now(); s.waitForUpdate(ctx) == nil; sleptAt = media.Now() {
		s.updateLimits(sleptAt.Add(controller.Interval))
	}
	return nil
}

// waitForUpdate handles messages for one controller.Interval, or until the controller needs an update.
func (s *Service) waitForUpdate(ctx context.Context) error {
	timer := time.NewTimer(controller.Interval)
	defer timer.Stop()
	for isDue := false; !isDue; isDue = isDue || s.controller.IsUpdateDue(s.config.Mesh.GetPortDelay()) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			isDue = true
		case <-s.config.Mesh.WatchPortQueue():
		case <-s.hasUrgentMessages:
		}
		s.handleMessages()
	}
	return nil
}

func (s *Service) queueMessage(from mesh.Member, message []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedBytes += len(message); s.queuedBytes <= maxQueuedBytes {
		s.queued = append(s.queued, queuedMessage{from.Node, append([]byte(nil), message...), media.Now()})
	}
}

func (s *Service) handleMessages() {
	s.mutex.Lock()
	queued := s.queued
	s.queued, s.queuedBytes = nil, 0
	s.mutex.Unlock()
	nodes := s.config.ListNodes()
	for _, message := range queued {
		var err error
		if subcluster := findSubcluster(nodes, message.from); subcluster == findSubcluster(nodes, mesh.NodeID(s.self)) {
			err = s.controller.HandleMessage(message.arrivedAt, controller.NodeID(message.from), message.data)
		} else {
			err = s.controller.HandleTotals(message.arrivedAt, controller.SubclusterID(subcluster), message.data)
		}
		if err != nil {
			s.config.Logger.Warn("dropped a malformed message", "node", message.from, "error", err)
		}
	}
}

func (s *Service) updateLimits(dueAt media.Instant) {
	startedAt := media.Now()
	cameras, pollInterval := s.config.TakeCameras(s.cameras[:0])
	s.cameras, s.feeds = cameras, s.config.TakeFeeds(s.feeds[:0])
	s.recordBitrates()
	s.handleMessages() // IsUpdateDue ignores a report that arrived before an update.
	clusterTime, _ := s.config.Mesh.ClusterTime()
	now := media.Now()
	nodes := s.config.ListNodes()
	topology := s.buildTopology(nodes)
	s.controller.SetTopology(topology)
	const kbitPerByte = 8.0 / 1000
	capacity := s.config.EstimateDiskCapacity()
	s.controller.SetDiskCapacity(controller.DiskCapacity{
		Kbps: kbitPerByte * capacity.BytesPerSecond, AdmittedKbps: kbitPerByte * capacity.AdmittedBytesPerSecond, IsExceeded: capacity.IsExceeded,
	})
	shardWait := s.pauses.filterSigns(now.Sub(dueAt), now.Sub(startedAt)+pollInterval, s.cameras, s.feeds)
	effects := s.controller.Update(now, clusterTime, shardWait, s.cameras, s.feeds)
	for camera, limit := range effects.Limits {
		s.config.SendNotice(camera, wire.Notice{RateLimit: &limit})
	}
	s.sendMessages(effects, nodes, topology.PortDelay)
	s.isOverCapacity.Store(s.controller.IsOverCapacity())
	s.lacksReorderMemory.Store(s.reorderShortage.observeSample(s.config.IsReorderBudgetShort()))
	s.limitedCameras.Set(float64(s.controller.CountLimitedCameras()))
	shortages := s.controller.ListShortages()
	if previous := s.shortages.Swap(&shortages); len(*previous) != len(shortages) {
		s.config.Logger.Info("the set of shortages changed", "shortages", shortages)
	}
}
