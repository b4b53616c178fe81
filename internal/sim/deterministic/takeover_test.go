package deterministic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// countSessions returns the number of sessions that the running processes have started.
func (s *Simulation) countSessions() (count uint64) {
	for _, n := range s.nodes {
		for _, sh := range n.process.shards.Shards() {
			count += sh.Statistics().StartedSessions
		}
	}
	return count
}

func TestHelloWaitsAtTheReplicaForTheTakeover(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 30})
	epochs := map[*camera]media.Epoch{}
	for _, c := range s.cameras {
		if c.getMemberNodes()[0] == s.nodes[0] {
			epochs[c] = c.getRecord().Epoch
		}
	}
	s.scheduleAfter(time.Second, s.nodes[0].pauseProcess())
	// A Reset, a Hello and a Welcome that follow the suspicion would take at least 90 ms.
	const welcomeDelay = 65 * time.Millisecond
	earlyCount, cameraCount := 0, len(epochs)
	for range 200 {
		s.runFor(5 * time.Millisecond)
		for c, epoch := range epochs {
			if c.agent.highestEpoch > epoch {
				delete(epochs, c)
				if s.now.Sub(c.endedAt[epoch]) <= welcomeDelay {
					earlyCount++
				}
			}
		}
	}
	require.Empty(t, epochs)
	assert.Greater(t, earlyCount, cameraCount/3)
	requireRecovery(t, s)
}

// With a standby, the agent of a watched camera may have a late owner replaced.
func TestOwnerThatIsOnlyLateKeepsItsSessions(t *testing.T) {
	for name, domainCount := range map[string]int{"watched, with no standby": 2, "unwatched": 3} {
		t.Run(name, func(t *testing.T) {
			s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, DomainCount: domainCount, CameraCount: 12})
			for _, c := range s.cameras {
				c.viewer.setAway(domainCount == 3)
			}
			s.runFor(15 * time.Second) // The demand outlasts the viewers.
			sessionCount := s.countSessions()
			for range 4 {
				s.scheduleAfter(190*time.Millisecond, s.nodes[0].pauseProcess())
				s.runFor(time.Second + tickInterval/2)
			}
			assert.Zero(t, s.summary.EpochChanges+s.summary.PromisedEpochs)
			assert.Equal(t, sessionCount, s.countSessions())
			requireRecovery(t, s)
		})
	}
}

func TestSessionContinuesWhenOnlyTheReplicaChanges(t *testing.T) {
	for name, outage := range map[string]time.Duration{"online": 0, "the agent misses the first notice": time.Second} {
		t.Run(name, func(t *testing.T) {
			s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 1})
			c, sessionCount := s.cameras[0], s.countSessions()
			s.scheduleAfter(3*time.Second, c.getMemberNodes()[1].pauseProcess())
			s.runFor(150 * time.Millisecond)
			s.scheduleAfter(outage, raiseCounters(&c.agent.outages))
			s.runFor(2800 * time.Millisecond)
			assert.EqualValues(t, 1, s.summary.EpochChanges)
			assert.Equal(t, c.getRecord().Epoch, c.agent.highestEpoch)
			assert.Equal(t, sessionCount, s.countSessions())
			assert.Len(t, c.acknowledged, 1, "the frames of the ended epoch are acknowledged without a timeout")
			assert.Less(t, c.agent.core.PendingFrames(), int(time.Second/frameInterval))
			requireRecovery(t, s)
		})
	}
}
