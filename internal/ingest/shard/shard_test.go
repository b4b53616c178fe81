package shard

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestLanesFollowTheViewers(t *testing.T) {
	c := newTestCluster(t)
	agent := c.connectAgent()
	for _, step := range []struct {
		demand       media.Demand
		used, unused mesh.Kind
	}{
		{0, mesh.KindUplink, mesh.KindUrgentUplink},
		{media.DemandWatched, mesh.KindUrgentUplink, mesh.KindReplication},
		{0, mesh.KindReplication, mesh.KindPriorityHint},
	} {
		c.demand = step.demand
		agent.streamFor(5 * batchInterval)
		c.sentKinds = nil
		agent.streamFor(5 * batchInterval)
		assert.Contains(t, c.sentKinds, step.used)
		assert.NotContains(t, c.sentKinds, step.unused)
	}
	last := agent.sendKeyframe()
	c.demand = media.DemandWatched
	agent.streamFor(5 * batchInterval)
	assert.Equal(t, last, c.published[last.Counter()], "no frame is missing")
}

func TestWatchedFrameOvertakesTheBatch(t *testing.T) {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	agent := c.connectAgent()
	agent.streamFor(batchInterval)
	other := datagram{data: []byte{0}, header: wire.Header{Type: wire.TypeReset, Camera: testCamera + 1}, arrivedAt: c.now}
	for range 30 * batchStepsPerPoll * batchStepSize {
		require.True(t, c.owner.inbox.pushDatagram(mesh.KindUplink, &other))
	}
	c.runFor(batchInterval)
	sequence := agent.sendKeyframe()
	c.runFor(4 * PollInterval)
	assert.True(t, c.owner.HasBacklog())
	assert.Contains(t, c.published, sequence)
}

func TestEdgeWithASocketBacklogDropsOnlyUnwatchedVideo(t *testing.T) {
	for name, test := range map[string]struct {
		demand media.Demand
		size   int
		age    time.Duration
		// backlogTime is how long the socket's datagrams have been that old.
		backlogTime time.Duration
		isRelayed   bool
	}{
		"unwatched video":               {0, 1000, maxSocketDelay + PollInterval, maxSocketDelay + PollInterval, false},
		"unwatched video after a pause": {0, 1000, time.Second, maxSocketDelay, true},
		"recent unwatched video":        {0, 1000, maxSocketDelay, time.Second, true},
		"unwatched probe":               {0, 10, time.Second, time.Second, true},
		"watched video":                 {media.DemandWatched, 1000, time.Second, time.Second, true},
	} {
		c := newTestCluster(t)
		c.demand = test.demand
		agent := c.connectAgent()
		agent.streamFor(time.Second)
		c.runFor(2 * batchInterval)
		handledCount := c.owner.Statistics().HandledDatagrams
		data, err := agent.keys.Encrypt(nil, wire.Packet{Number: 1000, Payload: make([]byte, test.size)})
		require.NoError(t, err)
		c.edge.socketBacklogSince = c.now.Add(-test.backlogTime)
		c.edge.ReceiveDatagram(&udpsocket.Datagram{Data: data, ArrivedAt: c.now.Add(-test.age)})
		c.runFor(2 * batchInterval)
		assert.Equal(t, test.isRelayed, c.owner.Statistics().HandledDatagrams > handledCount, name)
	}
}

func TestNoFrameOvertakesASeal(t *testing.T) {
	for memberIndex := range 2 {
		c := newTestCluster(t)
		c.demand = media.DemandWatched
		agent := c.connectAgent()
		agent.streamFor(batchInterval)
		member := c.nodes[memberIndex]
		member.sealEpoch()
		sequence := agent.sendKeyframe()
		c.edge.pollShard()
		c.runFor(batchInterval)
		assert.Equal(t, sequence-1, c.published[len(c.published)-1])
	}
}

