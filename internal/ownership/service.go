package ownership

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wait"
)

const (
	// tickInterval is the least time between two ticks without input.
	tickInterval        = 10 * time.Millisecond
	observationInterval = 5 * time.Second
	logInterval         = time.Second
)

// Service is one process's ownership and replication.
type Service struct {
	config           Config
	nodes            *control.NodeTable
	stopWatch        func()
	requestDurations *prometheus.HistogramVec
	topology         atomic.Pointer[placement.Topology]
	isViewStale      atomic.Bool
	// wakeup tells Run of new input.
	wakeup chan struct{}

	reportMutex sync.Mutex // A leaf lock.
	reports     []coordinator.Report
	// messages wait for Run, because the event loop must not wait for mutex.
	messages        chan queuedMessage
	droppedMessages atomic.Uint64

	// mutex is taken after the control store's watch lock, and before the locks of the mesh queues and the shards'
	// inboxes.
	mutex          sync.Mutex
	coordinator    *coordinator.Coordinator
	health         mesh.Health
	observedAt     media.Instant
	queuedRequests []*coordinator.Request
}

// maxQueuedMessages limits Service.messages. The coordinator tolerates the loss of further ones.
const maxQueuedMessages = 16 << 10

type queuedMessage struct {
	from mesh.Member
	data []byte
}

// New returns a Service that holds the last known records and handles its mesh messages.
func New(config Config) *Service {
	s := &Service{config: config, wakeup: make(chan struct{}, 1), coordinator: coordinator.New(media.Now(), config.Mesh.Self())}
	s.messages = make(chan queuedMessage, maxQueuedMessages)
	s.topology.Store(placement.NewTopology(nil))
	s.registerMetrics()
	s.nodes = control.NewNodeTable(config.Control, config.Logger, func(nodes []control.NodeInfo) {
		s.topology.Store(placement.NewTopology(nodes))
		s.invalidateView()
	})
	s.stopWatch = config.Control.Watch(record.KeyPrefix, s.applyUpdate)
	config.Mesh.OnNodeChange(func(mesh.PeerState) { s.invalidateView() })
	config.Mesh.OnLatenessChange(s.invalidateView)
	config.Mesh.OnLinkChange(func(mesh.PeerState) { s.invalidateView() })
	for _, kind := range coordinator.MessageKinds {
		config.Mesh.Handle(kind, s.queueMessage)
	}
	return s
}

func (s *Service) queueMessage(from mesh.Member, message []byte) {
	select {
	case s.messages <- queuedMessage{from, message}:
		wait.Notify(s.wakeup)
	default:
		s.droppedMessages.Add(1)
	}
}

// Run drives timeouts and control store requests until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.nodes.Close()
	defer s.stopWatch()
	var requests sync.WaitGroup
	defer requests.Wait()
	logTicker := time.NewTicker(logInterval)
	defer logTicker.Stop()
	var logged coordinator.Statistics
	for {
		nextTickAt := s.runTick()
		for _, request := range takeQueued(&s.mutex, &s.queuedRequests) {
			requests.Go(func() { s.executeRequest(ctx, request) })
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(max(nextTickAt.Sub(media.Now()), tickInterval)):
		case <-s.wakeup:
		case <-logTicker.C:
			logged = s.logChanges(logged)
		}
	}
}

// applyInput is runStep for a goroutine other than Run's.
func (s *Service) applyInput(step func(now media.Instant)) {
	s.runStep(step)
	wait.Notify(s.wakeup)
}

// runStep calls step, which gives the coordinator its input, and then carries out the effects.
func (s *Service) runStep(step func(now media.Instant)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	step(media.Now())
	effects := s.coordinator.TakeEffects()
	for _, update := range effects.Updates {
		s.config.ApplyUpdate(update)
	}
	for _, message := range effects.Messages {
		s.config.Mesh.Send(message.To, message.Kind, message.Body)
	}
	s.queuedRequests = append(s.queuedRequests, effects.Requests...)
	for _, complete := range effects.Completions {
		complete()
	}
}

func (s *Service) runTick() (nextTickAt media.Instant) {
	health, reports := s.config.Health(), takeQueued(&s.reportMutex, &s.reports)
	s.runStep(func(now media.Instant) {
		if s.isViewStale.Swap(false) || health != s.health || now.Sub(s.observedAt) > observationInterval {
			s.health, s.observedAt = health, now
			s.coordinator.ApplyObservation(now, placement.Observation{
				Nodes: s.nodes.List(), Peers: s.config.Mesh.ListNodeStates(), Links: s.config.Mesh.Links(), Health: health,
				Loads: s.config.Mesh.ListLoads(),
			})
		}
		for range len(s.messages) {
			message := <-s.messages
			s.coordinator.HandleMessage(now, message.from, message.data)
		}
		for _, report := range reports {
			s.coordinator.HandleReport(now, report)
		}
		s.coordinator.Tick(now)
		nextTickAt = s.coordinator.NextTickAt()
	})
	return nextTickAt
}

// takeQueued empties queue, which mutex protects, and returns its items.
func takeQueued[T any](mutex *sync.Mutex, queue *[]T) []T {
	mutex.Lock()
	defer mutex.Unlock()
	items := *queue
	*queue = nil
	return items
}

func (s *Service) invalidateView() {
	s.isViewStale.Store(true)
	wait.Notify(s.wakeup)
}

// Lookup returns the newest known record of camera. It takes no lock and needs no quorum.
func (s *Service) Lookup(camera media.CameraID) (*Record, bool) {
	committed := s.coordinator.Lookup(camera)
	return committed, committed != nil
}

// ListAddresses returns the ingest addresses for the camera's agent or stream key, as placement.Topology.ListAddresses does.
// The camera need not exist yet. It takes no lock.
func (s *Service) ListAddresses(camera media.CameraID) []string {
	current, _ := s.Lookup(camera)
	return s.topology.Load().ListAddresses(camera, current)
}

// HandleReport queues a report of the data plane for the next tick. It does not wait for the Service's lock.
func (s *Service) HandleReport(report coordinator.Report) {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	s.reports = append(s.reports, report)
	wait.Notify(s.wakeup)
}

// NoteWaitingViewer gives the takeover of camera the priority of a watched one. It does not wait for the Service's lock.
func (s *Service) NoteWaitingViewer(camera media.CameraID) {
	if current, exists := s.Lookup(camera); exists {
		s.HandleReport(coordinator.Report{Record: current, HasWaitingViewer: true})
	}
}

// Loads returns the number of cameras on each node that has had any.
func (s *Service) Loads() map[mesh.NodeID]Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.coordinator.View().Loads()
}
