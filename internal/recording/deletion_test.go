package recording

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

// virtualClock advances by a microsecond at each reading, and when a test says so.
type virtualClock struct {
	mutex   sync.Mutex
	reading retention.ClockReading
	// cluster, unless nil, runs while advanceTime lets time elapse. Otherwise its nodes are suspended.
	cluster *testCluster
	savedAt media.Instant
}

func newVirtualClock(start media.Timestamp) *virtualClock {
	return &virtualClock{reading: retention.ClockReading{ClusterTime: start}}
}

func (c *virtualClock) readClocks() retention.ClockReading {
	return c.moveClocks(time.Microsecond, 0)
}

// advanceTime moves both clocks by elapsed, and cluster time by a further step.
func (c *virtualClock) advanceTime(elapsed, step time.Duration) {
	for c.cluster != nil && elapsed > 0 {
		part := min(elapsed, 4*retention.CheckpointInterval)
		elapsed -= part
		if now := c.moveClocks(part, 0).Instant; now.Sub(c.savedAt) >= 4*retention.CheckpointInterval {
			c.savedAt = now
			c.cluster.saveCheckpoints()
		}
	}
	c.moveClocks(elapsed, step)
}

func (c *testCluster) saveCheckpoints() {
	for _, node := range c.nodes {
		if node.stop != nil {
			_ = node.SaveCheckpoint(c.t.Context()) // It fails without a quorum.
		}
	}
}

func (c *virtualClock) moveClocks(elapsed, step time.Duration) retention.ClockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reading = retention.ClockReading{Instant: c.reading.Instant.Add(elapsed), ClusterTime: c.reading.ClusterTime.Add(elapsed + step)}
	return c.reading
}

// DeleteExpired completes a retention pass on every running node.
func (c *testCluster) deleteExpired() {
	for _, node := range c.nodes {
		if node.stop != nil {
			require.NoError(c.t, node.DeleteExpired(c.t.Context()))
		}
	}
}

// requireCopiesAfterDeletion checks the number of copies of the frames [start, end) after a retention pass.
func (c *testCluster) requireCopiesAfterDeletion(expected int, stream storetest.Stream, start, end int) {
	c.t.Helper()
	c.deleteExpired()
	require.Equal(c.t, [2]int{expected, expected}, c.countCopies(stream, start, end))
}

// restartAll stops all nodes and starts them again, those at emptyIndexes with an empty disk.
func (c *testCluster) restartAll(emptyIndexes ...int) {
	for index := range c.nodes {
		c.stopNode(index)
	}
	for index, node := range c.nodes {
		if slices.Contains(emptyIndexes, index) {
			node.storeConfig.FS = vfs.NewMem()
		}
		c.restartNode(index, node.storeConfig.FS)
	}
}

func markEstimated(frames []media.Frame) []media.Frame {
	for i := range frames {
		frames[i].Flags |= media.FlagEstimatedTime
	}
	return frames
}

func TestDoubtPausesDeletionUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	for name, causeDoubt := range map[string]func(*testCluster, *virtualClock){
		"step forward": func(_ *testCluster, clock *virtualClock) { clock.advanceTime(0, 2*time.Hour) },
		"step during an outage": func(c *testCluster, clock *virtualClock) {
			c.stopNode(0)
			clock.advanceTime(0, 2*time.Hour)
			c.restartNode(0, c.nodes[0].storeConfig.FS)
		},
		"outage that one node outlasts": func(c *testCluster, clock *virtualClock) {
			c.control.SetQuorum(false)
			require.Error(c.t, c.nodes[0].DeleteExpired(c.t.Context()))
			clock.advanceTime(2*time.Hour, 0)
			c.control.SetQuorum(true)
		},
		"suspension of all nodes": func(_ *testCluster, clock *virtualClock) { clock.moveClocks(2*time.Hour, 0) },
		"step backward and forward": func(c *testCluster, clock *virtualClock) {
			clock.advanceTime(0, -time.Hour)
			c.deleteExpired()
			clock.advanceTime(2*time.Hour, time.Hour)
		},
		"many small steps": func(c *testCluster, clock *virtualClock) {
			for range 200 {
				clock.advanceTime(time.Second, retention.MaxClockStep/2)
				c.deleteExpired()
			}
		},
		"restore": func(c *testCluster, clock *virtualClock) {
			_, err := c.control.Commit(c.t.Context(), control.RestoreSchema.PutOp("", control.Restore{}))
			require.NoError(c.t, err)
			clock.advanceTime(2*time.Hour, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stream := storetest.NewStream(1)
			clock := newVirtualClock(stream.Time(20))
			c := startCluster(t, 1, Config{ReadClocks: clock.readClocks})
			clock.cluster = c
			c.storeFrames(stream.Frames(0, 20), 0)
			require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
			c.requireCopiesAfterDeletion(1, stream, 0, 20)
			require.Empty(t, c.nodes[0].Status().DeletionPause)

			causeDoubt(c, clock)
			for range 2 {
				c.requireCopiesAfterDeletion(1, stream, 0, 20)
				require.Contains(t, c.nodes[0].Status().DeletionPause, "paused")
				c.restartAll()
			}
			require.NoError(t, c.nodes[0].ResumeDeletion(t.Context()))
			c.requireCopiesAfterDeletion(0, stream, 0, 20)
			require.Empty(t, c.nodes[0].Status().DeletionPause)
		})
	}
}

