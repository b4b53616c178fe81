package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

func TestNodePortDelaysOnlyWhatTheNodeSendsAndKeepsOrder(t *testing.T) {
	var port NodePort
	degradation := Degradation{Delay: 150 * time.Millisecond, Jitter: 200 * time.Millisecond}
	port.AddDegradation(degradation)
	var now, previous media.Instant
	for range 100 {
		now = now.Add(20 * time.Millisecond)
		delivery, _ := port.Send(now, 1000)
		require.GreaterOrEqual(t, delivery, max(previous, now.Add(degradation.Delay)))
		require.LessOrEqual(t, delivery, now.Add(degradation.Delay+degradation.Jitter))
		previous = delivery
		delivery, _ = port.Receive(now, 1000)
		require.Equal(t, now, delivery)
	}
	port.RemoveDegradation(degradation)
	delivery, _ := port.Send(now.Add(time.Second), 1000)
	require.Equal(t, now.Add(time.Second), delivery)
}

func TestNodePortLimitsEachDirectionBehindAQueue(t *testing.T) {
	var port NodePort
	port.AddDegradation(Degradation{BytesPerSecond: 1e6})
	for _, transfer := range []func(media.Instant, int) (media.Instant, bool){port.Send, port.Receive} {
		acceptedCount := 0
		for range 1000 {
			if _, isAccepted := transfer(0, 1000); isAccepted {
				acceptedCount++
			}
		}
		require.Equal(t, 201, acceptedCount)
	}
}

func TestPacketLimitIsSharedByBothDirectionsAndIgnoresSize(t *testing.T) {
	var port NodePort
	port.AddDegradation(Degradation{Packets: PacketLimit{ServiceTime: time.Millisecond, QueueLength: 3}})
	now := media.Now()
	first, _ := port.Send(now, 40)
	second, _ := port.Receive(now, 60_000)
	third, isAccepted := port.Send(now, 1500)
	assert.True(t, isAccepted)
	assert.Equal(t, []time.Duration{time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond}, []time.Duration{first.Sub(now), second.Sub(now), third.Sub(now)})
	_, isAccepted = port.Receive(now, 40)
	assert.False(t, isAccepted)
	_, isAccepted = port.Receive(first, 40)
	assert.True(t, isAccepted)
	assert.Equal(t, PacketUsage{OfferedCount: 5, DroppedCount: 1, BusyTime: 4 * time.Millisecond}, port.GetPacketUsage())
}

func TestStallsTakeTheirShareOfThePacketRate(t *testing.T) {
	var port NodePort
	const stall, duration = 100 * time.Millisecond, 200 * time.Second
	port.AddDegradation(Degradation{Packets: PacketLimit{
		ServiceTime: time.Millisecond, QueueLength: 10, MinStall: stall, MaxStall: stall, StallInterval: 3 * stall,
	}})
	start, acceptedCount := media.Now(), 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond / 2 {
		if _, isAccepted := port.Receive(start.Add(elapsed), 1000); isAccepted {
			acceptedCount++
		}
	}
	assert.InEpsilon(t, 0.75*float64(duration/time.Millisecond), acceptedCount, 0.05)
}
