package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
