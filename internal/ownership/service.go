package ownership

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

const (
	tickInterval        = 10 * time.Millisecond
	observationInterval = 5 * time.Second
	logInterval         = time.Second
	// overloadDuration is how long IsOverloaded stays true after a live frame was shed.
	overloadDuration = 2 * time.Second
)

// Service is one process's ownership and replication.
type Service struct {
	config          Config
	nodes           *control.NodeTable
	stopWatch       func()
	records         recordTable
	isViewStale     atomic.Bool
	overloadedUntil atomic.Int64
	// wakeup makes Run start queued requests and apply a changed view without waiting for its tick.
	wakeup chan struct{}

	// mutex is taken after the control store's watch lock, and before the locks of the mesh queues,
	// the store and the callbacks.
	mutex          sync.Mutex
	coordinator    *coordinator.Coordinator
	replicator     *replication.Replicator
	health         mesh.Health
	observedAt     media.Instant
	queuedRequests []*coordinator.Request
}

// New returns a Service that holds the last known records and handles its mesh messages.
func New(config Config) (*Service, error) {
	if config.Control == nil || config.Mesh == nil || config.Store == nil {
		return nil, errors.New("create ownership service: Config.Control, Config.Mesh and Config.Store are required")
	}
	config.setDefaults()
	s := &Service{config: config, wakeup: make(chan struct{}, 1)}
	s.coordinator = coordinator.New(media.Now(), coordinator.Config{
		Config: replication.Config{
			Self: config.Mesh.Self(), Network: config.Mesh, Store: config.Store, MemoryLimitBytes: config.MemoryLimitBytes,
			OnDurable: config.OnDurable, OnDropped: config.OnDropped, OnEpochEnd: config.OnEpochEnd,
			Publish: config.Publish, IsWatched: config.IsWatched,
		},
		StartRequest: s.queueRequest,
		OnRecord:     s.publishRecord,
	})
	s.replicator = s.coordinator.Replicator()
	s.registerMetrics()

	s.nodes = control.NewNodeTable(config.Control, config.Logger, func([]control.NodeInfo) { s.invalidateView() })
	s.stopWatch = config.Control.Watch(record.KeyPrefix, s.applyUpdate)
	config.Mesh.OnPeerChange(func(mesh.PeerState) { s.invalidateView() })
	config.Mesh.Handle(mesh.KindOwnership, s.handleCoordinatorMessage)
	config.Mesh.Handle(mesh.KindReplication, s.handleReplicationMessage)
	config.Mesh.Handle(mesh.KindBackfill, s.handleReplicationMessage)
	return s, nil
}

// Run drives timeouts and control store requests until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.nodes.Close()
	defer s.stopWatch()
	var requests sync.WaitGroup
	defer requests.Wait()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	logTicker := time.NewTicker(logInterval)
	defer logTicker.Stop()
	var logged coordinator.Statistics
	for {
		for _, request := range s.runTick() {
			requests.Go(func() { s.executeRequest(ctx, request) })
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-s.wakeup:
		case <-logTicker.C:
			logged = s.logChanges(logged)
		}
	}
}

// runTick advances the state machines and returns the requests to start.
func (s *Service) runTick() []*coordinator.Request {
	health := s.config.GetHealth()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := media.Now()
	if s.isViewStale.Swap(false) || health != s.health || now.Sub(s.observedAt) > observationInterval {
		s.health, s.observedAt = health, now
		s.coordinator.ApplyObservation(now, placement.Observation{Nodes: s.nodes.List(), Peers: s.config.Mesh.Peers(), Health: health})
	}
	s.coordinator.Tick(now)
	requests := s.queuedRequests
	s.queuedRequests = nil
	return requests
}

func (s *Service) invalidateView() {
	s.isViewStale.Store(true)
	wait.Notify(s.wakeup)
}

func (s *Service) publishRecord(camera media.CameraID, committed *Record) {
	s.records.storeRecord(camera, committed)
	if committed != nil {
		s.config.OnRecord(committed)
	}
}

func (s *Service) handleCoordinatorMessage(from mesh.Member, message []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.coordinator.HandleMessage(media.Now(), from, message)
}

func (s *Service) handleReplicationMessage(from mesh.Member, message []byte) {
	if replication.CarriesFrame(message) {
		message = bytes.Clone(message)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicator.HandleMessage(media.Now(), from, message)
}

// Lookup returns the newest known record of camera. It takes no lock and needs no quorum.
func (s *Service) Lookup(camera media.CameraID) (*Record, bool) {
	committed := s.records.loadRecord(camera)
	return committed, committed != nil
}

// Claim asks for an unassigned camera to be assigned, after spool has authenticated with its key. It
// is asynchronous and idempotent. A failed pair is replaced without it.
func (s *Service) Claim(camera media.CameraID, spool media.SpoolID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.coordinator.Claim(media.Now(), camera, spool)
}

// Admit returns the terms of a session, from memory. It fails with ErrUnknownCamera, ErrWrongKey,
// ErrRevoked, or ErrRetry if this process does not own a running epoch of the camera. It claims an
// unassigned camera.
func (s *Service) Admit(camera media.CameraID, request Request) (Grant, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.coordinator.Admit(media.Now(), camera, request.PublicKey, request.Hello)
}

// Submit replicates a frame that arrived in a session of epoch. After a nil result, OnDurable or
// OnDropped reports the frame unless the epoch ends first. ErrStaleEpoch ends the session; after any
// other error the frame is not kept.
func (s *Service) Submit(epoch media.Epoch, delivery media.Delivery) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := media.Now()
	err := s.replicator.Submit(now, epoch, delivery)
	if delivery.Live && errors.Is(err, ErrOverloaded) {
		s.overloadedUntil.Store(int64(now.Add(overloadDuration)))
	}
	return err
}

// AcceptsBackfill reports whether the camera should send backfill now.
func (s *Service) AcceptsBackfill(camera media.CameraID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.coordinator.AcceptsBackfill(camera)
}

// HandleCommit is the store's Config.OnCommit.
func (s *Service) HandleCommit(commits []store.Commit, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicator.HandleCommit(commits, err)
}

// IsOverloaded reports whether live frames were shed recently. It takes no lock.
func (s *Service) IsOverloaded() bool { return int64(media.Now()) < s.overloadedUntil.Load() }

// Loads returns the number of cameras on each node that has had any.
func (s *Service) Loads() map[mesh.NodeID]Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.coordinator.View().GetLoads()
}
