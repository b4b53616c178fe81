package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

var uploaderHello = wire.Hello{Format: wire.LatestFormat, Spool: enrolledSpool + 1, Run: 2}

// applyDelegation makes holder the camera's holder in epoch, and uploader its uploader unless that is nil.
func (c *testCluster) applyDelegation(epoch media.Epoch, holder wire.StreamKey, uploader *wire.StreamKey) {
	committed := record.New(testCamera, wire.NewPushSecret().ComputeDigest())
	committed.EnrolledSpool, committed.Configuration = enrolledSpool, record.Configuration{Epoch: epoch, Owner: c.owner.member, Replica: c.replica.member}
	committed.Delegation = &record.Delegation{Holder: record.Delegate{Gateway: 1, PublicKey: holder.Private.Public()}}
	if uploader != nil {
		committed.Delegation.Uploader = record.Delegate{Gateway: 2, PublicKey: uploader.Private.Public()}
	}
	for _, n := range c.nodes {
		n.group.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: committed})
	}
	c.runFor(2 * PollInterval)
}

func TestUploaderSendsNothingLiveAndLeavesTheHolderConnected(t *testing.T) {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	holderKey, uploaderKey := c.key, wire.NewStreamKey(testCamera, c.key.Cluster, nil)
	c.applyDelegation(2, holderKey, &uploaderKey)
	holder := c.connectAgent()
	holder.streamFor(100 * time.Millisecond)

	c.key = uploaderKey
	c.demand = 0
	c.runFor(2 * time.Second) // completeHandshake expects no other reply.
	welcome, keys := c.completeHandshake(uploaderHello)
	require.Greater(t, welcome.Incarnation, holder.next.Incarnation())
	require.False(t, welcome.Provisional)
	c.demand, c.published = media.DemandWatched, nil
	uploader := c.newAgent(welcome, keys)
	uploaded := uploader.sendKeyframe()
	c.runFor(200 * time.Millisecond)
	require.Empty(t, c.published)
	require.NotNil(t, c.owner.entries.Get(testCamera).camera.uploader)
	grant, err := c.owner.replicator.GrantUpload(testCamera, uploaderHello)
	require.NoError(t, err)
	require.True(t, media.NewSequenceSet(grant.Held...).Contains(uploaded))
	for _, report := range c.reports {
		require.Zero(t, report.Spool)
	}

	holder.streamFor(200 * time.Millisecond)
	require.NotEmpty(t, c.published)
	require.Equal(t, holder.next.Incarnation(), c.published[len(c.published)-1].Incarnation())
	require.Equal(t, enrolledSpool, c.owner.AppendStatuses(nil, c.now)[0].Spool)
	resumed := enrolledHello
	resumed.Incarnation = holder.next.Incarnation()
	grant, err = c.owner.replicator.GrantSession(testCamera, resumed)
	require.NoError(t, err)
	require.Equal(t, resumed.Incarnation, grant.Incarnation)

	c.applyDelegation(3, holderKey, nil)
	refused := uploader.sendKeyframe()
	c.runFor(200 * time.Millisecond)
	require.Nil(t, c.owner.entries.Get(testCamera).camera.uploader)
	grant, err = c.owner.replicator.GrantSession(testCamera, resumed)
	require.NoError(t, err)
	require.False(t, media.NewSequenceSet(grant.Held...).Contains(refused))
}

func TestSessionEndsWhenAnotherGatewayHasACopyOfItsSpool(t *testing.T) {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	c.applyDelegation(2, c.key, nil)
	former := c.connectAgent()
	former.sendKeyframe()
	c.runFor(100 * time.Millisecond)
	c.owner.entries.Get(testCamera).camera.session.observeAgentEpoch(2)
	c.applyDelegation(3, wire.NewStreamKey(testCamera, c.key.Cluster, nil), nil)
	c.published = nil
	former.streamFor(200 * time.Millisecond)
	require.Empty(t, c.published)
}