func TestRestartWithoutARebootTellsAClockStepFromAnOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		elapsed, step time.Duration
		isRebooted    bool
		copyCount     int
	}{
		"step":   {step: 8 * time.Minute, copyCount: 1},
		"outage": {elapsed: 8 * time.Minute},
		"reboot": {elapsed: 8 * time.Minute, isRebooted: true},
	} {
		t.Run(name, func(t *testing.T) {
			stream := storetest.NewStream(1)
			clock := newVirtualClock(stream.Time(20))
			var isRebooted atomic.Bool
			c := startCluster(t, 1, Config{ReadClocks: clock.readClocks, ReadUptime: func() (string, time.Duration) {
				if isRebooted.Load() {
					return "second", time.Second
				}
				return "first", time.Duration(clock.readClocks().Instant)
			}})
			c.storeFrames(stream.Frames(0, 20), 0)
			require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: 5 * time.Minute}))
			c.deleteExpired()
			c.stopNode(0)
			clock.advanceTime(test.elapsed, test.step)
			isRebooted.Store(test.isRebooted)
			c.restartNode(0, c.nodes[0].storeConfig.FS)
			c.requireCopiesAfterDeletion(test.copyCount, stream, 0, 20)
			require.Equal(t, test.step != 0, c.nodes[0].Status().DeletionPause != "")
			require.NoError(t, c.nodes[0].ResumeDeletion(t.Context()))
			c.restartAll()
			c.requireCopiesAfterDeletion(0, stream, 0, 20)
		})
	}
}

func TestFootageKeepsTheLongerPeriodAfterAGroupChange(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	clock := newVirtualClock(stream.Time(0).Add(2 * time.Hour))
	moved := footage.Camera{Group: "short", FormerGroups: map[string]media.Timestamp{"long": stream.Time(100)}}
	c := startCluster(t, 1, Config{ReadClocks: clock.readClocks, FindCamera: func(media.CameraID) (footage.Camera, bool) { return moved, true }})
	clock.cluster = c
	c.storeFrames(stream.Frames(0, 200), 0)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "short", Period: time.Hour}))
	c.requireCopiesAfterDeletion(0, stream, 150, 200)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "long", Period: 3 * time.Hour}))
	c.requireCopiesAfterDeletion(1, stream, 0, 100)
	clock.advanceTime(2*time.Hour, 0)
	c.requireCopiesAfterDeletion(0, stream, 0, 200)
}

func TestEstimatedFootageExpiresByArrivalAndIsHeldByItsPossibleTimes(t *testing.T) {
	t.Parallel()
	trusted := storetest.NewStream(1)
	misdated := trusted
	misdated.Incarnation++
	misdated.Start = trusted.Time(121)
	clock := newVirtualClock(trusted.Start.Add(3 * time.Hour))
	c := startCluster(t, 3, Config{ReadClocks: clock.readClocks})
	clock.cluster = c
	c.storeFrames(trusted.Frames(100, 120), 0, 1)
	c.storeFrames(markEstimated(misdated.Frames(0, 20)), 0, 1)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.requireCopiesAfterDeletion(2, misdated, 0, 20)

	// Repair replaces both copies, and neither restarts the period nor forgets the bounds.
	clock.advanceTime(50*time.Minute, 0)
	for index := range 2 {
		c.deleteExpired()
		c.stopNode(index)
		c.restartNode(index, vfs.NewMem())
		c.waitForRepair()
	}
	c.restartAll()
	c.requireCopiesAfterDeletion(2, misdated, 0, 20)
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "earlier", Cameras: []media.CameraID{1}, TimeRange: trusted.Times(100, 110)})
	require.NoError(t, err)
	hold, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: trusted.Times(500, 510)})
	require.NoError(t, err)
	clock.advanceTime(11*time.Minute, 0)
	c.requireCopiesAfterDeletion(2, misdated, 0, 20)
	require.NoError(t, c.nodes[0].ReleaseHold(t.Context(), hold.ID))
	c.requireCopiesAfterDeletion(0, misdated, 0, 20)
}
