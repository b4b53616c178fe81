package fanout

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// maintenanceInterval is the time between renewals of upstream subscriptions.
const maintenanceInterval = 250 * time.Millisecond

// waitingViewerTicks is the number of Hub ticks between the calls of OnViewerWaiting.
const waitingViewerTicks = 4

// Transport is the part of *mesh.Mesh that a Hub uses.
type Transport interface {
	Self() mesh.Member
	Send(to mesh.NodeID, kind mesh.Kind, parts ...[]byte) bool
	Handle(kind mesh.Kind, handler mesh.Handler)
	Links() []mesh.PeerState
	ListNodeStates() []mesh.PeerState
	IsInSameDomain(mesh.NodeID) bool
	IsIsolated() bool
	IsDegraded() bool
	EarliestLocal(member mesh.Member, instant media.Instant) (media.Instant, bool)
}

// Config configures a Hub.
type Config struct {
	Mesh Transport
	// CacheBytes limits the cached frames of all cameras. At 1.5 Mbit/s in 2 s GOPs, an owned camera
	// needs about 200 kB on average and a watched one 400 kB. Unwatched cameras are evicted first.
	CacheBytes int64
	// ReadGOP, unless it is nil, reads the evicted part of a GOP of a camera that this node owns. Only Run calls it.
	ReadGOP GOPReader
	// OnDemandChange, unless it is nil, is called after the result of Hub.Demand has changed. It must not block or call the Hub.
	OnDemandChange func(media.CameraID)
	// OnViewerWaiting, unless it is nil, is called on another member of a camera that has viewers, about once a second while the
	// owner is unreachable. It has the rules of OnDemandChange.
	OnViewerWaiting func(media.CameraID)
	// Now reads the monotonic clock. Nil means media.Now.
	Now        func() media.Instant
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Hub is one node's fan-out. Its methods are safe for concurrent use and never block.
type Hub struct {
	config  Config
	self    mesh.NodeID
	metrics metrics

	cachedBytes        atomic.Int64
	lastSubscriptionID atomic.Uint32
	// Only Tick uses tickCount.
	tickCount int
	sources   sourceHealth
	pacer     pacer
	gopReads  chan gopRead
	// cutoffs is nil while the viewers' bandwidth has no limit.
	cutoffs                                      atomic.Pointer[cutoffs]
	feedCount, crowdFeedCount, viewedCameraCount atomic.Int64
	// claims is the buffer of DivideBandwidth.
	claims []claim

	// alertMutex is locked before a stream's mutex.
	alertMutex sync.Mutex
	alerted    []media.CameraID

	// mutex is locked after a stream's mutex.
	mutex sync.RWMutex
	// routes holds the argument of each camera's last SetMembers. Only a camera that is in use here has a stream.
	routes  map[media.CameraID]route
	streams media.CameraMap[stream]
	// streamList holds the values of streams. Its elements are never overwritten, so a copy needs no lock.
	streamList []*stream
}

// New returns a Hub and registers its handlers with config.Mesh.
func New(config Config) (*Hub, error) {
	if config.CacheBytes <= 0 {
		return nil, fmt.Errorf("create fan-out: CacheBytes %d is not positive", config.CacheBytes)
	}
	if config.Now == nil {
		config.Now = media.Now
	}
	h := &Hub{config: config, self: config.Mesh.Self().Node, routes: map[media.CameraID]route{}}
	if config.ReadGOP != nil {
		h.gopReads = make(chan gopRead, maxQueuedGOPReads)
	}
	h.sources.unfitUntil = map[mesh.NodeID]media.Instant{}
	h.metrics = newMetrics(config.Registerer, &h.cachedBytes)
	// A member may still hold the subscription IDs of this node's previous process.
	h.lastSubscriptionID.Store(rand.Uint32())
	config.Mesh.Handle(mesh.KindFanoutControl, h.handleMessage)
	config.Mesh.Handle(mesh.KindFanout, h.handleMessage)
	return h, nil
}

// Publish releases a live frame of a camera that this node owns in epoch. It ignores backfill, damaged
// pictures, frames that it already has, and frames of an epoch that is known to have ended. A member
// that is being promoted also publishes the frames that it accepted in epoch, just before the new route.
func (h *Hub) Publish(epoch media.Epoch, delivery media.Delivery) {
	h.publishFrame(epoch, epoch, &delivery)
}

// publishFrame is Publish under the route of epoch, for a frame that viewers get under frameEpoch.
func (h *Hub) publishFrame(epoch, frameEpoch media.Epoch, delivery *media.Delivery) {
	if !delivery.Live || delivery.IsDamaged() {
		return
	}
	now := h.config.Now()
	s := h.lockStream(delivery.Camera)
	defer s.mutex.Unlock()
	s.setRoute(now, route{epoch: epoch, owner: h.self})
	if epoch < s.epoch {
		h.metrics.staleFrames.Inc()
		return
	}
	if !s.isOwned() {
		s.lingerUntil = now.Add(lingerDuration)
		if series := delivery.Sequence.Series(); delivery.Sequence <= s.caches[series].skippedUntil {
			s.clearCache(series) // The history has the frames that this cache left out, and all that followed.
		}
	}
	s.appendEntry(newEntry(now, frameEpoch, delivery))
}

// SetConnected records whether camera's agent is in contact with this node, its owner.
func (h *Hub) SetConnected(camera media.CameraID, connected bool) {
	s := h.lockStream(camera)
	defer s.mutex.Unlock()
	s.agentConnected = connected
	s.serveDownstreams()
}

// SetAlerted replaces the set of cameras that count as watched because they have an unacknowledged alert.
func (h *Hub) SetAlerted(cameras []media.CameraID) {
	h.alertMutex.Lock()
	defer h.alertMutex.Unlock()
	previous := h.alerted
	h.alerted = slices.Sorted(slices.Values(cameras))
	for _, camera := range slices.Concat(previous, cameras) {
		s := h.lockStream(camera)
		_, s.isAlerted = slices.BinarySearch(h.alerted, camera)
		s.updateDemand(h.config.Now())
		s.mutex.Unlock()
	}
}

// RemoveCamera frees the state of a deleted camera, once its last viewer has left.
func (h *Hub) RemoveCamera(camera media.CameraID) {
	h.mutex.Lock()
	delete(h.routes, camera)
	s := h.streams.Get(camera)
	h.mutex.Unlock()
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isDeleted = true
	}
}

