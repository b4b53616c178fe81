package eventloop

// Task is work that a Loop polls, on one goroutine at a time.
type Task struct {
	loop  *Loop
	phase Phase
	// poll is nil in the task that marks the start of a phase in the run queue.
	poll func() (hasBacklog bool)

	// The loop's mutex guards these fields.
	isScheduled, isRunning bool
}

// NewTask returns a task that is not scheduled. poll must not block, and should return within about a millisecond.
// If it reports a backlog, it is called again after the other due tasks.
func (l *Loop) NewTask(phase Phase, poll func() (hasBacklog bool)) *Task {
	return &Task{loop: l, phase: phase, poll: poll}
}

// Schedule makes the loop start a poll of t after this call, at the latest when t's phase next begins.
func (t *Task) Schedule() {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	t.scheduleLocked()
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
		t.loop.runQueue = append(t.loop.runQueue, t)
	} else if wasScheduled {
		t.scheduleLocked()
	}
}
