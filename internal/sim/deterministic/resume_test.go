package deterministic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// A former member resumes with an outdated record, and feeds a new viewer in its site. The owner's route is refused, because
// their lane is still disconnected, and so the frames of the later epoch arrive first.
func TestResumedMemberPassesFramesOnUnderTheirOwnEpoch(t *testing.T) {
	s := startThreeMemberCluster(t, Config{Seed: *firstSeed, NodeCount: 6, SubclusterCount: 1, DomainCount: 3, CameraCount: 1})
	c := s.cameras[0]
	members := c.getMemberNodes()
	site := s.listSiteNodes(members[1])
	c.agent.onlyEdge = members[0]
	c.viewer.connectToNode(members[0])
	s.runFor(10 * time.Second) // The site's subscriptions end.
	resumeWatches := stallWatches(site)
	resume := combineEnds(s.isolateNodes(site...), s.pauseNodes(site))
	s.runFor(4 * time.Second)
	require.False(t, c.getRecord().HasNode(members[1].info.ID))
	reconnect := raiseCounters(&members[0].getLink(members[1]).lanes[mesh.KindFanout.LaneIndex()].disconnections)
	members[0].getLink(members[1]).resetLanes() // The request for its seal is lost.
	resume()
	s.runFor(1500 * time.Millisecond)

	c.viewer.subscription.Epoch, c.viewer.subscription.After = 0, media.SeriesSequences{}
	c.viewer.connectToNode(s.filterNodes(func(n *node) bool { return n.getDomain() == members[1].getDomain() && n != members[1] })[0])
	s.scheduleAfter(20*time.Millisecond, reconnect)
	s.runFor(400 * time.Millisecond)
	require.NoError(t, s.err)
	require.Equal(t, c.serving.Epoch, c.viewer.subscription.Epoch)
	resumeWatches()
	requireRecovery(t, s)
}

// A slow control store can show a commit to one member long before the other two, which go on serving the earlier epoch.
func TestMemberThatAloneKnowsACommitDoesNotAnnounceItsEpoch(t *testing.T) {
	s := startThreeMemberCluster(t, Config{Seed: *firstSeed, NodeCount: 6, SubclusterCount: 1, DomainCount: 3, CameraCount: 1})
	c := s.cameras[0]
	members := c.getMemberNodes()
	c.viewer.connectToNode(members[1])
	s.runFor(3 * time.Second)
	resumeWatches := stallWatches([]*node{members[0], members[2]})
	for _, n := range s.nodes {
		n.process.losesAnnouncements = true
	}
	renewed := c.getRecord().Clone()
	renewed.Previous = renewed.ListRunningConfigurations()
	renewed.Renew()
	s.control.swapRecord(renewed)
	s.runFor(100 * time.Millisecond)

	c.viewer.subscription.Epoch, c.viewer.subscription.After = 0, media.SeriesSequences{}
	c.viewer.connectToNode(s.filterNodes(func(n *node) bool { return n.getDomain() == members[1].getDomain() && n != members[1] })[0])
	s.runFor(400 * time.Millisecond)
	require.NoError(t, s.err)
	require.Less(t, c.serving.Epoch, renewed.Epoch)
	require.Equal(t, c.serving.Epoch, c.viewer.subscription.Epoch)
	resumeWatches()
	for _, n := range s.nodes {
		n.process.losesAnnouncements = false
	}
	requireRecovery(t, s)
}
