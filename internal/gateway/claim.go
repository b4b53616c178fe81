package gateway

import (
	"context"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/agent"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/wire"
)

const (
	// A claim is repeated after a delay that doubles between these limits. One for a source never waits longer than a workerTick.
	minClaimDelay = 250 * time.Millisecond
	maxClaimDelay = 30 * time.Second
	// stuckClaimDelay is for a backlog that is forbidden or withheld. It keeps gateways from taking turns as a camera's uploader.
	stuckClaimDelay = 5 * time.Minute
)

// claimer is the part of a worker that asks the cluster to accept its key. The agent connects without waiting for the answer,
// so a camera that this gateway has held before needs no quorum. Each refusal of the agent causes a claim, whose answer says why.
type claimer struct {
	refusals chan struct{}
	// results is nil unless a claim is running, which cancel ends.
	results chan error
	cancel  context.CancelFunc

	isNeeded bool
	// The next claim waits until delay after finishedAt.
	finishedAt time.Time
	delay      time.Duration
	// forbiddenAt is when the cluster last forbade the backlog, as of a camera that is revoked.
	forbiddenAt time.Time
}

// isSuspended reports whether a forbidden backlog stays closed, which saves its sockets and handshakes. A new secret opens it.
func (c *claimer) isSuspended(assignedDigest, forbiddenDigest wire.PublicKey) bool {
	return assignedDigest == forbiddenDigest && time.Since(c.forbiddenAt) < stuckClaimDelay
}

func newClaimer() claimer { return claimer{refusals: make(chan struct{}, 1)} }

// requestClaim is for a new source or key, to which the answer of a running claim does not apply.
func (c *claimer) requestClaim() {
	c.cancelClaim()
	c.isNeeded, c.delay, c.forbiddenAt = true, 0, time.Time{}
}

func (c *claimer) cancelClaim() {
	if c.results != nil {
		c.cancel() // The channel has room for the answer, which nobody reads.
		c.results = nil
	}
}

// noteRefusal ignores a refusal that a running claim is about to end or to explain.
func (c *claimer) noteRefusal() { c.isNeeded = c.isNeeded || c.results == nil }

func (w *worker) startClaimIfDue(ctx context.Context, assigned assignedCamera, status agent.HostedStatus) {
	c, current, delay := &w.claimer, w.current, w.claimer.delay
	switch {
	case !c.isNeeded || c.results != nil:
		return
	case current == nil && status.BacklogFrames == status.StuckFrames && delay > 0:
		delay = stuckClaimDelay
	case current == nil:
	case assigned.HasOtherHolder && !current.wasGranted && !current.hasVideo.Load():
		return // The holder's picture stays until this gateway has one.
	default:
		delay = min(delay, workerTick)
	}
	if time.Since(c.finishedAt) < delay {
		return
	}
	publicKey := w.streamKey.Private.Public()
	claim := client.GatewayClaim{
		Camera: w.id, SecretDigest: new(w.secretDigest)[:], PublicKey: publicKey[:], Spool: uint64(w.camera.GetSpoolID()),
		IsBacklogOnly: current == nil, IsRenewal: current != nil && current.wasGranted,
	}
	results := make(chan error, 1)
	ctx, c.cancel = context.WithTimeout(ctx, requestTimeout)
	c.results, c.isNeeded = results, false
	w.gateway.workerGroup.Go(func() { results <- w.gateway.cluster.ClaimCamera(ctx, claim) })
}

func (w *worker) finishClaim(err error) {
	c := &w.claimer
	c.cancel()
	if time.Since(c.finishedAt) > maxClaimDelay+requestTimeout && err == nil {
		c.delay = 0
	}
	c.results, c.finishedAt, c.delay = nil, time.Now(), min(max(2*c.delay, minClaimDelay), maxClaimDelay)
	w.gateway.metrics.countClaim(err)
	if err == nil {
		if w.camera.RetryHandshake(); w.current != nil {
			w.current.wasGranted = true
		}
		return
	}
	c.isNeeded = true
	switch {
	case w.current != nil && apierror.HasCode(err, apierror.Conflict):
		w.logger.Info("another gateway has taken the camera")
		w.loseCapture(push.ErrReplaced)
	case w.current == nil && apierror.HasCode(err, apierror.Forbidden) && c.delay > workerTick:
		w.failureLog.Do(func() {
			w.logger.Warn("the cluster refuses the camera; its frames stay in the spool, which you may delete if the camera was deleted",
				"spool_directory", w.gateway.getSpoolDirectory(w.id), "error", err)
		})
		w.closeCamera()
		w.summary.Store(&workerSummary{backlogBytes: w.summary.Load().backlogBytes})
		c.forbiddenAt = time.Now()
	case w.current != nil && (apierror.HasCode(err, apierror.Forbidden) || apierror.HasCode(err, apierror.Unauthenticated)):
		w.logger.Info("the cluster has withdrawn the camera's secret, or this gateway", "error", err)
		if latest := w.gateway.assignment.Load(); latest.byID[w.id].secretDigest == w.current.secretDigest {
			w.gateway.outdated.Store(latest)
		}
		w.loseCapture(push.ErrRefused)
	case c.delay > workerTick: // An earlier failure may only mean that the assignment is a report old.
		w.failureLog.Do(func() { w.logger.Warn("cannot claim the camera; its frames stay in the spool", "error", err) })
	}
}

// loseCapture ends the source, and asks at once to upload what remains.
func (w *worker) loseCapture(cause error) {
	w.stopCapture(cause)
	w.lostAt = time.Now()
	w.claimer.requestClaim()
}
