package deterministic

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/store"
)

const (
	tickInterval       = 25 * time.Millisecond
	ticksPerHeartbeat  = 2
	ticksPerHubTick    = 10
	ticksPerCommit     = int(store.DefaultCommitInterval / tickInterval)
	ticksPerViewUpdate = 200
	unlimitedBytes     = 1 << 30
	// quorumTimeout is that of package cluster.
	quorumTimeout = 2500 * time.Millisecond
)

// process is one run of a node's program.
type process struct {
	sim  *Simulation
	node *node
	self mesh.Member
	// startedAt is the simulated instant at which this process's own clock reads zero.
	startedAt media.Instant
	tickCount int
	// deferred holds the inputs that arrived during a pause.
	deferred []func()

	coordinator *coordinator.Coordinator
	hub         *fanout.Hub
	store       *store.Store
	shards      *shard.Group
	outputs     shard.Outputs
	reports     []coordinator.Report
	// updates holds the coordinator's latest Update of each camera that has an agent.
	updates  map[media.CameraID]coordinator.Update
	handlers map[mesh.Kind]mesh.Handler
	peerView
	stallState
	watchRevision      control.Revision
	losesAnnouncements bool
	leaderSeenAt       media.Instant
	lacksQuorum        bool

	health       mesh.Health
	isStopping   bool
	isCommitting atomic.Bool
	committedAt  media.Instant
	isViewStale  bool
}

func newProcess(n *node) *process {
	s := n.sim
	p := &process{
		sim:         s,
		node:        n,
		self:        mesh.Member{Node: n.info.ID, Process: mesh.ProcessID(s.eventCount + 1)},
		startedAt:   s.now,
		committedAt: s.now,
		updates:     map[media.CameraID]coordinator.Update{},
		handlers:    map[mesh.Kind]mesh.Handler{}, peerView: newPeerView(n),
		tickCount: s.random.IntN(ticksPerCommit), isViewStale: true,
	}
	var storeErr, hubErr error
	p.store, storeErr = p.openStore()
	p.hub, hubErr = fanout.New(fanout.Config{
		Mesh: p, CacheBytes: unlimitedBytes, Now: p.getNow,
		OnViewerWaiting: func(camera media.CameraID) {
			if current := p.coordinator.Lookup(camera); current != nil {
				p.reports = append(p.reports, coordinator.Report{Record: current, HasWaitingViewer: true})
			}
		},
		OnDemandChange: func(camera media.CameraID) { p.shards.ReviewCameras([]media.CameraID{camera}) },
	})
	if !s.requireSuccess(cmp.Or(storeErr, hubErr)) {
		return nil
	}
	s.checkRecovery(n, p.store)
	p.startDataPlane()
	p.coordinator = coordinator.New(0, p.self)
	for _, kind := range coordinator.MessageKinds {
		p.Handle(kind, func(from mesh.Member, data []byte) {
			p.coordinator.HandleMessage(p.getNow(), from, data)
			p.applyCoordinatorEffects()
		})
	}
	p.scheduleWhileRunning(tickInterval, p.runTick)
	p.scheduleWhileRunning(shard.PollInterval, p.pollShards)
	return p
}

// scheduleWhileRunning calls run at each interval in which the process is neither paused nor ended.
func (p *process) scheduleWhileRunning(interval time.Duration, run func()) {
	p.sim.scheduleEvery(interval, func() bool {
		if p.node.process == p && p.node.pauses == 0 {
			run()
		}
		return p.node.process == p
	})
}

func (p *process) applyCoordinatorEffects() {
	effects := p.coordinator.TakeEffects()
	for _, update := range effects.Updates {
		p.shards.ApplyUpdate(update)
		p.checkUpdate(update)
	}
	for _, message := range effects.Messages {
		p.Send(message.To, message.Kind, message.Body)
	}
	for _, request := range effects.Requests {
		p.sim.control.startRequest(p, request)
	}
	for _, complete := range effects.Completions {
		complete()
	}
}

func (p *process) getNow() media.Instant { return p.sim.now - p.startedAt }

// deliverInput runs input now, after the pause, or never if the process has ended.
func (p *process) deliverInput(input func()) {
	switch {
	case p.node.process != p:
	case p.node.pauses > 0:
		p.deferred = append(p.deferred, input)
	default:
		input()
	}
}

func (p *process) runDeferred() {
	deferred := p.deferred
	p.deferred = nil
	for _, input := range deferred {
		p.deliverInput(input)
	}
}

func (p *process) runTick() {
	p.tickCount++
	if p.tickCount%ticksPerCommit == 0 {
		p.commitStore()
	}
	if p.tickCount%ticksPerHeartbeat == 0 {
		p.measureStalls()
		p.updateHealth()
		p.sendHeartbeats()
		p.updateQuorum()
		p.hub.CheckSources(p.getNow())
	}
	if p.tickCount%ticksPerHubTick == 0 {
		p.hub.Tick(p.getNow())
	}
	p.sim.control.deliverWatch(p)
	if p.isViewStale || p.tickCount%ticksPerViewUpdate == 0 {
		p.isViewStale = false
		observation := placement.Observation{Nodes: p.sim.listNodeInfos(), Peers: slices.Clone(p.nodeStates), Links: p.links, Health: p.health}
		observation.Loads = p.listLoads()
		p.coordinator.ApplyObservation(p.getNow(), observation)
	}
	for _, report := range p.reports {
		p.coordinator.HandleReport(p.getNow(), report)
	}
	p.reports = nil
	p.coordinator.Tick(p.getNow())
	p.applyCoordinatorEffects()
}

func (p *process) updateQuorum() {
	if p.sim.control.isAvailableTo(p.node) {
		p.leaderSeenAt = p.getNow()
	}
	p.lacksQuorum = p.getNow().Sub(p.leaderSeenAt) >= quorumTimeout || mesh.LacksMostVoters(p.self.Node, p.sim.listNodeInfos(), p.permanentLinks)
}

func (s *Simulation) listNodeInfos() (infos []control.NodeInfo) {
	for _, n := range s.nodes {
		if !n.isRemoved {
			infos = append(infos, n.info)
		}
	}
	return infos
}

func (p *process) updateHealth() {
	stored := p.store.Health()
	isStalled := p.node.disk.stalls > 0 && p.sim.now.Sub(p.committedAt) > store.DefaultStallTimeout
	health := mesh.Health{
		DiskFull:    stored.Full,
		DiskStalled: stored.Stalled || isStalled,
		Stalling:    p.node.stallReports > 0 || p.isStalling,
		Stopping:    p.isStopping,
		LacksQuorum: p.lacksQuorum,
		Degraded:    p.sim.degradedNode == p.node,
	}
	p.isViewStale = p.isViewStale || health != p.health
	p.health = health
}
