package recording

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
)

// makeDiskReadOnly fails the writes of later runs while *isReadOnly is true.
func (d *modelDevice) makeDiskReadOnly(isReadOnly *bool) {
	d.config.FS = errorfs.Wrap(d.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if *isReadOnly && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EROFS
		}
		return nil
	}))
}

// captureRun abandons the previous run, as a crash does, and captures in a new one after downtime.
func (d *modelDevice) captureRun(downtime, duration time.Duration, isOnline bool) {
	d.advanceTime(downtime)
	d.isOnline, d.replies = isOnline, nil
	d.startAgent(0)
	d.runAgent(duration, true)
}

func TestTimelineOfAnAgentStatesOnlyWhatIsProven(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// act follows 5 s of connected capture and leaves a run open.
		act      func(d *modelDevice, isReadOnly *bool)
		expected []footage.State
	}{
		"offline run on a read-only disk": {func(d *modelDevice, isReadOnly *bool) {
			d.stopAgent()
			*isReadOnly = true
			d.captureRun(time.Minute, 10*time.Second, false)
			*isReadOnly = false
			d.captureRun(time.Minute, 0, true)
		}, []footage.State{footage.StateSaved, footage.StateUnknown, footage.StateSaved}},
		"restart of all nodes": {func(d *modelDevice, _ *bool) {
			d.owner.RestartNodes()
		}, []footage.State{footage.StateSaved}},
		"quick restart of an offline agent": {func(d *modelDevice, _ *bool) {
			d.stopAgent()
			d.captureRun(time.Minute, 5*time.Second, false)
			d.stopAgent()
			d.captureRun(800*time.Millisecond, 0, true)
		}, []footage.State{footage.StateSaved, footage.StateUnknown, footage.StateSaved, footage.StateUnknown, footage.StateSaved}},
		"short pause of the source": {func(d *modelDevice, _ *bool) {
			d.runAgent(800*time.Millisecond, false)
		}, []footage.State{footage.StateSaved, footage.StateNeverCaptured, footage.StateSaved}},
		"overflow of an offline run before a shutdown": {func(d *modelDevice, _ *bool) {
			d.stopAgent()
			d.captureRun(time.Minute, time.Minute, false)
			d.stopAgent()
			d.captureRun(time.Minute, 0, true)
		}, []footage.State{footage.StateSaved, footage.StateUnknown, footage.StateSaved, footage.StateLost, footage.StateUnknown, footage.StateSaved}},
		"pause of the source during an overflow": {func(d *modelDevice, _ *bool) {
			d.isOnline = false
			d.runAgent(time.Minute, true)
			d.runAgent(time.Minute, false)
			d.runAgent(5*time.Second, true)
			d.stopAgent()
			d.captureRun(time.Minute, 0, true)
		}, []footage.State{footage.StateSaved, footage.StateLost, footage.StateUnknown, footage.StateLost, footage.StateUnknown, footage.StateSaved}},
		"crash after the source has stopped": {func(d *modelDevice, _ *bool) {
			d.runAgent(10*time.Second, false)
			d.captureRun(time.Minute, 0, true)
		}, []footage.State{footage.StateSaved, footage.StateUnknown, footage.StateSaved}},
		"crash before the sequences are saved": {func(d *modelDevice, isReadOnly *bool) {
			d.stopAgent()
			d.captureRun(time.Minute, 5*time.Second, false)
			*isReadOnly, d.isOnline = true, true
			d.runAgent(20*time.Second, true)
			*isReadOnly = false
			d.captureRun(time.Minute, 0, true)
		}, []footage.State{footage.StateSaved, footage.StateUnknown, footage.StateSaved, footage.StateUnknown, footage.StateSaved}},
	} {
		t.Run(name, func(t *testing.T) {
			m, isReadOnly := newModel(t, 0), false
			d := m.device
			d.makeDiskReadOnly(&isReadOnly)
			d.captureRun(0, 5*time.Second, true)
			test.act(d, &isReadOnly)
			d.runAgent(30*time.Second, true)
			times := media.TimeRange{Start: d.captureTimes[0].Add(time.Second / 2), End: d.trueTime().Add(-time.Second)}
			m.stopAgent()

			service, camera := m.cluster.nodes[0], d.owner.Key.Camera
			replayedCount := 0
			for item, err := range service.Replay(t.Context(), camera, media.TimeRange{Start: d.owner.Origin, End: d.trueTime()}) {
				require.NoError(t, err)
				if item.Gap == nil {
					replayedCount++
				}
			}
			require.Equal(t, len(slices.DeleteFunc(m.frames, func(frame modelFrame) bool { return frame.stored == nil })), replayedCount)
			timeline, err := service.Timeline(t.Context(), camera, times)
			require.NoError(t, err)
			var states []footage.State
			for _, interval := range timeline {
				states = append(states, interval.State)
			}
			require.Equal(t, test.expected, states, timeline)
		})
	}
}
