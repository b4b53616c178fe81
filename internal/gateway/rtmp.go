package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"path"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/agent/source/rtmp"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/preauth"
	"example.com/fieldcam/internal/wire"
)

// startRTMP serves protocol, which is "rtmp" or "rtmps", unless address is empty.
func (g *gateway) startRTMP(servers *serverGroup, protocol, address string, tlsConfig *tls.Config) error {
	if address == "" {
		return nil
	}
	listener, err := servers.listenTCP(protocol+"_listen", address, tlsConfig)
	if err != nil {
		return err
	}
	servers.Go(func() error {
		for {
			connection, err := listener.Accept()
			if servers.ctx.Err() != nil {
				return nil
			} else if err != nil {
				return fmt.Errorf("accept on %s_listen: %w", protocol, err)
			}
			servers.Go(func() error {
				g.serveRTMP(servers.ctx, protocol, connection)
				return nil
			})
		}
	})
	return nil
}

func (g *gateway) serveRTMP(ctx context.Context, protocol string, connection net.Conn) {
	defer connection.Close()
	publisher := rtmp.NewSession(connection)
	accepted, err := g.authenticateRTMP(ctx, connection, publisher)
	if err != nil {
		g.refusePush(protocol, connection.RemoteAddr(), err)
		return
	}
	preauth.FindConn(connection).LiftLimits()
	g.runPush(ctx, accepted, protocol, connection.RemoteAddr(), source.NewRTMPInput(connection, publisher))
}

// authenticateRTMP takes the last element of the path as the secret, because encoders divide a URL into application and stream key differently.
func (g *gateway) authenticateRTMP(ctx context.Context, connection net.Conn, publisher *rtmp.Session) (push.Session, error) {
	ctx, cancel := context.WithTimeout(ctx, authenticationTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { preauth.FindConn(connection).Close() })()
	publishPath, err := publisher.ReadPublishPath()
	if err != nil {
		return nil, err
	}
	accepted, err := g.acceptPush(ctx, wire.PushSecret(path.Base(publishPath)))
	if err != nil {
		_ = publisher.Reject() // The connection is closed in any case.
	}
	return accepted, err
}
