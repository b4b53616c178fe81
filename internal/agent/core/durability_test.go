package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
)

func TestEventIsDurableOnceSyncedOrAcknowledged(t *testing.T) {
	for name, reconnects := range map[string]bool{"the disk resumes": false, "the cluster answers": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var stalled *spool.Job
			f.config.StartDiskJob = func(job *spool.Job) { stalled = job }
			f.isOffline, f.isCapturing = true, false
			f.startRun()
			id, err := f.core.Capture(f.now, Sample{Track: media.TrackEvent, Keyframe: true, Captured: f.now, Payload: []byte("alert:")})
			require.NoError(t, err)
			notificationCount := 0
			f.core.NotifyWhenDurable(id, func() { notificationCount++ })
			f.advanceTime(5 * time.Second)
			require.Zero(t, notificationCount)

			if f.isOffline = !reconnects; f.isOffline {
				stalled.Execute()
				f.core.CompleteDiskJob(f.now, stalled)
			}
			f.advanceTime(5 * time.Second)
			require.Equal(t, 1, notificationCount)
		})
	}
}
