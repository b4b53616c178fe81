package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxPendingSRTCallers limits the callers with an unknown stream ID that wait for the cluster's answer.
	maxPendingSRTCallers = 1024
	// srtListenerCount divides the callers, because a listener of gosrt reads on one goroutine and sends under one lock.
	// See journal/gateway.md.
	srtListenerCount = 16
)

var errSRTBacklog = errors.New("too many callers with an unknown stream ID are waiting")

type srtServer struct {
	*gateway
	inputs  *source.SRTInputs
	pending chan struct{}
}

func (g *gateway) startSRT(servers *serverGroup) error {
	if g.settings.SRTListen == "" {
		return nil
	}
	// The listeners share the port, which they must not do with those of another gateway.
	exclusive, err := net.ListenPacket("udp", g.settings.SRTListen)
	if err != nil {
		return fmt.Errorf("srt_listen: %w", err)
	}
	exclusive.Close()
	pending := make(chan struct{}, maxPendingSRTCallers)
	for range srtListenerCount {
		server, config := srtServer{g, source.NewSRTInputs(), pending}, srt.DefaultConfig()
		config.Logger, config.ListenerControl = server.inputs, sharePortWithinUser
		listener, err := srt.Listen("srt", g.settings.SRTListen, config)
		if err != nil {
			return fmt.Errorf("srt_listen: %w", err)
		}
		context.AfterFunc(servers.ctx, listener.Close)
		servers.Go(func() error { return server.acceptCallers(servers, listener) })
	}
	return nil
}

// sharePortWithinUser has the kernel give each caller's packets to one of the port's listeners.
func sharePortWithinUser(network, address string, socket syscall.RawConn) (err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return errors.Join(controlError, err, source.ForbidSharedPort(network, address, socket))
}

func (s srtServer) acceptCallers(servers *serverGroup, listener srt.Listener) error {
	for {
		request, err := listener.Accept2()
		if err != nil && servers.ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("accept on srt_listen: %w", err)
		}
		servers.Go(func() error {
			s.serveCaller(servers.ctx, request)
			return nil
		})
	}
}

func (s srtServer) serveCaller(ctx context.Context, request srt.ConnRequest) {
	accepted, reason, err := s.authenticateCaller(ctx, request)
	if err != nil {
		request.Reject(reason)
		s.refusePush("srt", request.RemoteAddr(), err)
		return
	}
	connection, err := request.Accept()
	if err != nil {
		s.refusePush("srt", request.RemoteAddr(), err)
		return
	}
	defer connection.Close()
	accepted.SetDelayKnown(true) // SRT delivers each packet a fixed time after it was sent, or drops it.
	s.runPush(ctx, accepted, "srt", request.RemoteAddr(), s.inputs.NewInput(connection))
}

// authenticateCaller needs the passphrase too, because the stream ID travels in the clear.
func (s srtServer) authenticateCaller(ctx context.Context, request srt.ConnRequest) (*session, packet.RejectionReason, error) {
	digest := wire.ComputeStreamIDDigest(request.StreamId())
	if _, isKnown := s.assignment.Load().bySecret[digest]; !isKnown {
		select {
		case s.pending <- struct{}{}:
			defer func() { <-s.pending }()
		default:
			return nil, packet.REJ_BACKLOG, errSRTBacklog
		}
	}
	accepted, err := s.acceptDigest(ctx, digest)
	switch {
	case errors.Is(err, push.ErrRefused):
		return nil, packet.REJX_UNAUTHORIZED, err
	case err != nil:
		return nil, packet.REJ_RESOURCE, err
	case !request.IsEncrypted() || accepted.camera.SRTPassphrase == "":
		return nil, packet.REJ_UNSECURE, errors.New("the caller has no passphrase")
	case request.SetPassphrase(accepted.camera.SRTPassphrase) != nil:
		return nil, packet.REJ_BADSECRET, errors.New("the passphrase is wrong")
	}
	return accepted, 0, nil
}
