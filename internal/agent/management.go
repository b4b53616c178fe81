package agent

import (
	"context"
	"fmt"
	"io"
	"time"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

const (
	// callTimeout ends a method whose caller has given up.
	callTimeout = 20 * time.Second
	// downloadPollInterval is the period in which a download's data leaves the event loop.
	downloadPollInterval = 100 * time.Millisecond
)

// topicHandler is core.Manager.HandleDesiredState for one topic. It runs on the event loop.
type topicHandler func(c *camera, now media.Instant, revision uint64, document []byte)

// methodHandler answers a call. It runs on a goroutine of its own.
type methodHandler func(ctx context.Context, c *camera, argument []byte) ([]byte, error)

// management has the handlers of the management channel. They are registered before the event loop runs.
type management struct {
	topics  [wire.TopicCount]topicHandler
	methods map[string]methodHandler
	// ctx ends with the event loop.
	ctx context.Context
	// onStart, which may be nil, runs when the event loop starts.
	onStart func()
}

func (m *management) start(ctx context.Context) {
	if m.ctx = ctx; m.onStart != nil {
		m.onStart()
	}
}

// HandleTopic registers the handler of topic.
func (m *management) HandleTopic(topic wire.Topic, handle topicHandler) { m.topics[topic] = handle }

// HandleMethod registers the handler of the method name.
func (m *management) HandleMethod(name string, handle methodHandler) {
	if m.methods == nil {
		m.methods = map[string]methodHandler{}
	}
	m.methods[name] = handle
}

// cameraManager is the core.Manager of a camera.
type cameraManager struct{ *camera }

// getManager returns nil for a gateway's camera, whose settings, key and software are the gateway's.
func (c *camera) getManager() core.Manager {
	if c.loop.onRefusal != nil {
		return nil
	}
	return cameraManager{c}
}

func (c cameraManager) HandleDesiredState(now media.Instant, topic wire.Topic, revision uint64, document []byte) {
	if handle := c.loop.management.topics[topic]; handle != nil {
		handle(c.camera, now, revision, document)
	}
}

func (c cameraManager) HandleCall(now media.Instant, id wire.ReadID, method string, argument []byte) {
	l := c.loop
	handle := l.management.methods[method]
	if handle == nil || l.management.ctx.Err() != nil {
		c.core.AnswerCall(now, id, nil, fmt.Errorf("this run of agent %s does not serve the method %q", l.config.Version, method))
		return
	}
	l.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(l.management.ctx, callTimeout)
		defer cancel()
		answer, err := handle(ctx, c.camera, argument)
		l.postEvent(l.management.ctx, func(now media.Instant) {
			if !c.isRemoved {
				c.core.AnswerCall(now, id, answer, err)
			}
		})
	})
}

// callWithCore is callInLoop for a function that uses c.core. It fails once a reload has removed the camera.
func (c *camera) callWithCore(ctx context.Context, function func(media.Instant) error) error {
	return c.loop.callInLoop(ctx, func(now media.Instant) error {
		if c.isRemoved {
			return fmt.Errorf("camera %d was removed from the configuration", c.key.Camera)
		}
		return function(now)
	})
}

// download writes the cluster's file name to output, from offset to its end. It waits through outages and takeovers, and with
// isUnmeteredOnly for an unmetered modem. Only one of the event loop's goroutines, such as a task, may call it.
func (c *camera) download(ctx context.Context, name string, offset int64, isUnmeteredOnly bool, output io.Writer) error {
	// The loop runs these functions in order, also if ctx ends meanwhile.
	var running *core.Download
	defer c.loop.runInLoop(func(media.Instant) {
		if !c.isRemoved {
			c.core.StopDownload(running)
		}
	})
	var data []byte
	for isComplete := false; !isComplete; {
		err := c.callWithCore(ctx, func(now media.Instant) (err error) {
			if running == nil {
				running = c.core.StartDownload(now, name, offset, isUnmeteredOnly)
			}
			data, isComplete, err = running.TakeData(now, data[:0])
			return err
		})
		if err == nil && len(data) > 0 {
			_, err = output.Write(data)
		}
		if err == nil && !isComplete {
			err = wait.Sleep(ctx, downloadPollInterval)
		}
		if err != nil {
			return fmt.Errorf("download %q: %w", name, err)
		}
	}
	return nil
}
