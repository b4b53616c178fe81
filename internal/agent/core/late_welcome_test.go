package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestOverloadDuringTheFirstHandshakesFlagsCaptureTimesWithTheirError(t *testing.T) {
	const queueDelay, overloadDuration = 4*time.Second + 1, 40 * time.Second
	for name, isUplinkDelayed := range map[string]bool{"uplink": true, "downlink": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.startRun()
			for range overloadDuration / stepInterval {
				sentAt := f.now
				f.advanceTime(stepInterval)
				for i := range f.flights {
					if next := &f.flights[i]; len(f.sessions) == 0 && next.toOwner == isUplinkDelayed && next.arrivesAt == sentAt.Add(f.delays[next.path]) {
						next.arrivesAt = next.arrivesAt.Add(queueDelay)
					}
				}
			}
			f.advanceTime(3 * time.Second)
			f.drainSpool()
			for index, frame := range f.frames {
				timeError := frame.received.CaptureTime.Sub(f.owner.ToClusterTime(frame.capturedAt)).Abs()
				require.LessOrEqual(t, timeError, frame.received.TimeUncertainty, "frame %d", index)
				require.True(t, timeError < time.Second || frame.received.Flags&media.FlagEstimatedTime != 0, "frame %d", index)
			}
		})
	}
}

func TestVideoOnASlowLinkDoesNotWaitForABetterClock(t *testing.T) {
	for _, delay := range []time.Duration{1250 * time.Millisecond, 2750 * time.Millisecond, 3500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			f := newFixture(t)
			f.delays, f.payloadSize = []time.Duration{delay, delay}, 200
			f.startRun()
			// One round trip fetches a token, one is the handshake, one measures the path, and then video travels one way.
			f.advanceTime(7*delay + 2*time.Second)
			require.NotEmpty(t, f.bySequence)
			f.drainSpool()
			f.requireCaptureTimes(f.frames, delay, true)
		})
	}
}
