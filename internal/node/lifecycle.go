package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

type component struct {
	name   string
	run    func(context.Context) error
	cancel context.CancelFunc
	done   chan struct{}
}

// lifecycle stops components, and then releases resources, in the reverse of the order of adding.
type lifecycle struct {
	components []*component
	closers    []func() error
}

func (l *lifecycle) addComponent(name string, run func(context.Context) error) {
	l.components = append(l.components, &component{name: name, run: run, done: make(chan struct{})})
}

func (l *lifecycle) addCloser(closer func() error) { l.closers = append(l.closers, closer) }

func (l *lifecycle) addCleanup(cleanup func()) {
	l.addCloser(func() error {
		cleanup()
		return nil
	})
}

// startAll returns a channel that receives the error of each component that fails.
func (l *lifecycle) startAll() <-chan error {
	failed := make(chan error, len(l.components))
	for _, c := range l.components {
		var ctx context.Context
		ctx, c.cancel = context.WithCancel(context.Background())
		go func() {
			defer close(c.done)
			if err := c.run(ctx); err != nil {
				failed <- fmt.Errorf("run %s: %w", c.name, err)
			}
		}()
	}
	return failed
}

func (l *lifecycle) stopAll() {
	for _, c := range slices.Backward(l.components) {
		c.cancel()
		<-c.done
	}
}

func (l *lifecycle) closeAll() (err error) {
	for _, closer := range slices.Backward(l.closers) {
		err = errors.Join(err, closer())
	}
	return err
}
