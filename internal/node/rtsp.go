package node

import (
	"context"
	"crypto/tls"

	"example.com/fieldcam/internal/api/rtsp"
)

func (n *node) buildRTSP() error {
	for _, port := range []struct {
		setting, address string
		tls              *tls.Config
	}{
		{"rtsp.listen", n.settings.RTSP.Listen, nil},
		{"rtsp.tls_listen", n.settings.RTSP.TLSListen, n.api.TLSConfig()},
	} {
		if port.address == "" {
			continue
		}
		listener, err := n.listenForViewers(port.setting, port.address)
		if err != nil {
			return err
		}
		n.addComponent(port.setting, func(ctx context.Context) error {
			return rtsp.Serve(ctx, rtsp.Config{
				Listener:     listener,
				MaxFeedCount: n.budget.viewers / 2 / rtsp.ConnectionBytes,
				TLS:          port.tls,
				Hub:          n.hub,
				Authenticate: n.api.AuthenticateViewer,
				Logger:       n.logger,
			})
		})
	}
	return nil
}
