package coordinator

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
)

// roundTripDuration is the step in which a node acts, and one for each direction.
const roundTripDuration = 3 * stepDuration

func TestTakeoverNeedsOneRoundTripAndNoQuorum(t *testing.T) {
	c := newTestCluster(t, 4)
	c.hasQuorum = false
	c.setStopped(true, 1)
	assert.Equal(t, roundTripDuration, c.runUntilOwnedBy(2))
}

func TestFalseSuspicionsWithoutQuorumUseTheWholeReservation(t *testing.T) {
	c := newTestCluster(t, 3)
	c.hasQuorum = false
	for range record.ReservedEpochCount - 1 {
		suspected := c.getServing()
		c.setStopped(true, suspected.Owner.Node)
		require.Equal(t, roundTripDuration, c.runUntilOwnedBy(suspected.Replica.Node))
		c.setStopped(false, suspected.Owner.Node)
		c.runFor(10 * time.Second)
	}
	last := c.getServing()
	c.setStopped(true, last.Owner.Node)
	c.runFor(time.Second)
	require.Zero(t, c.getServing(), "no epoch is left")
	c.hasQuorum = true
	c.runUntilOwnedBy(last.Replica.Node)
	assert.Equal(t, last.GetEndEpoch(), c.getServing().Epoch)
}

func TestOneCutLinkMovesNothing(t *testing.T) {
	for _, cut := range []link{{1, 2}, {1, 3}, {2, 3}} {
		c := newTestCluster(t, 5)
		c.cutLink(cut.from, cut.to)
		c.runFor(20 * time.Second)
		assert.EqualValues(t, 1, c.getServing().Epoch, "link %v", cut)
		assert.Zero(t, c.commitCount, "link %v", cut)
	}
}

func TestOwnerThatFailsBehindACutLinkIsReplacedAtOnce(t *testing.T) {
	c := newTestCluster(t, 4)
	c.cutLink(1, 2)
	c.runFor(10 * time.Second)
	c.setStopped(true, 1)
	assert.Equal(t, roundTripDuration, c.runUntilOwnedBy(2))
}

func TestStandbyPromisesAsSoonAsItMissesTheOwnerToo(t *testing.T) {
	c := newTestCluster(t, 4)
	c.cutLink(1, 2)
	c.runFor(5 * stepDuration)
	require.EqualValues(t, 1, c.getNode(3).update.Record.Epoch)
	c.lateLinks[link{1, 3}] = true
	c.observeNodes()
	assert.Less(t, c.runUntilOwnedBy(2), roundTripDuration)
}

func TestLostPromiseIsRepeatedForTheSameEpoch(t *testing.T) {
	c := newTestCluster(t, 3)
	c.hasQuorum, c.lossyLinks[link{3, 2}] = false, true
	c.setStopped(true, 1)
	c.runFor(3 * time.Second)
	require.EqualValues(t, 1, c.getNode(2).update.Record.Epoch, "a proposer starts only after the promise")
	clear(c.lossyLinks)
	c.runUntilOwnedBy(2)
	assert.EqualValues(t, 2, c.getServing().Epoch)
}

func TestLateOwnerIsReplacedOnlyOnTheAgentsWord(t *testing.T) {
	for name, test := range map[string]struct {
		lateLinks     []link
		isOwnerMissed bool
		expectedOwner mesh.NodeID
	}{
		"late for both members and the agent": {[]link{{1, 2}, {1, 3}}, true, 2},
		"late for both members":               {[]link{{1, 2}, {1, 3}}, false, 1},
		"heard by the standby":                {[]link{{1, 2}}, true, 1},
		"heard by the replica":                {[]link{{1, 3}}, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			for _, late := range test.lateLinks {
				c.lateLinks[late] = true
			}
			c.observeNodes()
			c.getNode(2).HandleReport(c.now, Report{Record: c.stored, Status: replication.Status{Demand: c.demand}, IsOwnerMissed: test.isOwnerMissed})
			c.runFor(roundTripDuration)
			assert.Equal(t, test.expectedOwner, c.getServing().Owner.Node)
		})
	}
}

func TestWatchedCameraLeavesAFailureDomainWhoseNodesAreAllLate(t *testing.T) {
	for _, demand := range []media.Demand{0, media.DemandWatched} {
		c := newTestCluster(t, 4)
		c.demand, c.getNode(1).domain, c.getNode(4).domain = demand, "courthouse", "courthouse"
		for _, late := range []mesh.NodeID{1, 4} {
			c.runFor(roundTripDuration)
			require.EqualValues(t, 1, c.getServing().Epoch)
			c.lateLinks[link{late, 2}], c.lateLinks[link{late, 3}] = true, true
			c.observeNodes()
			c.runFor(roundTripDuration)
		}
		assert.Equal(t, demand == media.DemandWatched, c.getServing().Owner.Node == 2)
	}
}

