package node

import (
	"context"
	"fmt"
	"net"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/wire"
)

func (n *node) listenTCP(setting, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	n.addCleanup(func() { listener.Close() })
	return listener, nil
}

func (n *node) getClusterKey() wire.PrivateKey { return n.cluster.Secrets().NoiseKey }

func (n *node) buildEventLoop() (err error) {
	if n.loop, err = eventloop.New(); err != nil {
		return err
	}
	n.addCloser(n.loop.Close)
	n.addComponent("event loop", func(ctx context.Context) error { return n.loop.Run(ctx, eventloop.SleepOnThread) })
	return nil
}
