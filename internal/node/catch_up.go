package node

import (
	"context"
	"errors"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/api"
	"example.com/fieldcam/web"
)

// waitUntilCaughtUp returns once the control state is current, or ctx has ended. No component exists before that, so
// none can authorize a camera or a user from an old disk. Meanwhile the API port says what the node is waiting for.
func (n *node) waitUntilCaughtUp(ctx context.Context) error {
	if n.cluster.HasCaughtUp() {
		return nil
	}
	listener, err := n.listenTCP("api.listen", n.settings.API.Listen)
	if err != nil {
		return err
	}
	// The wait may exceed systemd's start timeout, and the other voters need this process's answers.
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		return err
	}
	serving, stop := context.WithCancel(ctx)
	defer stop()
	var server errgroup.Group
	server.Go(func() error {
		defer stop()
		return api.ServeUnavailable(serving, api.Config{
			Settings: n.settings, Listener: listener, DefaultCertificate: n.cluster.GetHTTPSCertificate,
			Nodes: n.cluster.Nodes(), DescribeRecovery: n.cluster.DescribeRecovery, Console: web.Files, Logger: n.logger,
		})
	})
	if err = n.cluster.WaitUntilCaughtUp(serving); errors.Is(err, context.Canceled) {
		err = nil
	}
	stop()
	return errors.Join(err, server.Wait())
}
