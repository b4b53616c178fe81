package deterministic

import (
	"errors"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// A gateway's agent, the records' edits and the shards are the real code. Its claims follow those of package gateway, without the API.

const (
	gatewayCount        = 3
	gatewayPollInterval = 50 * time.Millisecond
	claimTimeout        = 2 * time.Second
	claimRetryInterval  = 250 * time.Millisecond
)

// gatewaySet has the gateways of one camera. The camera's agent is that of the gateway which the encoder reaches.
type gatewaySet struct {
	camera       *camera
	gateways     []*gateway
	lastID       record.GatewayID
	secretDigest wire.PublicKey
	gatewayHistory
}

type gateway struct {
	set   *gatewaySet
	agent *agent
	id    record.GatewayID
	// secretDigest is the one for which agent has its key.
	secretDigest wire.PublicKey
	// run is the agent's run at the last poll.
	run *core.Core

	hasSource, wasGranted, needsClaim bool
	// isRevoked is set when the revocation starts, and isRemoved when the gateway has stopped for good.
	isRevoked, isRemoved bool
	// claimCount identifies the running claim. The next one starts at nextClaimAt or later.
	claimCount  int
	nextClaimAt media.Instant
}

// addGateways makes c a gateway camera, before its agent has started.
func (c *camera) addGateways() {
	set := &gatewaySet{camera: c, secretDigest: c.getRecord().PublicKey}
	set.gatewayHistory = gatewayHistory{movedAt: map[record.GatewayID]media.Epoch{}, backlogFrames: map[media.Sequence]record.GatewayID{}}
	// Nobody has the private key of a digest, and generation 0 is that of revoked gateways.
	c.gateways, c.key.Private, c.firstValidGeneration = set, c.sim.drawKey(), 1
	set.gateways = []*gateway{set.newGateway(c.agent)}
	for len(set.gateways) < gatewayCount {
		set.gateways = append(set.gateways, set.newGateway(newAgent(c)))
	}
}

func (set *gatewaySet) newGateway(a *agent) *gateway {
	set.lastID++
	g := &gateway{set: set, agent: a, id: set.lastID}
	a.gateway = g
	g.learnSecret()
	a.sim.scheduleEvery(gatewayPollInterval, func() bool {
		g.poll()
		return true
	})
	return g
}

// learnSecret gives the agent a key for the camera's current secret.
func (g *gateway) learnSecret() {
	a, isRunning := g.agent, g.agent.core != nil
	if g.isRevoked {
		return
	}
	a.key.Private, a.keyGeneration, g.secretDigest = a.sim.drawKey(), a.camera.keyGeneration, g.set.secretDigest
	if isRunning {
		a.killRun(false)
		a.startRun()
	}
}

// isCapturing accepts the nil gateway of an ordinary agent.
func (g *gateway) isCapturing() bool { return g == nil || g.hasSource }

func (g *gateway) setSource(hasSource bool) {
	g.agent.sim.writeTrace("gateway %d of camera %d has a source: %v", g.id, g.set.camera.id, hasSource)
	g.hasSource, g.wasGranted, g.needsClaim = hasSource, false, true
	g.claimCount++
	g.nextClaimAt = 0
}

func (g *gateway) poll() {
	a, s := g.agent, g.agent.sim
	isReached := a == a.camera.agent
	if a.core != g.run {
		g.run = a.core
		g.setSource(isReached)
	}
	switch {
	case a.core == nil:
	case g.isRemoved: // An earlier fault has restarted it.
		a.killRun(false)
	case isReached && !g.hasSource && s.drawBool(0.2): // The encoder reconnects.
		g.setSource(true)
	case !isReached && !g.hasSource && a.core.PendingFrames() == 0:
		s.requireSuccess(a.core.Close())
		a.core = nil
	case g.needsClaim && s.now >= g.nextClaimAt:
		g.submitClaim()
	}
}

func (g *gateway) submitClaim() {
	s, c := g.agent.sim, g.set.camera
	edit := record.Claim{
		Delegate: record.Delegate{Gateway: g.id, PublicKey: g.agent.key.Private.Public()}, SecretDigest: g.secretDigest,
		Spool: g.agent.core.SpoolID(), IsBacklogOnly: !g.hasSource, IsRenewal: g.hasSource && g.wasGranted,
	}.NewEdit(s.getClusterTime())
	g.claimCount++
	g.nextClaimAt = s.now.Add(claimTimeout)
	n, count := s.drawNode(), g.claimCount
	if !n.isRunning() {
		g.nextClaimAt = s.now
		return
	}
	guardedEdit := func(r *record.Record) (bool, error) {
		if g.claimCount != count || g.isRevoked {
			return false, errors.New("the request has ended")
		}
		return edit(r)
	}
	n.process.coordinator.SubmitEdit(n.process.getNow(), c.id, guardedEdit, func(_ *record.Record, err error) {
		s.scheduleAfter(0, func() {
			if g.claimCount == count && g.agent.core != nil {
				g.finishClaim(err)
			}
		})
	})
}

func (g *gateway) finishClaim(err error) {
	s := g.agent.sim
	s.writeTrace("gateway %d of camera %d has its answer: %v", g.id, g.set.camera.id, err)
	switch g.nextClaimAt = s.now.Add(claimRetryInterval); {
	case err == nil:
		g.needsClaim, g.wasGranted = false, g.hasSource
		g.agent.core.RetryHandshake(s.now)
		g.agent.sendDatagrams()
	case g.hasSource && errors.Is(err, record.ErrOtherHolder):
		g.setSource(false)
	}
}

// wrapObserver accepts the nil gateway of an ordinary agent.
func (g *gateway) wrapObserver(inner core.Observer) core.Observer {
	if g == nil {
		return inner
	}
	return core.Observer{
		OnDurable: inner.OnDurable,
		OnRefusal: func(media.Instant, error) { g.needsClaim = true },
		OnFirstSent: func(now media.Instant, frame core.FrameID, sequence media.Sequence, epoch media.Epoch) {
			inner.OnFirstSent(now, frame, sequence, epoch)
			g.noteFirstSend(sequence)
		},
		OnSession: func(now media.Instant, session core.SessionInfo) {
			inner.OnSession(now, session)
			g.checkSession(session)
		},
	}
}
