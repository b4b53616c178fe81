package deterministic

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/ownership/record"
)

func (p *process) listStatuses() (statuses []shard.CameraStatus) {
	for _, sh := range p.shards.Shards() {
		statuses = sh.AppendStatuses(statuses, p.getNow())
	}
	return statuses
}

// startProvisionalCamera returns a live camera whose device has been replaced.
func startProvisionalCamera(t *testing.T) *camera {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 1})
	c := s.cameras[0]
	c.agent.killRun(true)
	c.exemptCaptures(0)
	c.agent.fileSystem = vfs.NewCrashableMem()
	c.agent.startRun()
	s.runFor(12 * time.Second)
	require.Len(t, c.getRecord().ProvisionalSpools, 1)
	s.takePeakPictureAge()
	return c
}

func TestProvisionalCameraStaysLiveThroughAFailover(t *testing.T) {
	for memberIndex, name := range []string{"owner", "replica"} {
		t.Run(name, func(t *testing.T) {
			c := startProvisionalCamera(t)
			c.getMemberNodes()[memberIndex].killProcess(true)
			c.sim.runFor(5 * time.Second)
			assert.Less(t, c.sim.takePeakPictureAge(), 1500*time.Millisecond)
			requireRecovery(t, c.sim)
		})
	}
}

func TestSecondSpoolIsProvisionalUntilApproved(t *testing.T) {
	c := startProvisionalCamera(t)
	owner := c.getMemberNodes()[0].process
	assert.True(t, owner.listStatuses()[0].Provisional)
	c.submitEdit(record.ApproveSpool(c.getRecord().ProvisionalSpools[0]), func() {})
	c.sim.runFor(time.Second)
	assert.False(t, owner.listStatuses()[0].Provisional)
	requireRecovery(t, c.sim)
}

func TestRefusedCloneGetsNoSessionInAFailover(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 1})
	c := s.cameras[0]
	clone := newAgent(c)
	clone.startRun()
	s.scheduleAfter(2*time.Second, raiseCounters(&c.agent.outages))
	c.getMemberNodes()[0].killProcess(false)
	s.runFor(10 * time.Second)
	assert.Zero(t, clone.highestEpoch)
	requireRecovery(t, s)
}

func TestFormerOwnerForgetsACamera(t *testing.T) {
	s := startLiveCluster(t, Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 1})
	former := s.cameras[0].getMemberNodes()[0]
	require.Len(t, former.process.listStatuses(), 1)
	former.setDraining(true)
	s.runFor(65 * time.Second)
	assert.Empty(t, former.process.listStatuses())
	requireRecovery(t, s)
}

func TestEpochIsRaisedAboveTheOneThatTheAgentHasSeen(t *testing.T) {
	config := Config{Seed: *firstSeed, NodeCount: 3, CameraCount: 1}
	earlier := startLiveCluster(t, config)
	for range 3 {
		earlier.killCluster()()
		earlier.runFor(5 * time.Second)
	}
	requireRecovery(t, earlier)
	used := earlier.cameras[0].agent
	require.NoError(t, used.core.Close())

	// The same seed gives the same keys, with a control state that starts again at epoch 0.
	s := newSimulation(config)
	s.cameras[0].agent.fileSystem = used.fileSystem
	requireRecovery(t, s)
	assert.Greater(t, s.cameras[0].getRecord().Epoch, used.highestEpoch)
}

// The two members that are cut off can take over by a promise, so the rule must hold in their later epochs too.
func TestUnsealedConfigurationStopsAProvisionalDevice(t *testing.T) {
	for _, roles := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
		s := startThreeMemberCluster(t, Config{Seed: *firstSeed, NodeCount: 5, CameraCount: 1})
		c, clone := s.cameras[0], newAgent(s.cameras[0])
		members := c.getMemberNodes()
		reconnect := raiseCounters(&c.agent.outages)
		clone.onlyEdge = members[roles[0]]
		s.runFor(2 * shard.ConnectedTimeout)
		clone.startRun()
		s.runFor(10 * time.Second)
		require.Less(t, clone.core.PendingFrames(), int(2*time.Second/frameInterval))

		heal := s.isolateNodes(members[roles[0]], members[roles[1]])
		reconnect()
		s.runFor(2 * time.Second)
		require.EqualValues(t, 1, s.summary.UnsealedEpochs)
		pendingCount := clone.core.PendingFrames()
		s.runFor(10 * time.Second)
		assert.Equal(t, pendingCount+int(10*time.Second/frameInterval), clone.core.PendingFrames(), "roles %v", roles)
		assert.True(t, c.agent.core.Status(s.now).Connected, "roles %v", roles)
		clone.killRun(false)
		heal()
		requireRecovery(t, s)
	}
}
