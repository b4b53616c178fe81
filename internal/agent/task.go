package agent

import "context"

// task is a goroutine that can be stopped by itself.
type task struct {
	cancel context.CancelFunc
	done   chan struct{}
}

func (l *eventLoop) startTask(ctx context.Context, run func(context.Context)) *task {
	ctx, cancel := context.WithCancel(ctx)
	started := &task{cancel, make(chan struct{})}
	l.goroutines.Go(func() {
		defer close(started.done)
		run(ctx)
	})
	return started
}

// stopTasks waits until the tasks have ended. It must not run on the event loop, which they may need for that.
func stopTasks(tasks []*task) {
	for _, t := range tasks {
		t.cancel()
	}
	for _, t := range tasks {
		<-t.done
	}
}
