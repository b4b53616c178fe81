package deterministic

import (
	"bytes"
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	pathCount     = 2
	pathLoss      = 0.01
	frameInterval = 100 * time.Millisecond
	gopLength     = 10
	lowGOPLength  = 7
	// pollInterval is the least time between two polls of an agent by its timer.
	pollInterval = 4 * time.Millisecond
)

// agent is one device that holds a camera's key.
type agent struct {
	sim           *Simulation
	index         int
	camera        *camera
	fileSystem    *vfs.MemFS
	key           wire.StreamKey
	keyGeneration uint32
	// core is nil while the agent is not running.
	core          *core.Core
	capturedCount int
	timerAt       media.Instant
	// highestEpoch is the highest epoch that the current run has accepted.
	highestEpoch media.Epoch

	// firstEdgeIndexes holds the index of the node that port 0 of each path reaches without a load balancer.
	firstEdgeIndexes [pathCount]int
	edges            [pathCount]bond.PortTable[*node]
	delays           [pathCount]time.Duration
	// onlyEdge, if set, gets all datagrams.
	onlyEdge *node
	// gateway is nil unless the agent runs in one.
	gateway *gateway
	// outages counts overlapping losses of all paths.
	outages int
}

func newAgent(c *camera) *agent {
	a := &agent{sim: c.sim, camera: c, fileSystem: vfs.NewCrashableMem(), key: c.key, keyGeneration: c.keyGeneration, timerAt: media.Never}
	a.index, a.sim.agents = len(a.sim.agents), append(a.sim.agents, a)
	edgeIndex := a.sim.random.IntN(len(a.sim.nodes))
	for path := range pathCount {
		a.firstEdgeIndexes[path], a.delays[path] = edgeIndex+path, a.sim.drawDuration(30*time.Millisecond, 60*time.Millisecond)
	}
	return a
}

func (a *agent) getEdge(path int, port bond.PortIndex, address string) *node {
	s := a.sim
	if addressed := cmp.Or(a.onlyEdge, s.findAddressedNode(address)); addressed != nil {
		return addressed
	}
	if !s.config.IsLoadBalanced {
		return s.nodes[(a.firstEdgeIndexes[path]+int(port))%len(s.nodes)]
	}
	edge := a.edges[path].SelectPort(s.now, port)
	if *edge == nil {
		*edge = s.drawNode()
	}
	return *edge
}

// startRun starts the agent unless it is running.
func (a *agent) startRun() {
	if a.core != nil {
		return
	}
	s := a.sim
	run, err := core.New(s.now, core.Config{
		Key: a.key.Encode(), FS: a.fileSystem, Directory: "/spool", SpoolLimit: unlimitedBytes, PathCount: pathCount, MaxBitrate: 100_000,
		WallClock: s.getClusterTime().Add(s.drawDuration(-24*time.Hour, 24*time.Hour)), Random: s.keyRandom,
		Observer: a.gateway.wrapObserver(core.Observer{
			OnFirstSent: func(_ media.Instant, _ core.FrameID, sequence media.Sequence, _ media.Epoch) {
				a.camera.recordFirstSend(a, sequence)
			},
			OnDurable: func(_ media.Instant, _ core.FrameID, sequence media.Sequence, epoch media.Epoch) {
				a.camera.checkAcknowledgement(sequence, epoch)
			},
			OnSession: func(_ media.Instant, session core.SessionInfo) { a.camera.checkSession(a, session) },
		}),
	})
	if !s.requireSuccess(err) {
		return
	}
	a.core, a.capturedCount, a.highestEpoch = run, 0, 0
	s.scheduleEvery(frameInterval, func() bool {
		if a.core == run && a.camera.isCapturing && a.gateway.isCapturing() {
			a.captureFrames()
		}
		return a.core == run
	})
	a.sendDatagrams()
}

// killRun ends the run without closing the spool.
func (a *agent) killRun(isPowerLoss bool) {
	a.sim.writeTrace("agent of camera %d is killed, power loss %v", a.camera.id, isPowerLoss)
	a.core, a.fileSystem = nil, cloneAfterCrash(a.fileSystem, isPowerLoss)
}

// captureFrames captures one frame of each track. The two video tracks differ in their GOP phase.
func (a *agent) captureFrames() {
	a.captureFrame(media.TrackVideo, a.capturedCount%gopLength == 0)
	if a.sim.config.HasFurtherTracks {
		a.captureFrame(media.TrackLowVideo, a.capturedCount%lowGOPLength == 0)
		a.captureFrame(media.TrackAudio, true)
	}
	a.capturedCount++
	a.sendDatagrams()
}

func (a *agent) captureFrame(track media.Track, isKeyframe bool) {
	payload := a.camera.newPayload(a, track, isKeyframe)
	_, err := a.core.Capture(a.sim.now, core.Sample{Track: track, Keyframe: isKeyframe, Captured: a.sim.now, Payload: payload})
	a.sim.requireSuccess(err)
}

func (a *agent) sendDatagrams() {
	s := a.sim
	for {
		datagram, isDue := a.core.NextDatagram(s.now, s.packetBuffer[:])
		if !isDue {
			break
		}
		edge, data := a.getEdge(datagram.Path, datagram.Port, datagram.Address), bytes.Clone(datagram.Payload)
		a.crossPath(datagram.Path, func() {
			if p := edge.process; p != nil && p.watchRevision > 0 {
				p.receiveDatagram(a, datagram.Port, data)
			}
		})
	}
	if deadline := max(a.core.Deadline(), s.now.Add(pollInterval)); deadline < a.timerAt {
		a.timerAt = deadline
		s.scheduleAt(deadline, func() {
			if a.timerAt == deadline {
				if a.timerAt = media.Never; a.core != nil {
					a.sendDatagrams()
				}
			}
		})
	}
}

func (a *agent) receiveDatagram(path wire.PathID, port bond.PortIndex, data []byte) {
	a.crossPath(int(path), func() {
		if a.core != nil {
			a.core.HandleDatagram(a.sim.now, int(path), port, data)
			a.sendDatagrams()
		}
	})
}

// crossPath calls arrive after the path's delay, unless the datagram is lost.
func (a *agent) crossPath(path int, arrive func()) {
	if a.outages == 0 && !a.sim.drawBool(pathLoss) {
		a.sim.scheduleAfter(a.delays[path], arrive)
	}
}
