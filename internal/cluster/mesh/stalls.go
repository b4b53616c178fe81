package mesh

import (
	"math"
	"slices"
	"time"
)

// Each node measures the pauses of its own heartbeat ticks, as when its host lends the CPU to other tenants. It knows of a
// stall sooner than its peers, and also of those that are too short for a suspicion. See journal/stalling-hosts.md.
const (
	// A tick that is delayed by minStall is a stall. Pauses from minPause on harm no video, but are an early sign of stalls.
	minStall = heartbeatInterval
	minPause = 10 * time.Millisecond
	// A stall counts for at most maxStall, or twice that in StallMeter.total, so that one long pause is no lasting trouble.
	maxStall = 250 * time.Millisecond
	// A node is stalling from stallingThreshold, if it has stallingFactor times the stalls of the steady nodes. Uniform overload
	// therefore marks none. Both values are divided by stallingHysteresis for a node that is stalling already.
	stallingThreshold  = maxStall + minStall
	stallingFactor     = 4
	stallingHysteresis = 2
	// recentStallMemory and stallMemory are the time constants with which stalls are forgotten.
	recentStallMemory = 15 * time.Second
	stallMemory       = 2 * time.Minute
	// A slow port or disk stalls no tick, so 1/degradedDivisor of the time in which this node is degraded counts in StallMeter.total.
	degradedDivisor = 10
)

// StallMeter holds decaying sums of this process's delays: recent decides whether video leaves, pauses where it goes, and total
// which nodes vote.
type StallMeter struct{ recent, pauses, total time.Duration }

// ObserveTick takes a tick that has followed the previous one by interval.
func (s *StallMeter) ObserveTick(interval time.Duration, isDegraded bool) {
	decay := func(sum, memory time.Duration) time.Duration {
		return time.Duration(float64(sum) * math.Exp(-float64(interval)/float64(memory)))
	}
	s.recent, s.total = decay(s.recent, recentStallMemory), decay(s.total, stallMemory)
	delay := interval - heartbeatInterval
	if s.pauses = decay(s.pauses, recentStallMemory); delay >= minPause {
		s.pauses += min(delay, maxStall)
	}
	if delay >= minStall {
		s.recent, s.total = s.recent+min(delay, maxStall), s.total+min(delay, 2*maxStall)
	} else if isDegraded {
		s.total += interval / degradedDivisor
	}
}

// FillHeartbeat sets the fields of next that report the meter.
func (s *StallMeter) FillHeartbeat(next *Heartbeat) {
	next.StallTime, next.Load.PauseMs = s.recent.Truncate(time.Millisecond), uint32(s.pauses.Milliseconds())
}

// GetStallMeter returns what the peer's latest heartbeat says of its meter.
func (d *Detector) GetStallMeter() StallMeter {
	return StallMeter{recent: d.latest.StallTime, pauses: time.Duration(d.latest.Load.PauseMs) * time.Millisecond}
}

// GetLoad returns the Load of the peer's latest heartbeat.
func (d *Detector) GetLoad() Load { return d.latest.Load }

// GetMinSteadyCount returns the least number of nodes on which a subcluster concentrates its video: a quarter, and at least two.
func GetMinSteadyCount(nodeCount int) int { return max((nodeCount+3)/4, 2) }

// DetectStalling reports whether a node with the meter own should give up its video. others holds the meters of those
// other nodes of its subcluster that could take it, and nodeCount is the size of that subcluster.
func DetectStalling(wasStalling bool, own StallMeter, others []StallMeter, nodeCount int) bool {
	threshold, factor := stallingThreshold, time.Duration(stallingFactor)
	if wasStalling {
		threshold, factor = threshold/stallingHysteresis, factor/stallingHysteresis
	}
	// Nodes that all lack CPU have equally many short pauses, and differ only by chance in the long ones.
	steady := slices.DeleteFunc(others, func(other StallMeter) bool {
		return factor*other.recent > own.recent || factor*other.pauses > 2*own.pauses
	})
	return own.recent >= threshold && len(steady) >= GetMinSteadyCount(nodeCount)
}

// updateStalls takes a tick that has followed the previous one by interval.
func (m *Mesh) updateStalls(interval time.Duration) {
	m.stalls.ObserveTick(interval, m.IsDegraded())
	m.stallTime.Store(int64(m.stalls.total))
	m.pauseMs.Store(uint32(m.stalls.pauses.Milliseconds()))
	m.metrics.stallSeconds.Set(m.stalls.total.Seconds())
	var others []StallMeter
	nodeCount := 1
	for _, p := range m.sortedPeers {
		if !p.role.isLocal || m.stalls.recent < stallingThreshold/stallingHysteresis {
			continue
		}
		p.mutex.Lock()
		if nodeCount++; p.published.Reachable {
			others = append(others, p.detector.GetStallMeter())
		}
		p.mutex.Unlock()
	}
	isStalling := DetectStalling(m.IsStalling(), m.stalls, others, nodeCount)
	if m.isStalling.Swap(isStalling) != isStalling {
		m.config.Logger.Warn("this node has started or ceased to stall more than others", "stalling", isStalling, "stall_time", m.stalls.recent)
	}
}

// IsStalling returns this node's Health.Stalling.
func (m *Mesh) IsStalling() bool { return m.isStalling.Load() }

// GetStallTime returns how long this process has stalled in about the last two minutes.
func (m *Mesh) GetStallTime() time.Duration { return time.Duration(m.stallTime.Load()) }
