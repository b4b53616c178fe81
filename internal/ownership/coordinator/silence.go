package coordinator

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
)

// A takeover costs a handshake and a resend, and gains nothing if the silent member returns, or its successor pauses as much. A
// watched camera therefore tolerates a longer silence in two cases. See journal/takeover-damping.md.
const (
	// maxToleratedSilence counts from the first late heartbeat, and leaves the takeover within the live deadline.
	maxToleratedSilence = 500 * time.Millisecond
	// The first case is that both nodes pause, as under uniform overload. The tolerance is 1/pauseDivisor of the steadier one's
	// mesh.Load.PauseMs above isolatedPauses.
	isolatedPauses = 100 * time.Millisecond
	pauseDivisor   = 2
	// The second is that the camera's owner keeps changing, for any reason. Each change above freeOwnerChangeCount adds
	// silencePerOwnerChange. Stalls then cause about 35 takeovers in ownerChangeMemory, so the epochs last for years.
	freeOwnerChangeCount  = 32
	silencePerOwnerChange = 125 * time.Millisecond
	ownerChangeMemory     = time.Hour
)

// ownerChangeCount is the number of a camera's changes of owner, each of which decays with the time constant ownerChangeMemory.
type ownerChangeCount struct {
	count     float64
	updatedAt media.Instant
}

func (e ownerChangeCount) getCount(now media.Instant) float64 {
	return e.count * math.Exp(-float64(now.Sub(e.updatedAt))/float64(ownerChangeMemory))
}

func (e *ownerChangeCount) addChange(now media.Instant) {
	*e = ownerChangeCount{e.getCount(now) + 1, now}
}

// getToleranceEnd returns the time until which a watched camera stays with node, which is late or unreachable. A closed connection
// has no tolerance. Pauses do not explain the lateness of a whole failure domain.
func (c *Coordinator) getToleranceEnd(camera *cameraState, node *placement.Node) media.Instant {
	if node.LateSince == media.Never {
		return 0
	}
	excessCount := camera.ownerChanges.getCount(max(node.LateSince, camera.ownerChanges.updatedAt)) - freeOwnerChangeCount
	tolerance := time.Duration(max(excessCount, 0) * float64(silencePerOwnerChange))
	if own := c.view.Node(c.self.Node); own != nil && !c.view.IsDomainLate(node) {
		pauses := time.Duration(min(own.Load.PauseMs, node.Load.PauseMs)) * time.Millisecond
		tolerance += max(pauses-isolatedPauses, 0) / pauseDivisor
	}
	return node.LateSince.Add(min(tolerance, maxToleratedSilence))
}
