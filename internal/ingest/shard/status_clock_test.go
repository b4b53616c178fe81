package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestStatusThatHasWaitedIsDatedAtItsSending(t *testing.T) {
	const relayTime = 100 * time.Millisecond
	c := newTestCluster(t)
	agent := c.connectAgent()
	// The fixture's cluster time is always zero, so the date of a report is its negated age.
	sendStatus := func(queueDelay, ownerPause time.Duration) time.Duration {
		agent.streamFor(queueDelay + time.Second)
		agent.sender.SendUrgentMessage(wire.AgentStatus{SentAt: c.now.Add(time.Hour - queueDelay)}.Encode())
		agent.exchangePackets()
		c.now = c.now.Add(ownerPause)
		c.runFor(relayTime)
		statuses := c.owner.AppendStatuses(nil, c.now)
		require.Len(t, statuses, 1)
		return media.Timestamp(0).Sub(statuses[0].AgentReportedAt)
	}
	tolerance := float64(relayTime)
	assert.InDelta(t, 2*time.Second, sendStatus(0, 2*time.Second), tolerance, "first status, in the socket of a paused node")
	assert.InDelta(t, 0, sendStatus(0, 0), tolerance, "prompt status")
	assert.InDelta(t, 12*time.Second, sendStatus(12*time.Second, 0), tolerance, "status in a modem's queue")
	assert.InDelta(t, 0, sendStatus(0, 0), tolerance, "next prompt status")
}

func TestDriftOfAnAgentsClockAgesNoStatus(t *testing.T) {
	for _, drift := range []time.Duration{-400 * time.Microsecond, 400 * time.Microsecond} {
		var clock statusClock
		for now, agentTime := media.Instant(1), media.Instant(1); now < media.Instant(24*time.Hour); now = now.Add(time.Second) {
			agentTime = agentTime.Add(time.Second + drift)
			require.Zero(t, clock.estimateAge(now, now, agentTime))
		}
	}
}