func TestSessionStartsAfterARoundTripOfManySeconds(t *testing.T) {
	c := newTestCluster(t)
	_, keys := c.completeHandshake(enrolledHello)
	c.runFor(20 * time.Second)
	data, err := keys.Encrypt(nil, wire.Packet{})
	require.NoError(t, err)
	c.sendDatagram(data)
	c.runFor(2 * PollInterval)
	assert.EqualValues(t, 1, c.owner.Statistics().StartedSessions)
}

func TestRecordAboveTheEpochLimitGetsARefusal(t *testing.T) {
	c := newTestCluster(t)
	c.applyEpoch(testCamera, media.MaxEpoch+1)
	welcome, _ := c.completeHandshake(enrolledHello)
	assert.Equal(t, wire.RefusalEpochLimit, welcome.Refusal)
}

func TestHandshakeNegotiatesTheFormat(t *testing.T) {
	const latest = wire.LatestFormat
	for name, test := range map[string]struct {
		minFormat, format, expected uint8
		refusal                     wire.Refusal
	}{
		"agent that names no format": {refusal: wire.RefusalUnsupportedVersion},
		"newer agent":                {format: latest + 1, expected: latest},
		"too new an agent":           {minFormat: latest + 1, format: latest + 1, refusal: wire.RefusalUnsupportedVersion},
	} {
		welcome, _ := newTestCluster(t).completeHandshake(wire.Hello{Spool: enrolledSpool, MinFormat: test.minFormat, Format: test.format})
		assert.Equal(t, test.refusal, welcome.Refusal, name)
		assert.Equal(t, test.expected, welcome.Format, name)
	}
}

func TestDegradedEdgeRedirectsAWatchedCamera(t *testing.T) {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	_, keys := c.completeHandshake(enrolledHello)
	c.edge.health.Degraded = true
	c.runFor(batchInterval)
	data, err := keys.Encrypt(nil, wire.Packet{})
	require.NoError(t, err)
	reset, err := wire.ParseReset(c.exchangeDatagram(data))
	require.NoError(t, err)
	assert.Equal(t, wire.ResetPartitioned, reset.Reason)
}

func TestDegradedEdgeRelaysNothing(t *testing.T) {
	c := newTestCluster(t)
	agent := c.connectAgent()
	c.edge.health.Degraded = true
	c.runFor(batchInterval)
	agent.streamFor(batchInterval)
	assert.Zero(t, c.owner.Statistics().StartedSessions)
}

func TestUnauthenticatedHelloAllocatesNoCamera(t *testing.T) {
	c := newTestCluster(t)
	initiator, err := wire.NewInitiator(wire.NewStreamKey(testCamera, c.key.Cluster, nil), 1, 0, enrolledHello, rand.Reader)
	require.NoError(t, err)
	c.exchangeDatagram(initiator.AppendHello(nil, 0))
	assert.Empty(t, c.owner.cameras)
}

func FuzzHandleMessage(f *testing.F) {
	reset := wire.AppendReset(nil, wire.Header{Camera: testCamera}, wire.ResetUnknownSession, 0)
	f.Add(appendEntry(nil, &datagram{data: reset, arrivedAt: 5}))
	f.Add(priorityHint{testCamera, true}.encode())
	c := newTestCluster(f)
	f.Fuzz(func(t *testing.T, message []byte) {
		var d datagram
		if rest, ok := parseEntry(message, &d); ok {
			require.Equal(t, message, append(appendEntry(nil, &d), rest...))
		}
		if hint, ok := parsePriorityHint(message); ok {
			require.Equal(t, message, hint.encode())
		}
		for _, kind := range MessageKinds {
			c.owner.group.HandleMessage(c.replica.member, kind, message)
		}
		c.runFor(batchInterval)
	})
}

