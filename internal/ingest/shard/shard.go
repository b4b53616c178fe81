package shard

import (
	"cmp"
	"io"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

// PollInterval is the time between the polls of a shard. A watched frame waits for at most four polls on its way
// through the cluster.
const PollInterval = eventloop.TickInterval

// Shard serves the cameras whose ID modulo the shard count is its index.
type Shard struct {
	group  *Group
	config *Config
	self   mesh.Member
	inbox  inbox

	// now, nodes and health are those of the latest poll.
	now           media.Instant
	nodes         []mesh.PeerState
	nodeIDs       []mesh.NodeID
	health        mesh.Health
	isPartitioned bool
	lacksQuorum   bool
	// missesMostNodes is set while most of the linked nodes are late or unreachable.
	missesMostNodes bool
	hasLateNode     bool
	absences        map[mesh.NodeID]*absence

	// records holds the record of every camera of this shard, by getRecordIndex.
	records media.CameraMap[record.Record]
	entries media.CameraMap[entry]
	// cameras holds the cameras of entries, sorted by ID.
	cameras []*camera
	// activeCameras are those of cameras that polls and batches visit, sorted by ID. sweepIndex is the cursor of sweepCameras.
	activeCameras []*camera
	sweepIndex    int
	replicator    *replication.Replicator
	input         input
	batch         batch
	statistics    Statistics
	observedAt    media.Instant
	// socketBacklogSince is zero while the socket's datagrams are recent.
	socketBacklogSince media.Instant

	tokenKey        [32]byte
	queuedHellos    []queuedHello
	unknownKeyLimit *rate.Limiter

	effects  Effects
	outboxes map[outboxKey]*outbox
	// The remaining fields are scratch space.
	dueDatagrams []*datagram
	deliveries   []media.Delivery
	messageParts [1][]byte
	plaintext    [wire.MaxPlaintextSize]byte
	datagram     [wire.MaxDatagramSize]byte
}

func newShard(g *Group, index int) *Shard {
	config, shardCount := &g.config, int64(g.config.ShardCount)
	s := &Shard{
		group:           g,
		config:          config,
		self:            config.Network.Self(),
		absences:        map[mesh.NodeID]*absence{},
		outboxes:        map[outboxKey]*outbox{},
		unknownKeyLimit: rate.NewLimiter(unknownKeyHellosPerSecond, unknownKeyHellosPerSecond),
	}
	s.inbox.limitBytes = int(config.Limits.Inbox / shardCount / 4)
	s.batch.phase = batchInterval * time.Duration(index) / time.Duration(shardCount)
	s.replicator = replication.New(replication.Config{
		Self:             s.self,
		Network:          config.Network,
		FindHealth:       s.findHealth,
		CommitInterval:   cmp.Or(config.CommitInterval, store.DefaultCommitInterval),
		MemoryLimitBytes: config.Limits.Replication / shardCount,
	}, &s.effects.Effects)
	_, _ = io.ReadFull(config.Random, s.tokenKey[:]) // Random sources do not fail.
	return s
}

// Poll handles the waiting input in strict order of priority, and a bounded part of the batch. Pass its result
// to ApplyEffects. Call it every PollInterval, and again at once while HasBacklog is true.
func (s *Shard) Poll(now media.Instant) *Effects {
	s.now = now
	s.observeNodes()
	s.isPartitioned, s.lacksQuorum = s.config.Network.IsPartitioned(), s.config.LacksQuorum()

	// One swap takes the updates and the frames, and the updates go first: no frame overtakes a seal.
	s.closeBatch()
	s.inbox.swapInput(&s.input)
	s.handleControlInput(&s.input)
	for index := range s.input.replies.datagrams {
		d := &s.input.replies.datagrams[index]
		s.sendReply(&route{s.self.Node, d.route.endpoint}, d.data)
	}
	for index := range s.input.urgent.datagrams {
		s.dueDatagrams = append(s.dueDatagrams, &s.input.urgent.datagrams[index])
	}
	s.handleDatagrams(false)
	s.input.reset()
	s.readQueuedHellos()
	for _, c := range s.activeCameras {
		if c.deadline <= now && (!c.isDeferred || len(c.attempts) > 0) || s.hasLateNode && len(c.attempts) > 0 {
			c.runTimers()
		}
	}

	for range batchStepsPerPoll {
		s.advanceBatch()
	}
	s.replicator.Tick(now)
	s.handleEvents()
	return &s.effects
}

func (s *Shard) handleControlInput(in *input) {
	for _, update := range in.updates {
		s.applyUpdate(update)
	}
	cameras := make([]media.CameraID, 0, 64)
	for _, m := range in.messages {
		cameras = append(cameras, replication.ParseCamera(m.data))
	}
	s.replicator.PrefetchStreams(cameras)
	for _, m := range in.messages {
		s.replicator.HandleMessage(s.now, m.from, m.data)
	}
	for _, commit := range in.commits {
		s.replicator.HandleCommit(commit.Commit, commit.isSynced)
	}
	s.handleEvents()
	for _, hint := range in.hints {
		if e := s.entries.Get(hint.camera); e != nil {
			e.isDeferred = hint.isDeferred
		}
	}
	s.handleReviews(in)
	s.sendAgentMessages(in.agentMessages)
	for _, queued := range in.notices {
		e := s.entries.Get(queued.camera)
		if e != nil && e.camera != nil && e.camera.session != nil {
			e.camera.session.sendNotice(queued.notice)
		}
	}
}

// handleEvents consumes the replicator's events.
func (s *Shard) handleEvents() {
	for _, event := range s.effects.Events {
		switch e := s.entries.Get(event.Camera); {
		case event.Kind == replication.EventPeerEpoch:
			s.reconcileEpoch(s.findEntry(event.Camera), event.Peer, event.Epoch)
		case e == nil:
		case event.Kind == replication.EventStatusChanged:
			s.sendReport(e, coordinator.Report{})
		case e.camera != nil:
			e.camera.handleEvent(event)
		}
	}
	s.effects.Events = s.effects.Events[:0]
}

// sendReport completes report with the camera's current state.
func (s *Shard) sendReport(e *entry, report coordinator.Report) {
	report.Record, report.Status = e.record, s.replicator.Status(e.record.Camera)
	s.effects.reports = append(s.effects.reports, report)
}
