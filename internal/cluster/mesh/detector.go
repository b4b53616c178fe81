package mesh

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// Silence is counted in heartbeat ticks, not in elapsed time, so that a node that was itself paused
// does not suspect its peers when it resumes.
const (
	lateAfterTicks    = 2
	suspectAfterTicks = 5
	// viewerQueueTicks is added to both for a peer with Health.HasViewerQueue, whose heartbeats wait behind a crowd's keyframes.
	viewerQueueTicks = 2
	// reconnectAfterTicks replaces the connections to a silent peer, because TCP's retransmission
	// backoff would delay recovery from a partition by as long as the partition lasted.
	reconnectAfterTicks = 40
	// maxQueuedRoundTrip limits the round trip over a congested link between sites that the suspicion follows.
	maxQueuedRoundTrip = 500 * time.Millisecond
)

// MinSilence is the least time for which a peer with PeerState.WentSilent had been silent when it became unreachable.
const MinSilence = suspectAfterTicks * heartbeatInterval

// Detector is the failure detector for one peer. It is a state machine, which the deterministic simulation runs too.
type Detector struct {
	member     Member
	latest     Heartbeat
	receivedAt media.Instant
	// silentTicks counts ticks since the last completed round trip.
	silentTicks int
	// allowedTicks is the further silence that the queues of the subcluster explain.
	allowedTicks int
	// roundTrip is the duration of that round trip, without the wait for the peer's tick.
	roundTrip, previousRoundTrip time.Duration
	// leastRoundTrip is the shortest one with this process. It is valid while clock is not nil.
	leastRoundTrip time.Duration
	clock          *peerClock
	// isInOtherDomain is that of the peerRole.
	isInOtherDomain bool
}

// NewDetector returns a Detector that suspects node.
func NewDetector(node NodeID) Detector {
	return Detector{member: Member{Node: node}, silentTicks: suspectAfterTicks + 1}
}

func (d *Detector) reset() {
	isInOtherDomain := d.isInOtherDomain
	*d = NewDetector(d.member.Node)
	d.isInOtherDomain = isInOtherDomain
}

// ReceiveHeartbeat records a heartbeat from process and reports whether the PeerState may have changed.
func (d *Detector) ReceiveHeartbeat(now media.Instant, self, process ProcessID, received Heartbeat) bool {
	if process != d.member.Process {
		d.reset()
		d.member.Process = process
	}
	hasChanged := d.isLate() || received.Health != d.latest.Health ||
		!slices.Equal(received.Reaches, d.latest.Reaches) || !slices.Equal(received.SlowPeers, d.latest.SlowPeers) ||
		!slices.Equal(received.LatePeers, d.latest.LatePeers)
	if received.EchoProcess == self && received.EchoSentAt != d.latest.EchoSentAt {
		d.silentTicks, d.previousRoundTrip = 0, d.roundTrip
		d.roundTrip = now.Sub(received.EchoSentAt) - received.SentAt.Sub(received.EchoReceivedAt)
		if d.clock == nil || d.roundTrip < d.leastRoundTrip {
			d.leastRoundTrip = max(d.roundTrip, 0)
		}
		d.clock = d.clock.addSample(now, process, received)
	}
	d.latest, d.receivedAt = received, now
	return hasChanged
}

// EndsSilence reports whether a heartbeat that arrives at now follows a pause of either node. Answer it at once: a node that misses
// the other waits for a round trip, and the next tick may be a whole interval away.
func (d *Detector) EndsSilence(now media.Instant) bool {
	return now.Sub(d.receivedAt) > lateAfterTicks*heartbeatInterval
}

func (d *Detector) getBaseRoundTrip() time.Duration {
	return min(d.leastRoundTrip, control.MaxSiteRoundTrip)
}

// getSuspectTicks adds the round trip that TCP needs to resend a lost heartbeat. Heartbeats are pipelined, so
// distance alone causes no silence.
func (d *Detector) getSuspectTicks() int {
	roundTrip := d.getBaseRoundTrip()
	if d.isInOtherDomain {
		roundTrip = max(roundTrip, min(d.roundTrip, maxQueuedRoundTrip))
	}
	return suspectAfterTicks + int(roundTrip/heartbeatInterval) + d.getQueueTicks()
}

func (d *Detector) isLate() bool { return d.silentTicks > lateAfterTicks+d.getQueueTicks() }

func (d *Detector) getQueueTicks() int {
	if d.latest.Health.HasViewerQueue {
		return max(viewerQueueTicks, d.allowedTicks)
	}
	return d.allowedTicks
}

// FillEcho sets the echo fields of the next heartbeat to the peer.
func (d *Detector) FillEcho(next *Heartbeat) {
	next.EchoProcess, next.EchoSentAt, next.EchoReceivedAt = d.member.Process, d.latest.SentAt, d.receivedAt
}

// AdvanceTick counts one tick of silence.
func (d *Detector) AdvanceTick() (shouldReconnect bool) {
	d.silentTicks++
	return d.silentTicks%reconnectAfterTicks == 0
}

// EstimateRoundTrip returns the last round trip, the least that the outstanding one can take, or the peer's PollDelay.
func (d *Detector) EstimateRoundTrip() time.Duration {
	return max(d.estimateNetworkRoundTrip(), d.latest.PollDelay)
}

func (d *Detector) estimateNetworkRoundTrip() time.Duration {
	return max(d.roundTrip, time.Duration(d.silentTicks-lateAfterTicks)*heartbeatInterval)
}

// EarliestLocal is Mesh.EarliestLocal for a process of the peer.
func (d *Detector) EarliestLocal(process ProcessID, instant media.Instant) (media.Instant, bool) {
	return d.clock.toEarliestLocal(process, instant)
}

// GetState returns the peer's state, without Disconnects. isConnected says that every lane is connected.
func (d *Detector) GetState(isConnected bool) PeerState {
	return PeerState{
		Member: d.member, Reachable: isConnected && d.silentTicks <= d.getSuspectTicks(), Health: d.latest.Health, Reaches: d.latest.Reaches,
		SlowPeers: d.latest.SlowPeers, LatePeers: d.latest.LatePeers, IsLate: d.isLate(),
	}
}

// DetectPartition reports whether this node is probably partitioned, given the current results of GetState. It
// is true about 200 ms before IsIsolated. It starts only with several late peers, since one says nothing about this
// node, and lasts until any peer is on time.
func DetectPartition(wasPartitioned bool, peers []PeerState) bool {
	lateCount := 0
	for _, peer := range peers {
		if peer.Reachable {
			if !peer.IsLate {
				return false
			}
			lateCount++
		}
	}
	return lateCount >= 2 || wasPartitioned && lateCount > 0 || IsIsolated(peers)
}
