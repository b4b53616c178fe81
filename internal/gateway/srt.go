package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/wire"
)

// maxPendingSRTCallers limits the callers with an unknown stream ID that wait for the cluster's answer.
const maxPendingSRTCallers = 1024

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
	server := srtServer{g, source.NewSRTInputs(), make(chan struct{}, maxPendingSRTCallers)}
	config := srt.DefaultConfig()
	config.Logger, config.ListenerControl = server.inputs, source.ForbidSharedPort
	listener, err := srt.Listen("srt", g.settings.SRTListen, config)
	if err != nil {
		return fmt.Errorf("srt_listen: %w", err)
	}
	context.AfterFunc(servers.ctx, listener.Close)
	servers.Go(func() error {
		var callers sync.WaitGroup
		defer callers.Wait()
		for {
			request, err := listener.Accept2()
			if err != nil && servers.ctx.Err() != nil {
				return nil
			} else if err != nil {
				servers.cancel()
				return fmt.Errorf("accept on srt_listen: %w", err)
			}
			callers.Go(func() { server.serveCaller(servers.ctx, request) })
		}
	})
	return nil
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
