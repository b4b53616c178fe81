package sim

import (
	"context"

	"example.com/fieldcam/internal/media"
)

// restoreLanding puts a started or resumed node back in the draw once it passes its readiness
// check, as a load balancer does. Until then the node is out of the draw from removalTime on.
func (r *localRun) restoreLanding(ctx context.Context, n *localNode, faultIndex int, removalTime media.Instant) {
	r.clock.pollUntil(ctx, r.plan.DrainEnd, nodePollInterval, func() bool {
		return r.updateLanding(ctx, n, &removalTime) || !n.isRunning()
	})
	if ctx.Err() == nil {
		n.recordRecovery(faultIndex, r.clock.now())
	}
}

func (n *localNode) recordRecovery(faultIndex int, now media.Instant) {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.record.Faults[faultIndex].Recovered = now
}

// updateLanding checks the node's readiness once. removalTime is when the node leaves the draw
// unless it passes a check, and media.Never after one that it has passed.
func (r *localRun) updateLanding(ctx context.Context, n *localNode, removalTime *media.Instant) (isReady bool) {
	ctx, cancel := context.WithTimeout(ctx, landingRemovalDelay)
	defer cancel()
	if isReady = r.api.CheckReady(ctx, n.BaseURL) == nil; isReady {
		*removalTime = media.Never
	} else {
		*removalTime = min(*removalTime, r.clock.now().Add(landingRemovalDelay))
	}
	r.emulator.SetNodeAvailable(n.index, r.clock.now() < *removalTime)
	return isReady
}
