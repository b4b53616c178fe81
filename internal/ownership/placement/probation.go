package placement

import (
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// lastingDegradation is how long a node must be degraded before its unwatched cameras leave. One stall degrades it for 5 s.
	// Time without degradation cancels half as much.
	lastingDegradation = 8 * time.Second
	// lastingStalls replaces it for a node that stalls. That costs an unwatched camera about as many bytes in 30 s as a move, and the
	// mark outlasts the last stall by up to a minute.
	lastingStalls = 2 * time.Minute
	// A probation lasts StableDuration after the first trouble, and doubles with each relapse up to maxProbation.
	maxProbation = 10 * time.Minute
	// maxRecoveryTime limits the probation for watched cameras, which would otherwise stay on a node that is slow now.
	maxRecoveryTime = 16 * time.Second
	// minSheddingProbation is the least probation of a node that has had to give up unwatched cameras. It is fast as soon as it has no load.
	minSheddingProbation = time.Minute
	// troubleMemory is the time after a probation in which new trouble is a relapse.
	troubleMemory = 5 * time.Minute
)

// probation is a node's history of degradation, lack of capacity and false suspicions. See journal/stalling-hosts.md.
type probation struct {
	// duration is zero for a node that has had no trouble.
	duration time.Duration
	// troubledAt is when the last trouble was observed, and relapsedAt when duration last changed.
	troubledAt, relapsedAt media.Instant
	// slowAt is when the node was last slow, and shedAt when that or a stalled disk last moved its unwatched cameras. Both can be zero.
	slowAt, shedAt media.Instant
	// degradedTime is valid at observedAt.
	degradedTime time.Duration
	observedAt   media.Instant
}

// recordTrouble counts the start of a degradation or the end of a false suspicion. Those that follow each other closely are one.
func (p *probation) recordTrouble(now media.Instant) {
	switch {
	case p.duration == 0 || now.Sub(p.troubledAt) > p.duration+troubleMemory:
		p.duration, p.relapsedAt = StableDuration, now
	case now.Sub(p.relapsedAt) >= StableDuration:
		p.duration, p.relapsedAt = min(2*p.duration, maxProbation), now
	}
	p.troubledAt = now
}

func isSlow(health mesh.Health) bool {
	return health.Degraded || health.Stalling || health.OverCapacity
}

// getSlowdown returns how many times more slowly than the clock degradedTime grows.
func getSlowdown(health mesh.Health) time.Duration {
	if health.Stalling && !health.OverCapacity {
		return lastingStalls / lastingDegradation
	}
	return 1
}

// observeHealth accounts for the time since the last call, in which the node had the health previous.
func (p *probation) observeHealth(now media.Instant, previous, next mesh.Health) {
	if elapsed := now.Sub(p.observedAt); isSlow(previous) {
		p.degradedTime, p.troubledAt, p.slowAt = min(p.degradedTime+elapsed/getSlowdown(previous), 2*lastingDegradation), now, now
	} else {
		p.degradedTime = max(p.degradedTime-elapsed/2, 0)
	}
	if p.observedAt = now; isSlow(next) && !isSlow(previous) || next.DiskStalled && !previous.DiskStalled {
		p.recordTrouble(now)
	}
	if previous.DiskStalled || isSlow(previous) && p.degradedTime >= lastingDegradation {
		p.troubledAt, p.shedAt = now, now
	}
}

// getRecoveryTime returns the time from which a node that was slow takes the watched cameras of another slow node.
func (p *probation) getRecoveryTime() media.Instant {
	if p.slowAt == 0 {
		return 0
	}
	return p.slowAt.Add(min(p.duration, maxRecoveryTime))
}

// TrustedAt returns the time from which the node may take cameras that need not move: the end of its probation.
func (n *Node) TrustedAt() media.Instant {
	if n.probation.duration == 0 {
		return n.StableAt()
	}
	trustedAt := max(n.StableAt(), n.probation.troubledAt.Add(n.probation.duration))
	if n.probation.shedAt != 0 {
		trustedAt = max(trustedAt, n.probation.shedAt.Add(minSheddingProbation))
	}
	return trustedAt
}

// GetSheddingTime returns when a node that stays slow has been so for lastingDegradation, or lastingStalls.
func (n *Node) GetSheddingTime() media.Instant {
	return n.probation.observedAt.Add((lastingDegradation - n.probation.degradedTime) * getSlowdown(n.Health))
}

// GetCalmTime returns when no node of the subcluster has been suspected, returned or become degraded for StableDuration.
func (v *View) GetCalmTime() (calmAt media.Instant) {
	for _, node := range v.nodes {
		if calmAt = max(calmAt, node.StableAt()); node.probation.duration > 0 {
			calmAt = max(calmAt, node.probation.relapsedAt.Add(StableDuration))
		}
	}
	return calmAt
}