func TestOnlyTheNodeWithTheSessionAnswersAnOwnerQuery(t *testing.T) {
	c := newTestCluster(t)
	agent := c.connectAgent()
	agent.sendKeyframe()
	c.runFor(time.Second)
	for _, n := range c.nodes {
		for _, session := range []wire.SessionID{agent.keys.ID(), agent.keys.ID() + 1} {
			c.replies = nil
			query := wire.AppendOwnerQuery(nil, testCamera, session, 0)
			n.ReceiveDatagram(&udpsocket.Datagram{Data: query, ArrivedAt: c.now})
			c.runFor(3 * PollInterval)
			if n != c.owner || session != agent.keys.ID() {
				require.Empty(t, c.replies)
				continue
			}
			require.Len(t, c.replies, 1)
			require.Len(t, c.replies[0], len(query))
			header, err := wire.ParseHeader(c.replies[0])
			require.NoError(t, err)
			require.Equal(t, wire.TypeOwnerReply, header.Type)
		}
	}
}

func TestPartitionedOwnerAcceptsRelayedDataOfItsSession(t *testing.T) {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	agent := c.connectAgent()
	agent.streamFor(batchInterval)
	c.partitioned = c.owner
	c.runFor(PollInterval)
	sequence := agent.sendKeyframe()
	c.runFor(10 * PollInterval)
	c.partitioned = nil
	c.runFor(10 * PollInterval)
	assert.Contains(t, c.published, sequence)
}

func TestPartitionedOwnerKeepsDirectDataAndAnswersOnlyWithAReset(t *testing.T) {
	c := newTestCluster(t)
	c.demand, c.edge = media.DemandWatched, c.owner
	agent := c.connectAgent()
	agent.streamFor(batchInterval)
	c.partitioned = c.owner
	c.runFor(PollInterval)
	sequence := agent.sendKeyframe()
	c.runFor(batchInterval)
	require.NotEmpty(t, c.replies)
	for _, reply := range c.replies {
		_, err := wire.ParseReset(reply)
		assert.NoError(t, err)
	}
	c.partitioned = nil
	c.runFor(10 * PollInterval)
	assert.Contains(t, c.published, sequence)
}

func TestPartitionedNodeSendsAWatchedCameraElsewhere(t *testing.T) {
	c := newTestCluster(t)
	c.demand = media.DemandWatched
	_, keys := c.completeHandshake(enrolledHello)
	c.partitioned = c.edge
	c.runFor(PollInterval)
	data, err := keys.Encrypt(nil, wire.Packet{})
	require.NoError(t, err)
	reset, err := wire.ParseReset(c.exchangeDatagram(data))
	require.NoError(t, err)
	assert.Equal(t, wire.ResetPartitioned, reset.Reason)
}

func TestJoinDoesNotWaitForTheBatch(t *testing.T) {
	c := newTestCluster(t)
	agent := c.connectAgent()
	agent.streamFor(5 * batchInterval)
	sequence := agent.sendKeyframe()
	c.runFor(batchInterval)
	for c.now.Sub(c.owner.batch.closedAt) > PollInterval {
		c.runFor(PollInterval)
	}
	agent.exchangePackets() // The end of an unwatched frame has waited for the next.
	c.runFor(4 * PollInterval)
	require.NotContains(t, c.published, sequence)
	c.demand = media.DemandWatched
	c.owner.group.ReviewCameras([]media.CameraID{testCamera})
	c.runFor(4 * PollInterval)
	assert.Contains(t, c.published, sequence)
}

func TestBatchStartsEarlyInsteadOfDroppingDatagrams(t *testing.T) {
	c := newTestCluster(t)
	other := datagram{data: make([]byte, 1000), header: wire.Header{Type: wire.TypeReset, Camera: testCamera + 1}, arrivedAt: c.now}
	c.owner.inbox.limitBytes = 8 * len(other.data)
	for range batchInterval / PollInterval {
		require.True(t, c.owner.inbox.pushDatagram(mesh.KindUplink, &other))
		c.runFor(PollInterval)
	}
}
