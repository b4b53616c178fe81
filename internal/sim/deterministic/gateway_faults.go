package deterministic

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/ownership/record"
)

// gatewayFaults are drawn only by RunGatewaySeed.
var gatewayFaults = []fault{
	{"gateway dies", 12, func(s *Simulation, _ *node) func() {
		c := s.drawCamera()
		restart := c.killAgent(s.drawBool(0.5))
		c.gateways.moveSource()
		return restart
	}},
	{"gateway is cut off", 8, func(s *Simulation, _ *node) func() {
		c := s.drawCamera()
		reconnect := raiseCounters(&c.agent.outages)
		s.scheduleAfter(s.drawDuration(0, 2*time.Second), c.gateways.moveSource)
		return reconnect
	}},
	{"source moves", 8, func(s *Simulation, _ *node) func() { s.drawCamera().gateways.moveSource(); return func() {} }},
	{"source moves without two members", 8, func(s *Simulation, _ *node) func() {
		c := s.drawCamera()
		end := s.hideRecords(c.drawMembers(2))
		c.gateways.moveSource()
		return end
	}},
	{"gateway is revoked", 8, func(s *Simulation, _ *node) func() { s.drawCamera().gateways.revokeGateway(); return func() {} }},
}

// RunGatewaySeed is RunMemberSeed for cameras that move between three gateways.
func RunGatewaySeed(seed uint64, trace io.Writer) (Summary, error) {
	config := drawMemberConfig(seed, rand.New(rand.NewPCG(seed, 6)), trace)
	s := newSimulation(config)
	s.writeTrace("%+v", s.config)
	for _, c := range s.cameras {
		c.addGateways()
	}
	kinds := slices.Concat(faults, memberFaults)
	if s.config.DomainCount > 0 {
		kinds = append(kinds, siteFaults...)
	}
	s.runFor(max(s.scheduleFaultsFrom(kinds), s.scheduleFaultsFrom(gatewayFaults), faultPeriod+2*time.Second))
	s.runUntil(recoveryTimeout, s.findGatewayBacklog)
	return s.finishRun()
}

// moveSource gives the camera to another gateway. The former one captures until it hears of that, or for a few seconds.
func (set *gatewaySet) moveSource() {
	c, s := set.camera, set.camera.sim
	former := c.agent.gateway
	others := slices.DeleteFunc(slices.Clone(set.gateways), func(g *gateway) bool { return g == former })
	next := others[s.random.IntN(len(others))]
	c.agent = next.agent
	next.agent.startRun()
	next.setSource(true)
	s.scheduleAfter(s.drawDuration(0, 3*time.Second), func() {
		if former.agent != c.agent && former.hasSource {
			former.setSource(false)
		}
	})
}

// changeSecret is camera.changeKey for a gateway camera. Each gateway learns the new secret in its own time.
func (set *gatewaySet) changeSecret() {
	c, s := set.camera, set.camera.sim
	rotate := func() {
		digest := s.drawKey().Public()
		c.submitEdit(record.RotateKey(s.getClusterTime(), digest), func() {
			c.keyGeneration++
			set.secretDigest, c.firstValidGeneration = digest, c.keyGeneration
			for _, g := range set.gateways {
				s.scheduleAfter(s.drawDuration(0, time.Second), g.learnSecret)
			}
			s.scheduleAfter(s.drawDuration(time.Second, 2*time.Second), func() {
				c.submitEdit(record.ApproveWithheld, func() { c.isChangingKey = false })
			})
		})
	}
	if c.isChangingKey = true; s.drawBool(0.25) {
		rotate()
	} else {
		c.revokeKey(func() { s.scheduleAfter(s.drawDuration(500*time.Millisecond, 2*time.Second), rotate) })
	}
}

// revokeGateway replaces a gateway, most often the holder. The revoked one goes on sending with its key for a while.
func (set *gatewaySet) revokeGateway() {
	c, s := set.camera, set.camera.sim
	index := s.random.IntN(len(set.gateways))
	if s.drawBool(0.5) {
		index = slices.Index(set.gateways, c.agent.gateway)
	}
	if c.isChangingKey {
		return
	}
	revoked, revokedAfter := set.gateways[index], c.getRecord().GetEndEpoch()
	s.writeTrace("revocation of gateway %d of camera %d starts", revoked.id, c.id)
	c.isChangingKey, revoked.isRevoked = true, true
	c.submitEdit(func(r *record.Record) (bool, error) {
		isChanged, err := record.WithdrawGateway(revoked.id)(r)
		if !isChanged && r.GetFirstEpoch() < revokedAfter {
			r.Renew() // This fails a claim that is in flight, as its precondition on the gateway's row would.
			return true, nil
		}
		return isChanged, err
	}, func() {
		s.writeTrace("revocation of gateway %d of camera %d succeeds", revoked.id, c.id)
		s.summary.Revocations++
		revoked.agent.keyGeneration, set.gateways[index] = 0, set.newGateway(newAgent(c))
		if c.agent == revoked.agent {
			set.moveSource()
		}
		s.scheduleAfter(s.drawDuration(0, 3*time.Second), func() {
			revoked.setSource(false)
			revoked.isRemoved = true
			revoked.agent.killRun(false)
			c.exemptCaptures(0)
			c.isChangingKey = false
		})
	})
}
