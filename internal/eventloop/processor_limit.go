package eventloop

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync/atomic"

	"example.com/fieldcam/internal/cores"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// While the Go scheduler has an idle processor, nearly every goroutine that becomes runnable wakes a thread, which mostly finds
// nothing to do. GOMAXPROCS therefore follows the demand. See journal/processor-limit.md.
const (
	// minProcessorCount is one for the loop, which keeps its processor in SleepOnThread, and one for all other goroutines.
	minProcessorCount = 2
	// sustainedTickCount is the number of ticks for which all processors may be in use, so that timers and the network poller wait.
	sustainedTickCount = 4
	// demandWindow is how long a processor stays after it was last needed. Each change stops the world.
	demandWindow = 32 * TickInterval
)

// processorLimit keeps one processor more than the sustained demand. It does no I/O.
type processorLimit struct {
	count, maxCount int
	// demands has the demand in each of the last tick intervals, the newest last.
	demands    [sustainedTickCount]int
	observedAt media.Instant
	// peakCount is the highest count that was needed since windowStart.
	peakCount   int
	windowStart media.Instant
}

// observeDemand takes the number of goroutines that have or need a processor, including the loop's. It also stands for the ticks that
// the loop has missed.
func (p *processorLimit) observeDemand(now media.Instant, demand int) {
	for range min(max(now.Sub(p.observedAt)/TickInterval, 1), sustainedTickCount) {
		copy(p.demands[:], p.demands[1:])
		p.demands[sustainedTickCount-1] = demand
	}
	neededCount := min(max(slices.Min(p.demands[:])+1, minProcessorCount), p.maxCount)
	p.count, p.peakCount, p.observedAt = max(p.count, neededCount), max(p.peakCount, neededCount), now
	if now.Sub(p.windowStart) >= demandWindow {
		p.count, p.peakCount, p.windowStart = p.peakCount, 0, now
	}
}

// demandMeter reads the demand for processors from the runtime.
type demandMeter struct {
	samples [3]metrics.Sample
	// permanentCallCount is the number of goroutines that never leave their system call, such as that of package os/signal.
	permanentCallCount uint64
}

func newDemandMeter() *demandMeter {
	return &demandMeter{permanentCallCount: math.MaxUint64, samples: [...]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/not-in-go:goroutines"},
	}}
}

// readDemand includes the goroutines in system calls, which keep their processors for up to 20 ms.
func (m *demandMeter) readDemand() int {
	metrics.Read(m.samples[:])
	callCount := m.samples[2].Value.Uint64()
	m.permanentCallCount = min(m.permanentCallCount, callCount)
	return int(m.samples[0].Value.Uint64() + m.samples[1].Value.Uint64() + callCount - m.permanentCallCount)
}

// LimitProcessors varies GOMAXPROCS from minProcessorCount to one more than cores.Count, until ctx ends. It is for a process
// whose only loop is l, and runs with SleepOnThread.
func (l *Loop) LimitProcessors(ctx context.Context) error {
	now, meter, changed := media.Now(), newDemandMeter(), make(chan struct{}, 1)
	limit := processorLimit{count: cores.Count() + 1, maxCount: cores.Count() + 1, observedAt: now, windowStart: now}
	var chosenCount atomic.Int64
	chosenCount.Store(int64(limit.count))
	l.setTickObserver(func(now media.Instant) {
		if limit.observeDemand(now, meter.readDemand()); chosenCount.Swap(int64(limit.count)) != int64(limit.count) {
			wait.Notify(changed)
		}
	})
	defer runtime.GOMAXPROCS(limit.maxCount)
	defer l.setTickObserver(nil)
	for {
		runtime.GOMAXPROCS(int(chosenCount.Load())) // It waits for a running garbage collection, which the loop must not.
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (l *Loop) setTickObserver(observeTick func(now media.Instant)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.observeTick = observeTick
}
