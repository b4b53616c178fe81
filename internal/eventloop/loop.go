package eventloop

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
)

// hungPollTimeout limits the ticks that start during one poll. The whole loop then waits for that poll, as a single worker
// would, so that peers and viewers leave the node. It counts ticks, which a pause of the process does not advance.
const hungPollTimeout = 250 * TickInterval

// maxBacklogTime is how long one task may report a backlog before the loop counts as behind.
const maxBacklogTime = 4 * TickInterval

// Loop polls the scheduled tasks in each tick.
type Loop struct {
	extraWorkers     sync.WaitGroup
	extraWorkerCount atomic.Int64

	mutex       sync.Mutex // A leaf lock.
	readiness   readiness
	phases      [phaseCount]phaseState
	runQueue    []*Task
	nextTickAt  media.Instant
	workerLimit workerLimit
	// tickedDuration is TickInterval times the number of ticks.
	tickedDuration time.Duration
	// pollStarts holds the tickedDuration at which each running poll started, oldest first.
	pollStarts []time.Duration
}

type phaseState struct {
	// marker is replaced by scheduled when it reaches the front of the run queue.
	marker    Task
	scheduled []*Task
	timers    []timer
}

// New returns a Loop with no task. Close releases it.
func New() (*Loop, error) {
	l := &Loop{}
	for phase := range phaseCount {
		l.phases[phase].marker.phase = phase
	}
	return l, l.readiness.open()
}

// Close releases the loop. Run, and RunReader of every attached Conn, must have returned.
func (l *Loop) Close() error { return unix.Close(l.readiness.descriptor) }

// Run polls tasks until ctx ends, and calls sleep between ticks. Each tick that finds earlier work overdue starts
// another worker, which ends when the run queue is empty, so the number of threads follows the load.
func (l *Loop) Run(ctx context.Context, sleep func(time.Duration)) error {
	l.nextTickAt = media.Now()
	l.workerLimit.sampledAt = l.nextTickAt
	for ctx.Err() == nil {
		nextTickAt := l.runWorker(ctx)
		sleep(nextTickAt.Sub(media.Now()))
	}
	l.extraWorkers.Wait()
	return nil
}

// CountTicks returns the number of ticks that have started.
func (l *Loop) CountTicks() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int64(l.tickedDuration / TickInterval)
}

// SleepOnThread is a sleep function for Run that does not enter the Go scheduler, which would wake several threads
// per tick. It occupies one of GOMAXPROCS. The runtime's preemption signal ends it early.
func SleepOnThread(duration time.Duration) {
	yieldLocally()
	timeout := unix.NsecToTimespec(max(duration, 0).Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

// yieldLocally is runtime.Gosched without its wake-up of another thread. It starts a new time slice, which spares the
// loop a preemption signal every 10 ms. The runtime keeps the function for this use: go.dev/issue/67401.
//
//go:linkname yieldLocally runtime.goyield
func yieldLocally()

// runWorker polls tasks until none is due.
func (l *Loop) runWorker(ctx context.Context) (nextTickAt media.Instant) {
	l.mutex.Lock()
	for ctx.Err() == nil {
		now := media.Now()
		if now >= l.nextTickAt {
			l.startTick(ctx, now)
		}
		task := l.popTask(now)
		if task == nil {
			break
		}
		l.pollTask(task)
	}
	defer l.mutex.Unlock()
	return l.nextTickAt
}

// pollTask requires the mutex, and releases it during the poll.
func (l *Loop) pollTask(task *Task) {
	start := l.tickedDuration
	l.pollStarts = append(l.pollStarts, start)
	l.mutex.Unlock()
	hasBacklog := task.poll()
	l.mutex.Lock()
	index := slices.Index(l.pollStarts, start)
	l.pollStarts = slices.Delete(l.pollStarts, index, index+1)
	task.finishPoll(hasBacklog)
}

func (l *Loop) startTick(ctx context.Context, now media.Instant) {
	overrunCount := now.Sub(l.nextTickAt) / TickInterval
	l.nextTickAt = l.nextTickAt.Add((overrunCount + 1) * TickInterval)
	if len(l.pollStarts) > 0 && l.tickedDuration-l.pollStarts[0] >= hungPollTimeout {
		return
	}
	l.tickedDuration += TickInterval
	if slices.ContainsFunc(l.runQueue, l.isOverdue) {
		overrunCount++
	}
	l.workerLimit.updateLimit(now, ReadProcessCPUTime)
	for overrunCount > 0 && l.startWorker(ctx) {
		overrunCount--
	}
	l.readiness.scheduleReaders()
	for phase := range phaseCount {
		if marker := &l.phases[phase].marker; l.tickedDuration%phase.Interval() == 0 && !marker.isScheduled {
			marker.isScheduled = true
			index := len(l.runQueue)
			if phase == PhaseControl {
				index = 0
			}
			l.runQueue = slices.Insert(l.runQueue, index, marker)
		}
	}
}

// isOverdue takes a task that an earlier tick has left in the run queue. A short backlog, such as a shard's batch, is no reason for a
// further worker, which would have to load that task's state from another core.
func (l *Loop) isOverdue(task *Task) bool {
	return task.backlogSince == 0 || l.tickedDuration-task.backlogSince > maxBacklogTime
}

func (l *Loop) startWorker(ctx context.Context) (hasStarted bool) {
	if l.extraWorkerCount.Load() >= l.workerLimit.extraCount {
		return false
	}
	l.extraWorkerCount.Add(1)
	l.extraWorkers.Go(func() {
		defer l.extraWorkerCount.Add(-1)
		l.runWorker(ctx)
	})
	return true
}

// prefetchTasks loads the next tasks while the current one runs: first a task, and a poll later the state that it names.
func (l *Loop) prefetchTasks() {
	if len(l.runQueue) > 1 {
		prefetch.Value(l.runQueue[1])
	}
	if len(l.runQueue) > 0 {
		prefetch.Pointee(l.runQueue[0].state)
	}
}

// popTask returns nil if the run queue is empty.
func (l *Loop) popTask(now media.Instant) *Task {
	for len(l.runQueue) > 0 {
		task := l.runQueue[0]
		task.isScheduled = false
		if task.poll != nil {
			l.runQueue, task.isRunning = slices.Delete(l.runQueue, 0, 1), true
			l.prefetchTasks()
			return task
		}
		state := &l.phases[task.phase]
		state.fireTimers(now)
		l.runQueue = slices.Replace(l.runQueue, 0, 1, state.scheduled...)
		clear(state.scheduled)
		state.scheduled = state.scheduled[:0]
	}
	return nil
}
