package shard

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func newCameraWithSession(t *testing.T, current *session) *camera {
	owner := newTestCluster(t).owner
	c := owner.getOrCreateCamera(owner.entries.Get(testCamera))
	c.session = current
	return c
}

func TestEnrolledSpoolWinsOverClones(t *testing.T) {
	clone, restarted := wire.Hello{Format: wire.LatestFormat, Spool: 8, Run: 2}, wire.Hello{Format: wire.LatestFormat, Spool: enrolledSpool, Run: 3}
	for _, test := range []struct {
		name     string
		current  *session
		next     wire.Hello
		silence  time.Duration
		expected bool
	}{
		{"clone while the camera is connected", &session{negotiatedParameters: negotiatedParameters{hello: enrolledHello}}, clone, 2 * time.Second, false},
		{"clone while the camera is offline", &session{negotiatedParameters: negotiatedParameters{hello: enrolledHello}}, clone, time.Minute, true},
		{"clone just after a failover", nil, clone, 0, false},
		{"displaced clone just after a failover", nil, wire.Hello{Format: wire.LatestFormat, Spool: 8, Run: 2, Incarnation: 256}, 0, false},
		{"camera just after a failover", nil, enrolledHello, 0, true},
		{"camera while a clone is connected", &session{negotiatedParameters: negotiatedParameters{hello: clone}}, enrolledHello, 0, true},
		{"same run again", &session{negotiatedParameters: negotiatedParameters{hello: enrolledHello}}, enrolledHello, 0, true},
		{"copy of the disk while the camera sends", &session{negotiatedParameters: negotiatedParameters{hello: enrolledHello}}, restarted, 0, false},
		{"restarted agent", &session{negotiatedParameters: negotiatedParameters{hello: enrolledHello}}, restarted, 2 * time.Second, true},
	} {
		c := newCameraWithSession(t, test.current)
		c.shard.now = media.Instant(test.silence)
		require.Equal(t, test.expected, c.mayReplaceSession(test.next), test.name)
	}
}

func TestCloneWaitsAgainAfterAPauseOrAnEpochChange(t *testing.T) {
	c := newCameraWithSession(t, &session{negotiatedParameters: negotiatedParameters{hello: enrolledHello}})
	isAdmittedAfter := func(duration, step time.Duration, epoch media.Epoch) bool {
		for range duration / step {
			c.shard.now = c.shard.now.Add(step)
			c.wait.extend(c.shard.now, epoch)
		}
		return c.mayReplaceSession(wire.Hello{Format: wire.LatestFormat, Spool: 8, Run: 2})
	}
	require.False(t, isAdmittedAfter(time.Second, PollInterval, 1))
	require.False(t, isAdmittedAfter(time.Minute, time.Minute, 1), "the node was paused")
	require.True(t, isAdmittedAfter(2*ConnectedTimeout, PollInterval, 1))
	require.False(t, isAdmittedAfter(time.Second, PollInterval, 2), "the epoch changed")
}

func TestSecondRunOfAConnectedSpoolIsReportedAsACopy(t *testing.T) {
	cluster := newTestCluster(t)
	c := cluster.owner.getOrCreateCamera(cluster.owner.entries.Get(testCamera))
	c.session = &session{negotiatedParameters: negotiatedParameters{hello: enrolledHello}}
	copied := wire.Hello{Format: wire.LatestFormat, Spool: enrolledSpool, Run: 2}
	initiator, err := wire.NewInitiator(cluster.key, 2, c.shard.computeToken(c.entry), copied, rand.Reader)
	require.NoError(t, err)
	handshake, err := c.shard.group.responder.ReadHello(initiator.AppendHello(nil, 0))
	require.NoError(t, err)
	for a := (&attempt{camera: c, handshake: handshake}); !a.isAnswered; c.decideAttempt(a) {
		require.Empty(t, c.shard.effects.reports)
		c.shard.now = c.shard.now.Add(restartTimeout / 4)
		c.lastContactAt = c.shard.now
	}
	require.Len(t, c.shard.effects.reports, 1)
	require.True(t, c.shard.effects.reports[0].HasCopiedSpool)
}

func TestRepeatedHelloThatWaitsForTheFormerRunGetsItsOwnToken(t *testing.T) {
	c := newTestCluster(t)
	c.connectAgent().streamFor(batchInterval)
	c.runFor(restartTimeout / 2)
	hello, token := enrolledHello, c.owner.computeToken(c.owner.entries.Get(testCamera))
	hello.Run++
	initiator, err := wire.NewInitiator(c.key, 2, token, hello, rand.Reader)
	require.NoError(t, err)
	c.sendDatagram(initiator.AppendHello(nil, 0))
	c.runFor(3 * PollInterval)
	reset, err := wire.ParseReset(c.exchangeDatagram(initiator.AppendHello(nil, 0)))
	require.NoError(t, err)
	require.Equal(t, token, reset.Token)
}
