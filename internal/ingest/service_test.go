package ingest

import (
	"bytes"
	"crypto/rand"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/wire"
)

var enrolledHello = wire.Hello{Format: wire.LatestFormat, Spool: enrolledSpool, Run: 1}

func TestBadDatagramsAreCounted(t *testing.T) {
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
	p.sendUntilDropped(unknownSessionData, ownerIndex, shard.DropUnknownSession)
	p.sendUntilDropped(otherClusterHello, ownerIndex, shard.DropUnauthenticated)
	for _, malformed := range [][]byte{{}, {1}, otherClusterHello[:100], bytes.Repeat(unknownSessionData, 100)} {
		p.sendUntilDropped(malformed, ownerIndex, shard.DropMalformed)
	}
}

func TestReplayedHelloStartsNoSecondSession(t *testing.T) {
	f := newFixture(t)
	result := f.dialPath(edgeIndex).completeHandshake(f.key, enrolledHello)
	require.Equal(t, media.Epoch(1), result.welcome.Epoch)
	require.WithinDuration(t, time.Now(), result.welcome.ClusterTime.Time(), testTimeout)
	other := f.dialPath(replicaIndex)
	other.sendUntilDropped(result.hello, ownerIndex, shard.DropStaleToken)
	other.sendUntilDropped(result.firstPacket, ownerIndex, shard.DropReplayed)
	var sessionCount uint64
	f.services[ownerIndex].readShards(func(sh *shard.Shard) { sessionCount += sh.Statistics().StartedSessions })
	require.EqualValues(t, 1, sessionCount)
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
	p.sendUntilDropped(first.firstPacket, replicaIndex, shard.DropUnknownSession)
	f.assignPair(replicaIndex, edgeIndex)
	require.Equal(t, media.Epoch(2), p.completeHandshake(f.key, enrolledHello).welcome.Epoch)
}

func TestObservedPollIntervalIncludesTheWaitForAWorker(t *testing.T) {
	const pollDuration = 100 * time.Millisecond
	f := newFixture(t)
	var hasLoadEnded atomic.Bool
	// The loop has at most GOMAXPROCS workers.
	for range 2 * runtime.GOMAXPROCS(0) {
		f.meshes.Loops[ownerIndex].NewTask(eventloop.PhaseViewerWrite, func() (hasBacklog bool) {
			if hasLoadEnded.Load() {
				return false
			}
			time.Sleep(pollDuration)
			return true
		}).Schedule()
	}
	isIntervalLong := func() bool {
		_, pollInterval := f.services[ownerIndex].TakeObservations(nil)
		return pollInterval >= pollDuration
	}
	require.Eventually(t, isIntervalLong, testTimeout, retryInterval)
	hasLoadEnded.Store(true)
	require.Eventually(t, func() bool { return !isIntervalLong() }, testTimeout, retryInterval)
}

func TestPollDelayGrowsWhileAShardIsBlocked(t *testing.T) {
	service := newFixture(t).services[ownerIndex]
	service.pollers[0].mutex.Lock()
	time.Sleep(200 * time.Millisecond)
	delay := service.GetPollDelay()
	service.pollers[0].mutex.Unlock()
	require.GreaterOrEqual(t, delay, 200*time.Millisecond)
	require.Eventually(t, func() bool { return service.GetPollDelay() < 100*time.Millisecond }, testTimeout, retryInterval)
}
