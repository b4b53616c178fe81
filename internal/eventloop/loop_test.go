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