func TestHandOverToAMemberNeedsNoQuorum(t *testing.T) {
	for _, test := range []struct{ requester, target, third mesh.NodeID }{{1, 2, 3}, {1, 3, 2}, {2, 2, 3}, {3, 3, 2}} {
		c := newTestCluster(t, 3)
		c.hasQuorum = false
		n := c.getNode(test.requester)
		members := placement.Members{Owner: n.view.Node(test.target), Replica: n.view.Node(test.third), Standby: n.view.Node(1)}
		n.requestMembers(n.cameras[testCamera], members, ReasonRebalance)
		assert.LessOrEqual(t, c.runUntilOwnedBy(test.target), roundTripDuration, "%+v", test)
	}
}

func TestOwnerRaisesItsEpochWithinTheReservation(t *testing.T) {
	c := newTestCluster(t, 3)
	c.getNode(1).HandleReport(c.now, Report{Record: c.stored, MinEpoch: 2})
	c.runFor(roundTripDuration)
	assert.Equal(t, c.stored.Configuration.AtEpoch(4), c.getServing())
	assert.Zero(t, c.commitCount)

	c.getNode(1).HandleReport(c.now, Report{Record: c.getNode(1).Lookup(testCamera), MinEpoch: 500})
	c.runUntil(func() bool { return c.getServing().Epoch == 500 })
}

func TestOwnerThatWasReplacedUnawareDoesNotTakeTheCameraBack(t *testing.T) {
	c := newTestCluster(t, 3)
	c.hasQuorum = false
	c.setStopped(true, 1)
	c.runUntilOwnedBy(2)
	c.runFor(roundTripDuration)
	c.setStopped(false, 1)
	c.getNode(1).HandleReport(c.now, Report{Record: c.stored, MinEpoch: 3})
	c.runFor(time.Second)
	assert.EqualValues(t, 2, c.getServing().Epoch)
	assert.EqualValues(t, 2, c.getNode(1).update.Record.Epoch)
}

func TestOtherNodesLearnAPromisedEpochFromTheRecord(t *testing.T) {
	c := newTestCluster(t, 4)
	c.setStopped(true, 1)
	c.runUntilOwnedBy(2)
	c.setStopped(false, 1)
	c.runFor(20 * time.Second)
	assert.Equal(t, c.getServing(), c.getNode(4).Lookup(testCamera).Configuration)
	assert.EqualValues(t, 1, c.stored.GetFirstEpoch(), "a stall costs no reservation")
	assert.Equal(t, 1, c.commitCount)
}

func TestWatchedCamerasAreProposedBeforeTheOthers(t *testing.T) {
	const cameraCount = 1000
	c, now := newTestCoordinator(4, 3, ""), newInstant(1)
	for id := media.CameraID(1); id <= cameraCount; id++ {
		added := &record.Record{Camera: id, Revision: 1}
		added.Configuration = record.Configuration{Epoch: 1, Owner: newMember(4), Replica: newMember(1), Standby: newMember(2)}
		c.applyRecord(added)
		status := replication.Status{IsSynchronized: true, IsActive: id > cameraCount/2}
		if id == cameraCount {
			status.Demand = media.DemandWatched
		}
		c.HandleReport(0, Report{Record: added, Status: status})
	}
	var proposed []media.CameraID
	for ; len(proposed) < cameraCount; now = now.Add(proposalInterval) {
		c.Tick(now)
		messages := c.TakeEffects().Messages
		require.Len(t, messages, 1)
		var sent message
		require.NoError(t, cbor.Unmarshal(messages[0].Body, &sent))
		require.LessOrEqual(t, len(sent.Notices), maxBackgroundProposals+1)
		for _, n := range sent.Notices {
			proposed = append(proposed, n.Camera)
		}
	}
	assert.EqualValues(t, cameraCount, proposed[0])
	assert.Greater(t, proposed[cameraCount/2-1], media.CameraID(cameraCount/2), "active cameras precede idle ones")
}

func FuzzHandleMessage(f *testing.F) {
	seeded := &record.Record{Camera: testCamera, Revision: 9, Previous: record.ConfigurationList{{Epoch: 1, Owner: newMember(1)}}}
	seed, err := cbor.Marshal(message{Version: messageVersion, Notices: []notice{
		{Camera: testCamera, Revision: 1, FirstEpoch: 1, Epoch: 1, Proposal: proposal{Epoch: 2, IsHandOver: true}, NeedsReply: true},
		{Camera: testCamera, EndedEpochs: []media.Epoch{1}, Record: seeded},
	}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(_ *testing.T, data []byte) {
		c, first := newTestCoordinator(3, 3, ""), &record.Record{Camera: testCamera, Revision: 1}
		first.Configuration = record.Configuration{Epoch: 1, Owner: newMember(1), Replica: newMember(2), Standby: newMember(3)}
		c.applyRecord(first)
		c.HandleMessage(0, newMember(2), data)
		c.Tick(newInstant(60))
	})
}
