package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"

	"example.com/fieldcam/internal/agent"
	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

// capture is one source of a camera: a connection that pushes, or the pull of one URL.
type capture struct {
	settings     source.Config
	secretDigest wire.PublicKey
	ctx          context.Context
	cancel       context.CancelCauseFunc
	// done is closed once err is set.
	done chan struct{}
	err  error

	// camera is set while the source runs.
	camera atomic.Pointer[agent.HostedCamera]
	// hasVideo and hasFailed are the source's latest report. Both are false before the first.
	hasVideo, hasFailed, isDelayKnown atomic.Bool
	isConnected                       atomic.Bool
	// changes tells the worker that one of those has changed.
	changes chan struct{}

	// wasGranted belongs to the worker. It says that the cluster has made this gateway the holder for this source.
	wasGranted bool
}

func newCapture(secretDigest wire.PublicKey) *capture {
	c := &capture{secretDigest: secretDigest, done: make(chan struct{}), changes: make(chan struct{}, 1)}
	c.settings.OnError = func(err error) {
		c.hasVideo.Store(err == nil)
		c.hasFailed.Store(err != nil)
		c.notifyWorker()
	}
	return c
}

func (g *gateway) newPullCapture(camera assignedCamera) *capture {
	c := newCapture(camera.secretDigest)
	c.settings.Location, c.settings.CheckAddress = camera.URL, g.checkPullAddress
	c.ctx, c.cancel = context.WithCancelCause(g.workerContext)
	return c
}

func (g *gateway) checkPullAddress(address netip.Addr) error {
	if slices.ContainsFunc(g.pullNetworks, func(network netip.Prefix) bool { return network.Contains(address) }) {
		return nil
	}
	return fmt.Errorf("the address %v is outside the pull_networks of gateway %q", address, g.identity.token.Name)
}

func (c *capture) isPull() bool { return c.settings.Input == nil }

func (c *capture) notifyWorker() { wait.Notify(c.changes) }

// runSource returns when the source has ended. A pull ends only with c.ctx, so that the cluster shows why its URL is unusable.
func (c *capture) runSource(camera *agent.HostedCamera) {
	defer close(c.done)
	c.camera.Store(camera)
	defer c.camera.Store(nil)
	c.err = camera.Capture(c.ctx, c.settings)
	if c.isPull() && c.ctx.Err() == nil {
		camera.SetSourceError(c.err)
		c.settings.OnError(c.err)
		<-c.ctx.Done()
	}
	if c.ctx.Err() != nil {
		c.err = context.Cause(c.ctx)
	}
	if c.ctx.Err() != nil || errors.Is(c.err, io.EOF) {
		camera.SetSourceError(nil)
	}
}

// fail ends a capture whose source has not started.
func (c *capture) fail(err error) {
	c.err = err
	c.cancel(err)
	close(c.done)
}
