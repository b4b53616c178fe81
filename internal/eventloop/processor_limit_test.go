package eventloop

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cores"
	"example.com/fieldcam/internal/media"
)

func TestProcessorCountIsOneAboveTheSustainedDemand(t *testing.T) {
	limit := processorLimit{count: 9, maxCount: 9}
	var now media.Instant
	for _, step := range []struct {
		name                          string
		demand                        int
		interval, duration            time.Duration
		expectedCount, expectedChange int
	}{
		{"idle", 1, TickInterval, 2 * demandWindow, 2, 1},
		{"short burst", 50, TickInterval, (sustainedTickCount - 1) * TickInterval, 2, 0},
		{"idle after the burst", 1, TickInterval, TickInterval, 2, 0},
		{"one busy goroutine", 2, TickInterval, sustainedTickCount * TickInterval, 3, 1},
		{"the same for long", 2, TickInterval, 10 * demandWindow, 3, 0},
		{"a loop that waited for a processor", 50, sustainedTickCount * TickInterval, sustainedTickCount * TickInterval, 9, 1},
		{"idle again", 1, TickInterval, 2 * demandWindow, 2, 1},
	} {
		changeCount := 0
		for end := now.Add(step.duration); now < end; {
			previousCount := limit.count
			now = now.Add(step.interval)
			if limit.observeDemand(now, step.demand); limit.count != previousCount {
				changeCount++
			}
		}
		assert.Equal(t, step.expectedCount, limit.count, step.name)
		assert.Equal(t, step.expectedChange, changeCount, step.name)
	}
}

func TestBusyGoroutinesGetAllCoresAndReturnThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	loop, err := New()
	require.NoError(t, err)
	defer loop.Close()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	group.Go(func() { assert.NoError(t, loop.LimitProcessors(ctx)) })
	group.Go(func() { assert.NoError(t, loop.Run(ctx, SleepOnThread)) })
	waitForCount := func(expected int) {
		require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == expected }, time.Minute, 10*time.Millisecond, "GOMAXPROCS %d", expected)
	}
	waitForCount(minProcessorCount)
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for range cores.Count() {
		group.Go(func() {
			for !isStopped.Load() {
				continue
			}
		})
	}
	waitForCount(cores.Count() + 1)
	isStopped.Store(true)
	waitForCount(minProcessorCount)
}
