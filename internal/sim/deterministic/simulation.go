// Package deterministic runs a whole cluster in one goroutine, on a simulated clock, network, control
// store and crash-simulating file system, and checks the promises after every step. A seed fixes the
// run, so a failure replays exactly.
//
// The agent core, spool, handshake, bonding, shards, coordinator, store and fan-out are the real
// code. The mesh, its failure detector and etcd are models, and there is no
// repair. A Simulation is not safe for concurrent use; separate ones share nothing.
package deterministic

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// startTime is the cluster time at instant 0.
const startTime media.Timestamp = 1_800_000_000_000_000

// Config describes a cluster and its load. Each camera has two paths and one viewer.
type Config struct {
	Seed                   uint64
	NodeCount, CameraCount int
	// DomainCount, if not zero, spreads the nodes over that many failure domains.
	DomainCount int
	// SubclusterCount, if not zero, divides the nodes into that many subclusters, with six voters. The domains are then sites,
	// SiteRoundTrip apart, and each node has its own ingest address unless IsLoadBalanced is set.
	SubclusterCount int
	SiteRoundTrip   time.Duration
	// IsLoadBalanced lands each new source port on a random node, failed ones included, so the time to
	// reach a working node has no bound. Otherwise a path moves on to the next node.
	IsLoadBalanced bool
	// HasFurtherTracks adds audio and low-rate video. Viewers then differ in the series that they accept.
	HasFurtherTracks bool
	// ViewersFollowQuorum makes viewers act on the no_quorum notice and the standby connection of docs/viewer-protocol.md.
	// Otherwise a viewer stays on the minority side of a partition.
	ViewersFollowQuorum bool
	// WatchesSkipRecords makes a watch that is behind deliver only the latest record of each camera.
	WatchesSkipRecords bool
	// MarksStallingNodes lets the measured pauses set mesh.Health.Stalling. Otherwise only faults do.
	MarksStallingNodes bool
	// MemoryLimitBytes and QueueBytes limit each shard's replication memory and each mesh queue. Zero
	// selects limits that are never reached.
	MemoryLimitBytes, QueueBytes int64
	// Trace, if set, receives a line for each fault, record change and session.
	Trace io.Writer
}

// Simulation is one run.
type Simulation struct {
	scheduler
	config     Config
	random     *rand.Rand
	keyRandom  *rand.ChaCha8
	clusterKey wire.PrivateKey
	// packetBuffer is scratch space for one datagram.
	packetBuffer [wire.MaxDatagramSize]byte

	nodes   []*node
	cameras []*camera
	agents  []*agent
	control *controlStore
	summary Summary
	// degradedNode is nil or the node that its peers find slow.
	degradedNode *node
	// onCommitRequest, if set, is called once, between the next seal and its compare-and-swap.
	onCommitRequest func(*node)
	// messageLosses counts the overlapping faults that drop mesh messages at random.
	messageLosses int
	// requiresIdleEnd makes finishRun wait until no background work is left. activeAt is the time of the last such work.
	requiresIdleEnd bool
	activeAt        media.Instant
	// err is the first violation. It stops the run.
	err error
}

// Summary counts what happened in a run. Equal seeds give equal summaries.
type Summary struct {
	Steps, Faults uint64
	// EpochChanges counts the commits that raise an epoch, and PromisedEpochs the epochs that started with no commit.
	EpochChanges, PromisedEpochs, UnsealedEpochs uint64
	// Evacuations counts the cameras that changed their subcluster, and OpenedLinks the links that were opened on demand.
	Evacuations, OpenedLinks uint64
	Revocations, Restores    uint64
	AcknowledgedFrames       uint64
	CompletedRequests        uint64
	// GatewayMoves counts the changes of a holder, and UploadedFrames the frames that another gateway sent.
	GatewayMoves, UploadedFrames uint64
	// DeliveredFrames and Gaps are indexed by series.
	DeliveredFrames, Gaps [media.SeriesCount]uint64
	// Digest depends on the time and order of every acknowledgement and delivery.
	Digest uint64
}

func newSimulation(config Config) *Simulation {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], config.Seed)
	s := &Simulation{config: config, random: rand.New(rand.NewPCG(config.Seed, 1)), keyRandom: rand.NewChaCha8(seed)}
	s.clusterKey = s.drawKey()
	s.control = newControlStore(s)
	for index := range config.NodeCount {
		s.nodes = append(s.nodes, newNode(s, index))
	}
	for index := range config.CameraCount {
		s.cameras = append(s.cameras, newCamera(s, media.CameraID(index+1)))
	}
	for _, n := range s.nodes {
		n.startProcess()
	}
	return s
}

// runFor advances the simulation by duration, or until a violation.
func (s *Simulation) runFor(duration time.Duration) {
	for end := s.now.Add(duration); s.err == nil && s.runNextEvent(end); {
		s.summary.Steps++
	}
}

// runUntil advances the simulation until checkCondition returns nil. If timeout passes first, the last
// error becomes a liveness violation.
func (s *Simulation) runUntil(timeout time.Duration, checkCondition func() error) {
	for deadline := s.now.Add(timeout); s.err == nil; s.runFor(50 * time.Millisecond) {
		err := checkCondition()
		if err == nil {
			return
		}
		if s.now >= deadline {
			s.reportViolation("liveness", "after %v: %v", timeout, err)
		}
	}
}

func (s *Simulation) reportViolation(check, format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("seed %d at %v: %s: %s", s.config.Seed, s.now.Sub(0), check, fmt.Sprintf(format, arguments...))
	}
}

// requireSuccess reports an error that no simulated fault explains, and returns whether err is nil.
func (s *Simulation) requireSuccess(err error) bool {
	if err != nil {
		s.reportViolation("unexpected_error", "%v", err)
	}
	return err == nil
}

func (s *Simulation) writeTrace(format string, arguments ...any) {
	if s.config.Trace != nil {
		fmt.Fprintf(s.config.Trace, "%8.3f %s\n", s.now.Sub(0).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *Simulation) getNode(id mesh.NodeID) *node { return s.nodes[id-1] }

func (s *Simulation) getCamera(id media.CameraID) *camera { return s.cameras[id-1] }

func (s *Simulation) getClusterTime() media.Timestamp { return startTime.Add(s.now.Sub(0)) }

func (s *Simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func (s *Simulation) drawBool(probability float64) bool { return s.random.Float64() < probability }

func (s *Simulation) drawNode() *node { return s.nodes[s.random.IntN(len(s.nodes))] }

func (s *Simulation) drawCamera() *camera { return s.cameras[s.random.IntN(len(s.cameras))] }

func (s *Simulation) drawKey() (key wire.PrivateKey) {
	_, _ = s.keyRandom.Read(key[:]) // ChaCha8 never fails.
	return key
}
