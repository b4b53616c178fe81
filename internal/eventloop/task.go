package eventloop

import (
	"cmp"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// Task is work that a Loop polls, on one goroutine at a time.
type Task struct {
	loop  *Loop
	phase Phase
	// poll is nil in the task that marks the start of a phase in the run queue.
	poll func() (hasBacklog bool)
	// state is nil, or a pointer to what poll reads first.
	state any

	// The loop's mutex guards these fields.
	isScheduled, isRunning bool
	// backlogSince is the loop's tickedDuration at the first of the consecutive polls that have reported a backlog, or zero.
	backlogSince time.Duration
	// dueAt is the argument of the last ScheduleAt, until that has taken effect. It is zero otherwise.
	dueAt media.Instant
}

// timer repeats dueAt, so that the loop does not load the tasks that are not due.
type timer struct {
	dueAt media.Instant
	task  *Task
}

// NewTask returns a task that is not scheduled. poll must not block, and should return within about a millisecond.
// If it reports a backlog, it is called again after the other due tasks.
func (l *Loop) NewTask(phase Phase, poll func() (hasBacklog bool)) *Task {
	return &Task{loop: l, phase: phase, poll: poll}
}

// WithState has the loop prefetch *state ahead of each poll. It returns t, which must not have been scheduled.
func (t *Task) WithState(state any) *Task {
	t.state = state
	return t
}

// Schedule makes the loop start a poll of t after this call, at the latest when t's phase next begins.
func (t *Task) Schedule() {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	t.scheduleLocked()
}

// ScheduleAt calls Schedule when t's phase first begins at or after dueAt, which is not zero. It replaces the last such call.
func (t *Task) ScheduleAt(dueAt media.Instant) {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	if phase := &t.loop.phases[t.phase]; dueAt != t.dueAt {
		t.dueAt, phase.timers = dueAt, append(phase.timers, timer{dueAt, t})
	}
}

// fireTimers requires the loop's mutex.
func (s *phaseState) fireTimers(now media.Instant) {
	s.timers = slices.DeleteFunc(s.timers, func(entry timer) bool {
		if entry.dueAt <= now && entry.dueAt == entry.task.dueAt {
			entry.task.dueAt = 0
			entry.task.scheduleLocked()
		}
		return entry.dueAt <= now
	})
}

func (t *Task) scheduleLocked() {
	if !t.isScheduled && !t.isRunning {
		phase := &t.loop.phases[t.phase]
		phase.scheduled = append(phase.scheduled, t)
	}
	t.isScheduled = true
}

// finishPoll requires the loop's mutex.
func (t *Task) finishPoll(hasBacklog bool) {
	wasScheduled := t.isScheduled
	t.isRunning, t.isScheduled = false, hasBacklog
	if hasBacklog {
		t.loop.runQueue, t.backlogSince = append(t.loop.runQueue, t), cmp.Or(t.backlogSince, t.loop.tickedDuration)
	} else if t.backlogSince = 0; wasScheduled {
		t.scheduleLocked()
	}
}
