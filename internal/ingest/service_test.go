package ingest

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/wire"
)

var enrolledHello = wire.Hello{Spool: enrolledSpool, Run: 1}

func TestBadDatagramsAreCountedAndAllocateNothing(t *testing.T) {
	f := newFixture(t)
	p := f.dialPath(ownerIndex)
	initiator, err := wire.NewInitiator(wire.NewStreamKey(testCamera, wire.NewPrivateKey().Public(), nil), 1, 0, enrolledHello, rand.Reader)
	require.NoError(t, err)
	otherClusterHello := initiator.AppendHello(nil, 0)
	unknownSessionData := append([]byte{wire.Version << 4}, otherClusterHello[1:wire.PacketOverhead]...)

	p.sendUntil(unknownSessionData, func(reply []byte) bool {
		require.LessOrEqual(t, len(reply), len(unknownSessionData))
		return len(reply) > 0
	})
	p.sendUntilDropped(unknownSessionData, ownerIndex, dropUnknownSession)
	p.sendUntilDropped(otherClusterHello, ownerIndex, dropUnauthenticated)
	for _, malformed := range [][]byte{{}, {1}, otherClusterHello[:100], bytes.Repeat(unknownSessionData, 100)} {
		p.sendUntilDropped(malformed, ownerIndex, dropMalformed)
	}
	sh := f.services[ownerIndex].getShard(testCamera)
	sh.mutex.Lock()
	defer sh.mutex.Unlock()
	require.Empty(t, sh.cameras)
}

func TestReplayedHelloStartsNoSecondSession(t *testing.T) {
	f := newFixture(t)
	result := f.dialPath(edgeIndex).completeHandshake(f.key, enrolledHello)
	require.Equal(t, media.Epoch(1), result.welcome.Epoch)
	require.WithinDuration(t, time.Now(), result.welcome.ClusterTime.Time(), testTimeout)
	other := f.dialPath(replicaIndex)
	other.sendUntilDropped(result.hello, ownerIndex, dropStaleToken)
	other.sendUntilDropped(result.firstPacket, ownerIndex, dropReplayed)
	require.Equal(t, 1.0, testutil.ToFloat64(f.services[ownerIndex].metrics.startedSessions))
}

func TestRefusalNamesItsCause(t *testing.T) {
	f := newFixture(t)
	getRefusal := func(key wire.StreamKey) wire.Refusal {
		return f.dialPath(edgeIndex).completeHandshake(key, enrolledHello).welcome.Refusal
	}
	require.Equal(t, wire.RefusalWrongKey, getRefusal(wire.NewStreamKey(testCamera, f.key.Cluster, nil)))
	require.Equal(t, wire.RefusalUnknownCamera, getRefusal(wire.NewStreamKey(testCamera+1, f.key.Cluster, nil)))
	f.editRecord(func(record *ownership.Record) { record.Revoked = true })
	require.Equal(t, wire.RefusalRevoked, getRefusal(f.key))
}

func TestReplicaAnswersForADeadOwner(t *testing.T) {
	f := newFixture(t)
	p := f.dialPath(edgeIndex)
	first := p.completeHandshake(f.key, enrolledHello)
	f.meshes.Stop(ownerIndex)
	p.sendUntilDropped(first.firstPacket, replicaIndex, dropUnknownSession)
	f.assignPair(replicaIndex, edgeIndex)
	require.Equal(t, media.Epoch(2), p.completeHandshake(f.key, enrolledHello).welcome.Epoch)
}

func TestEnrolledSpoolWinsOverClones(t *testing.T) {
	clone, restarted := wire.Hello{Spool: 8, Run: 2}, wire.Hello{Spool: enrolledSpool, Run: 3}
	for _, test := range []struct {
		name     string
		current  *session
		next     wire.Hello
		silence  time.Duration
		expected bool
	}{
		{"clone while the camera is connected", &session{hello: enrolledHello}, clone, 2 * time.Second, false},
		{"clone while the camera is offline", &session{hello: enrolledHello}, clone, time.Minute, true},
		{"clone just after a failover", nil, clone, 0, false},
		{"displaced clone just after a failover", nil, wire.Hello{Spool: 8, Run: 2, Incarnation: 256}, 0, false},
		{"camera just after a failover", nil, enrolledHello, 0, true},
		{"camera while a clone is connected", &session{hello: clone}, enrolledHello, 0, true},
		{"same run again", &session{hello: enrolledHello}, enrolledHello, 0, true},
		{"copy of the disk while the camera sends", &session{hello: enrolledHello}, restarted, 0, false},
		{"restarted agent", &session{hello: enrolledHello}, restarted, 2 * time.Second, true},
	} {
		c := camera{shard: &shard{now: media.Instant(test.silence)}, session: test.current}
		require.Equal(t, test.expected, c.mayReplaceSession(test.next, &ownership.Record{EnrolledSpool: enrolledSpool}), test.name)
	}
}

func TestCloneWaitsAgainAfterAPauseOrAnEpochChange(t *testing.T) {
	c := camera{shard: &shard{}, session: &session{hello: enrolledHello}}
	isAdmittedAfter := func(duration, step time.Duration, epoch media.Epoch) bool {
		for range duration / step {
			c.shard.now = c.shard.now.Add(step)
			c.wait.extend(c.shard.now, epoch)
		}
		return c.mayReplaceSession(wire.Hello{Spool: 8, Run: 2}, &ownership.Record{EnrolledSpool: enrolledSpool})
	}
	require.False(t, isAdmittedAfter(time.Second, minPollInterval, 1))
	require.False(t, isAdmittedAfter(time.Minute, time.Minute, 1), "the node was paused")
	require.True(t, isAdmittedAfter(2*connectedTimeout, minPollInterval, 1))
	require.False(t, isAdmittedAfter(time.Second, minPollInterval, 2), "the epoch changed")
}

func TestLastContactOutlivesTheOwnerAndARestart(t *testing.T) {
	f, stateDirectory := newFixture(t), t.TempDir()
	NewDirectory(f.services[ownerIndex], t.TempDir())
	directory := NewDirectory(f.services[edgeIndex], stateDirectory)
	f.dialPath(edgeIndex).completeHandshake(f.key, enrolledHello)
	require.Eventually(t, func() bool { return len(directory.Statuses(t.Context())) == 1 }, testTimeout, retryInterval)
	f.meshes.Stop(ownerIndex)
	require.NoError(t, directory.saveStatuses(t.Context()))

	status, exists := NewDirectory(f.services[replicaIndex], stateDirectory).Status(t.Context(), testCamera)
	require.True(t, exists)
	require.Equal(t, enrolledSpool, status.Spool)
	require.WithinDuration(t, time.Now(), status.LastContact.Time(), 2*testTimeout)
}

func FuzzParseEntry(f *testing.F) {
	f.Add(appendEntry(nil, &datagram{data: []byte("datagram"), arrivedAt: 5}))
	f.Fuzz(func(t *testing.T, entries []byte) {
		var d datagram
		if rest, ok := parseEntry(entries, &d); ok {
			require.Equal(t, entries, append(appendEntry(nil, &d), rest...))
		}
	})
}
