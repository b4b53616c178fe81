package eventloop_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/eventloop/eventlooptest"
	"example.com/fieldcam/internal/media"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestTaskScheduledByAnEarlierPhaseRunsOnceInTheSameTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := eventlooptest.StartLoop(t)
		times := make(chan time.Time, 3)
		write := loop.NewTask(eventloop.PhaseUrgentWrite, func() bool {
			times <- time.Now()
			return false
		})
		loop.NewTask(eventloop.PhaseShard, func() bool {
			times <- time.Now()
			write.Schedule()
			write.Schedule()
			return false
		}).Schedule()
		time.Sleep(time.Second)
		require.Len(t, times, 2)
		require.Equal(t, <-times, <-times)
	})
}

func TestWorkersFollowTheLoadAndABacklogStarvesNoTask(t *testing.T) {
	const taskCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(taskCount))
	synctest.Test(t, func(t *testing.T) {
		loop := eventlooptest.StartLoop(t)
		var hasBacklog atomic.Bool
		var runningCount, overlapCount, writeCount atomic.Int32
		for range taskCount {
			var task *eventloop.Task
			var isRunning atomic.Bool
			task = loop.NewTask(eventloop.PhaseShard, func() bool {
				task.Schedule()
				assert.False(t, isRunning.Swap(true), "one task runs on two workers")
				defer isRunning.Store(false)
				overlapCount.Add(runningCount.Add(1) - 1)
				defer runningCount.Add(-1)
				time.Sleep(time.Millisecond)
				return hasBacklog.Load()
			})
			task.Schedule()
		}
		var write *eventloop.Task
		write = loop.NewTask(eventloop.PhaseViewerWrite, func() bool {
			write.Schedule()
			writeCount.Add(1)
			return false
		})
		write.Schedule()

		for _, isLoaded := range []bool{false, true, false} {
			hasBacklog.Store(isLoaded)
			time.Sleep(time.Second)
			overlapCount.Store(0)
			writeCount.Store(0)
			time.Sleep(time.Second)
			assert.Equal(t, isLoaded, overlapCount.Load() > 0)
			assert.InDelta(t, 125, writeCount.Load(), 1)
		}
	})
}

func TestControlTaskPrecedesUnfinishedWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		loop := eventlooptest.StartLoop(t)
		for range 1000 {
			loop.NewTask(eventloop.PhaseViewerWrite, func() bool {
				time.Sleep(time.Millisecond)
				return false
			}).Schedule()
		}
		time.Sleep(100 * time.Millisecond)
		start, delay := time.Now(), make(chan time.Duration, 1)
		loop.NewTask(eventloop.PhaseControl, func() bool {
			delay <- time.Since(start)
			return false
		}).Schedule()
		require.LessOrEqual(t, <-delay, eventloop.TickInterval)
	})
}

func TestTicksStopWhileAPollHangsOnAnExtraWorker(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		loop := eventlooptest.StartLoop(t)
		countTicksDuring := func(duration time.Duration) int64 {
			initialCount := loop.CountTicks()
			time.Sleep(duration)
			return loop.CountTicks() - initialCount
		}
		time.Sleep(time.Second)
		// The first poll overruns its tick, which starts an extra worker. That runs the third poll during the second.
		for _, duration := range []time.Duration{3 * eventloop.TickInterval, time.Millisecond, 3 * time.Second} {
			loop.NewTask(eventloop.PhaseShard, func() bool {
				time.Sleep(duration)
				return false
			}).Schedule()
		}
		assert.InDelta(t, 250, countTicksDuring(time.Second), 5, "a slow poll stops no tick")
		assert.InDelta(t, 0, countTicksDuring(2*time.Second), 10, "a hung poll stops the ticks")
		assert.InDelta(t, 250, countTicksDuring(time.Second), 10, "ticks resume when it returns")
	})
}

func TestScheduleAtReplacesTheEarlierTimeAndPollsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := eventlooptest.StartLoop(t)
		times := make(chan media.Instant, 3)
		task := loop.NewTask(eventloop.PhaseViewerTimer, func() bool {
			times <- media.Now()
			return false
		})
		dueAt := media.Now().Add(500 * time.Millisecond)
		task.ScheduleAt(dueAt)
		task.ScheduleAt(dueAt.Add(-300 * time.Millisecond))
		task.ScheduleAt(dueAt)
		time.Sleep(time.Second)
		require.Len(t, times, 1)
		lateness := (<-times).Sub(dueAt)
		assert.GreaterOrEqual(t, lateness, time.Duration(0))
		assert.Less(t, lateness, eventloop.PhaseViewerTimer.Interval())
	})
}

func TestShortBacklogStartsNoWorker(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	synctest.Test(t, func(t *testing.T) {
		loop := eventlooptest.StartLoop(t)
		time.Sleep(time.Second)
		var runningCount, overlapCount, pollCount atomic.Int32
		poll := func() {
			overlapCount.Add(runningCount.Add(1) - 1)
			defer runningCount.Add(-1)
			time.Sleep(700 * time.Microsecond)
		}
		var write *eventloop.Task
		write = loop.NewTask(eventloop.PhaseUrgentWrite, func() bool {
			write.Schedule()
			poll()
			return false
		})
		write.Schedule()
		const stepCount = 14
		loop.NewTask(eventloop.PhaseShard, func() bool {
			poll()
			return pollCount.Add(1) < stepCount
		}).Schedule()
		time.Sleep(time.Second)
		assert.EqualValues(t, stepCount, pollCount.Load())
		assert.Zero(t, overlapCount.Load())
	})
}