// Demand returns what camera's viewers need: those on this node, and on other nodes through this one.
func (h *Hub) Demand(camera media.CameraID) media.Demand {
	if s := h.findStream(camera); s != nil {
		return s.loadDemand()
	}
	return 0
}

// CheckHealth returns why viewers should use another node whatever they watch, or nil.
func (h *Hub) CheckHealth() error {
	switch {
	case h.config.Mesh.IsIsolated():
		return errors.New("this node reaches no other node")
	case h.config.Mesh.IsDegraded():
		return errors.New("this node is much slower than the other nodes")
	default:
		return nil
	}
}

// Run renews and expires subscriptions and cached frames, and reads evicted GOPs, until ctx ends.
func (h *Hub) Run(ctx context.Context) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	for range gopReaderCount {
		readers.Go(func() { h.readGOPs(ctx) })
	}
	ticker := time.NewTicker(sourceCheckInterval)
	defer ticker.Stop()
	for checkCount := 1; ; checkCount++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if checkCount%int(maintenanceInterval/sourceCheckInterval) == 0 {
			h.Tick(h.config.Now())
		} else {
			h.CheckSources(h.config.Now())
		}
	}
}

// Tick does what Run does every 250 ms, for a caller that drives the clock itself.
func (h *Hub) Tick(now media.Instant) {
	h.CheckSources(now)
	h.tickCount++
	renewals := map[mesh.NodeID][]byte{}
	var hasRemoved bool
	for _, s := range h.listStreams() {
		s.mutex.Lock()
		s.expireUnused(now)
		if s.upstream != nil {
			renewals[s.upstream.node] = s.appendSubscribe(renewals[s.upstream.node], s.accepted.listReplicatedSeries(now))
		}
		if s.upstream != nil && h.tickCount%waitingViewerTicks == 0 {
			s.reportWaitingViewer()
		}
		if s.isObsolete(now) {
			h.removeStream(s)
			hasRemoved = true
		}
		s.mutex.Unlock()
	}
	if hasRemoved {
		h.compactStreamList()
	}
	for _, member := range slices.Sorted(maps.Keys(renewals)) {
		h.config.Mesh.Send(member, mesh.KindFanoutControl, renewals[member])
	}
}

func (h *Hub) listStreams() []*stream {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.streamList
}

func (h *Hub) findStream(camera media.CameraID) *stream {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.streams.Get(camera)
}

// lockStream returns camera's stream, which it creates if needed, with its mutex locked.
func (h *Hub) lockStream(camera media.CameraID) *stream {
	for {
		s := h.getOrCreateStream(camera)
		s.mutex.Lock()
		if !s.isRemoved {
			return s
		}
		s.mutex.Unlock()
	}
}

func (h *Hub) getOrCreateStream(camera media.CameraID) *stream {
	if s := h.findStream(camera); s != nil {
		return s
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s := h.streams.Get(camera)
	if s == nil {
		s = &stream{hub: h, camera: camera, route: h.routes[camera]}
		h.streams.Set(camera, s)
		h.streamList = append(h.streamList, s)
	}
	return s
}

// removeStream requires the mutex of removed, so either mutex suffices to read isRemoved.
func (h *Hub) removeStream(removed *stream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	removed.isRemoved = true
	h.streams.Set(removed.camera, nil)
}

func (h *Hub) compactStreamList() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.streamList = slices.DeleteFunc(slices.Clone(h.streamList), func(s *stream) bool { return s.isRemoved })
}
