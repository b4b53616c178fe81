package mesh

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestOneWayHeartbeatsDoNotKeepAPeerReachable(t *testing.T) {
	const self, remote = 1, 2
	p := newPeer(t.Context(), 2, &queueBudget{})
	closeCount := 0
	for l := range laneCount {
		p.setOutbound(l, &queueOutput{closeConnection: func() { closeCount++ }})
	}
	for tick := range reconnectAfterTicks {
		p.receiveHeartbeat(0, self, remote, Heartbeat{SentAt: media.Instant(tick), EchoProcess: self, EchoSentAt: 100})
		require.Equal(t, tick <= suspectAfterTicks, p.getLinkState(true).Reachable, "tick %d", tick)
		require.Zero(t, closeCount)
		p.advanceTick()
	}
	require.Equal(t, int(laneCount), closeCount)
	p.receiveHeartbeat(0, self, remote, Heartbeat{EchoProcess: self, EchoSentAt: 101})
	require.True(t, p.getLinkState(true).Reachable)
}

func TestClusterTimeIgnoresAMinorityOfWrongClocks(t *testing.T) {
	var clock clusterClock
	for _, step := range []struct {
		name     string
		offsets  []wallOffset
		expected clockEstimate
	}{
		{"one clock is a day ahead", []wallOffset{24 * time.Hour, 10, 12}, clockEstimate{12, 2}},
		{"it steps back while a node is down", []wallOffset{-time.Hour, 10}, clockEstimate{10, time.Hour + 10}},
		{"only the wrong clock is heard", []wallOffset{-time.Hour}, clockEstimate{10, time.Hour + 10}},
	} {
		clock.update(step.offsets, 3)
		require.Equal(t, step.expected, *clock.estimate.Load(), step.name)
	}
}

func TestQueuesOfManyBlockedPeersStayWithinOneBudget(t *testing.T) {
	const peerCount = 19
	budget := &queueBudget{limitBytes: 32 << 20}
	message := make([]byte, 64<<10)
	openQueue := func(l lane) *sendQueue {
		q := newSendQueue(l, budget)
		q.setOutput(&queueOutput{encryptor: &q.buffer, startWrite: func() {}})
		t.Cleanup(func() { q.setOutput(nil) })
		return q
	}
	t.Cleanup(func() { require.Zero(t, budget.usedBytes.Load()) })
	for index := range peerCount {
		for l := laneUrgent; l < laneCount; l++ {
			for q := openQueue(l); q.push(KindBackfill, message); {
				require.LessOrEqual(t, budget.usedBytes.Load(), budget.limitBytes+int64(messageHeaderSize+len(message)))
			}
		}
		if index == 0 {
			require.True(t, openQueue(laneUrgent).push(KindFanout, make([]byte, MaxMessageSize)), "one blocked peer leaves room")
		}
	}
	require.True(t, openQueue(laneControl).push(KindOwnership, message))
}

func FuzzReadMessages(f *testing.F) {
	f.Add([]byte{byte(KindFanout), 0, 0, 2, 7, 7, 200, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		consumed := 0
		require.Error(t, readMessages(bytes.NewReader(data), func(kind Kind, message []byte) {
			require.Less(t, kind, kindCount)
			consumed += messageHeaderSize + len(message)
		}))
		require.LessOrEqual(t, consumed, len(data))
	})
}
