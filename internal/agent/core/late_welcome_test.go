package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestOverloadDuringTheFirstHandshakesDoesNotShiftCaptureTimes(t *testing.T) {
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
				require.Less(t, frame.received.CaptureTime.Sub(f.owner.ToClusterTime(frame.capturedAt)).Abs(), time.Second, "frame %d", index)
			}
		})
	}
}

func TestPermanentlySlowLinkUploadsWithEstimatedTimes(t *testing.T) {
	f := newFixture(t)
	for path := range f.delays {
		f.delays[path] = 1100 * time.Millisecond
	}
	f.startRun()
	f.advanceTime(time.Second)
	f.isCapturing = false
	f.advanceTime(slowLinkTimeout + 30*time.Second)
	require.Empty(t, f.listMissing())
	require.NotZero(t, f.frames[0].received.Flags&media.FlagEstimatedTime)
}
