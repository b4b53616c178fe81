package deterministic

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// domainFault affects the nodes of one failure domain, which have at most one member of each camera.
type domainFault struct {
	name  string
	start func(s *Simulation, nodes []*node) (end func())
}

// The last two of domainFaults need a quorum.
var domainFaults = []domainFault{
	{"pause", (*Simulation).pauseNodes},
	{"isolate", func(s *Simulation, nodes []*node) func() { return s.isolateNodes(nodes...) }},
	{"false suspicion", func(s *Simulation, nodes []*node) func() { return applyToNodes(nodes, s.loseHeartbeats) }},
	{"kill", func(s *Simulation, nodes []*node) func() { return s.killNodes(nodes, false) }},
	{"power loss", func(s *Simulation, nodes []*node) func() { return s.killNodes(nodes, true) }},
	{"mesh port blocked", (*Simulation).blockMeshPort},
	{"outbound links cut", func(s *Simulation, nodes []*node) func() {
		outbound, _ := s.listLinksFrom(nodes)
		return s.cutLinks(outbound...)
	}},
	{"inbound links cut", func(s *Simulation, nodes []*node) func() {
		_, inbound := s.listLinksFrom(nodes)
		return s.cutLinks(inbound...)
	}},
	{"link to another domain cut", func(s *Simulation, nodes []*node) func() {
		others := s.filterNodes(func(n *node) bool { return n.getDomain() != nodes[0].getDomain() })
		return s.cutBetween(nodes, s.listDomainNodes(others[s.random.IntN(len(others))]))
	}},
	{"full disks", func(_ *Simulation, nodes []*node) func() { return fillDisks(nodes) }},
	{"drain", func(_ *Simulation, nodes []*node) func() { return drainNodes(nodes) }},
	{"graceful restart", func(_ *Simulation, nodes []*node) func() {
		return applyToNodes(nodes, func(n *node) func() { n.stopGracefully(n.startProcess); return func() {} })
	}},
}

// Nobody waits for an unwatched camera, so its takeover is damped, and only its acknowledgements must resume.
func TestRandomDomainFaultsWithoutQuorumKeepUnwatchedCamerasRecording(t *testing.T) {
	runDomainSeeds(t, func(t *testing.T, s *Simulation) {
		for _, c := range s.cameras {
			c.viewer.setAway(true)
			c.viewer.subscription.After = media.SeriesSequences{}
		}
		s.runFor(12 * time.Second)
		restoreQuorum := raiseCounters(&s.control.outages)
		s.runFor(s.drawDuration(0, 2*quorumTimeout))
		f, target := domainFaults[s.random.IntN(len(domainFaults)-2)], s.drawMembers(1)[0]
		s.writeTrace("fault %q in the domain of node %d", f.name, target.info.ID)
		end := f.start(s, s.listDomainNodes(target))
		s.runFor(8 * time.Second)
		assert.LessOrEqual(t, s.countPendingFrames(), len(s.cameras)*int(3*time.Second/frameInterval), "during the fault %q", f.name)
		end()
		restoreQuorum()
	})
}

// Each seed fails one domain at a time, three times.
func TestRandomDomainFaultsCauseNoGap(t *testing.T) {
	runDomainSeeds(t, func(t *testing.T, s *Simulation) {
		for range 3 {
			requireLiveDuringFault(t, s, domainFaults)
			s.runFor(s.drawDuration(time.Second, 3*time.Second) + handOverTimeout/2)
			s.runUntil(recoveryTimeout, s.findLostMember)
			s.runFor(s.drawDuration(0, time.Second))
		}
	})
}

// A process that ends is not replaced without a quorum, so such a fault is the last.
func TestRandomDomainFaultsWithoutQuorumCauseNoGap(t *testing.T) {
	runDomainSeeds(t, func(t *testing.T, s *Simulation) {
		restoreQuorum := raiseCounters(&s.control.outages)
		s.runFor(s.drawDuration(0, 2*quorumTimeout))
		for count := 0; count < 3 && s.findLostMember() == nil; count++ {
			requireLiveDuringFault(t, s, domainFaults[:len(domainFaults)-2])
			s.runFor(s.drawDuration(time.Second, 3*time.Second))
		}
		restoreQuorum()
		s.runUntil(recoveryTimeout, s.findLostMember)
	})
}

