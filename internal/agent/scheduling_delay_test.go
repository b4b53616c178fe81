package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestSchedulingDelayAddsUpAndRecovers(t *testing.T) {
	var delay schedulingDelay
	now := media.Instant(time.Hour)
	delay.addWakeUp(now, now.Add(-time.Millisecond))
	require.Zero(t, delay.estimate(now))
	for range 4 {
		now = now.Add(400 * time.Millisecond)
		delay.addWakeUp(now, now.Add(-300*time.Millisecond))
	}
	require.Greater(t, delay.estimate(now), time.Second)
	require.Zero(t, delay.estimate(now.Add(time.Minute)))
}

func TestOneSuspensionDelaysCaptureTimesOnlyBriefly(t *testing.T) {
	var delay schedulingDelay
	now := media.Instant(time.Hour)
	delay.addWakeUp(now, now.Add(-15*time.Second))
	require.Equal(t, time.Second, delay.estimate(now))
	require.Zero(t, delay.estimate(now.Add(20*time.Second)))
}