func runDomainSeeds(t *testing.T, runFaults func(*testing.T, *Simulation)) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/8, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := drawMemberConfig(seed, rand.New(rand.NewPCG(seed, 6)), nil)
			config.MemoryLimitBytes, config.QueueBytes, config.HasFurtherTracks, config.ViewersFollowQuorum = 0, 0, false, true
			s := startThreeMemberCluster(t, config)
			runFaults(t, s)
			require.NoError(t, s.err)
			assert.Zero(t, s.summary.Gaps, "peak picture age %v", s.takePeakPictureAge())
			assert.Zero(t, s.summary.UnsealedEpochs)
			requireRecovery(t, s)
		})
	}
}

// requireLiveDuringFault requires timely pictures and acknowledgements at the end of a fault of 2 to 4 s.
func requireLiveDuringFault(t *testing.T, s *Simulation, kinds []domainFault) {
	t.Helper()
	require.NoError(t, s.err)
	// The owner has twice the share of another member.
	members := s.drawCamera().getMemberNodes()
	f, target := kinds[s.random.IntN(len(kinds))], members[max(0, s.random.IntN(len(members)+1)-1)]
	s.writeTrace("fault %q in the domain of node %d", f.name, target.info.ID)
	end := f.start(s, s.listDomainNodes(target))
	s.runFor(s.drawDuration(2*time.Second, 4*time.Second))
	require.NoError(t, s.findDegradedCamera(s.now.Add(-time.Second)), "during the fault %q", f.name)
	assert.LessOrEqual(t, s.countPendingFrames(), len(s.cameras)*int(3*time.Second/frameInterval), "during the fault %q", f.name)
	end()
}

// A planned change is no fault, so the one fault that follows it within a second must still cause no gap.
func TestRandomFaultDuringAPlannedChangeCausesNoGap(t *testing.T) {
	runDomainSeeds(t, func(t *testing.T, s *Simulation) {
		c, endChange := s.cameras[0], func() {}
		if members := c.drawMembers(1); len(s.listSubclusterNodes(members[0])) > 3 && s.drawBool(0.7) {
			endChange = drainNodes(members)
		} else {
			c.submitEdit(func(r *record.Record) (bool, error) {
				isFirst := r.GetFirstEpoch() == c.configurations[0].Epoch
				if isFirst {
					r.Renew()
				}
				return isFirst, nil
			}, func() {})
		}
		for revision := c.getRecord().Revision; c.getRecord().Revision == revision && s.now < media.Instant(time.Minute) && s.err == nil; {
			s.runFor(time.Millisecond)
		}
		s.runFor(s.drawDuration(0, []time.Duration{50 * time.Millisecond, time.Second}[s.random.IntN(2)]))
		requireLiveDuringFault(t, s, domainFaults[:len(domainFaults)-3])
		endChange()
		s.runFor(3 * time.Second)
	})
}

// An idle camera has no frames in flight, and an agent that restarts no session, so neither shows the members that the owner is gone.
func TestRandomDomainFaultsLetAnIdleOrRestartedCameraGoLive(t *testing.T) {
	runDomainSeeds(t, func(_ *testing.T, s *Simulation) {
		for _, c := range s.cameras {
			c.viewer.setAway(true)
			c.viewer.subscription.After = media.SeriesSequences{}
			c.setPolicy(wire.UploadPolicy{IsOnDemand: true})
		}
		s.runUntil(recoveryTimeout, s.findBusyCamera)
		restoreQuorum := func() {}
		if s.drawBool(0.5) {
			restoreQuorum = raiseCounters(&s.control.outages)
		}
		s.runFor(s.drawDuration(0, 2*quorumTimeout))
		f, target := domainFaults[s.random.IntN(len(domainFaults)-2)], s.drawMembers(1)[0]
		s.writeTrace("fault %q in the domain of node %d", f.name, target.info.ID)
		end := f.start(s, s.listDomainNodes(target))
		s.runFor(s.drawDuration(0, 10*time.Second))
		wokenAt := s.now
		for _, c := range s.cameras {
			if c.viewer.setAway(false); s.drawBool(0.3) {
				c.killAgent(false)()
			}
		}
		s.runUntil(8*time.Second, func() error { return s.findDegradedCamera(wokenAt) }) // A load balancer may choose failed nodes for seconds.
		end()
		restoreQuorum()
		for _, c := range s.cameras {
			c.setPolicy(wire.UploadPolicy{})
		}
		s.summary.Gaps = [media.SeriesCount]uint64{} // A viewer that joins skips to the newest keyframe.
	})
}
