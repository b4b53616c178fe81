package source

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/sys/unix"
)

// ForbidSharedPort is an srt.Config.ListenerControl. gosrt sets SO_REUSEADDR, with which a second listener could bind the port and
// record the first one's encoder.
func ForbidSharedPort(_, _ string, socket syscall.RawConn) error {
	return controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0)
	})
}

// acceptSRT reads from one caller at a time that has the configured passphrase and stream ID.
func acceptSRT(ctx context.Context, policy listenPolicy, config srt.Config, s *stream) error {
	guard := socketGuard{policy: policy}
	defer guard.close()
	config.ListenerControl = func(network, address string, socket syscall.RawConn) error {
		return errors.Join(guard.guardSocket(network, address, socket), ForbidSharedPort(network, address, socket))
	}
	hook := newSRTCloseHook()
	config.Logger = hook
	listener, err := srt.Listen("srt", policy.formatAddress(), config)
	if err != nil {
		return err
	}
	callers := srtCallers{config: config, hook: hook, waiting: make(chan srt.ConnRequest, 1), refusals: make(chan error, 1)}
	ctx, cancel := context.WithCancelCause(ctx)
	var goroutine sync.WaitGroup
	goroutine.Go(func() { cancel(callers.answerHandshakes(listener)) })
	defer goroutine.Wait()
	defer listener.Close()
	s.setError(policy.explainSilence(errNoCaller))
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case err := <-callers.refusals:
			s.reportFailure(err)
		case request := <-callers.waiting:
			connection, err := request.Accept()
			if err == nil {
				current := hook.watchConnection(ctx, connection, s.config.Now)
				callers.replaceSilentConnection()
				err = current.readStream(ctx, s)
			}
			s.endInput(ctx, err)
		}
	}
}

// srtCallers handles a listener's handshakes, also while a connection is read: gosrt answers none outside Accept2, not
// even one that is repeated because its response was lost.
type srtCallers struct {
	config srt.Config
	hook   *srtCloseHook
	// waiting has the latest authenticated caller. Those before it have probably given up.
	waiting  chan srt.ConnRequest
	refusals chan error
}

func (c srtCallers) answerHandshakes(listener srt.Listener) error {
	for {
		request, err := listener.Accept2()
		if err != nil {
			return err
		}
		if reason := authenticateCaller(request, c.config); reason != 0 {
			request.Reject(reason)
			select {
			case c.refusals <- fmt.Errorf("refused the SRT caller %v: %s", request.RemoteAddr(), srtRejections[reason]):
			default:
			}
			continue
		}
		select {
		case previous := <-c.waiting:
			previous.Reject(packet.REJ_BACKLOG)
		default:
		}
		c.waiting <- request
		c.replaceSilentConnection()
	}
}

// replaceSilentConnection closes the current connection if it has carried no data and another caller waits.
func (c srtCallers) replaceSilentConnection() {
	if current := c.hook.current.Load(); current != nil && len(c.waiting) > 0 && current.countReceivedPackets() == 0 {
		current.closeConnection()
	}
}

// authenticateCaller returns why request is refused, or zero.
func authenticateCaller(request srt.ConnRequest, config srt.Config) packet.RejectionReason {
	switch {
	case config.StreamId != "" && request.StreamId() != config.StreamId:
		return packet.REJX_NOTFOUND
	case request.IsEncrypted() != (config.Passphrase != ""):
		return packet.REJ_UNSECURE
	case request.IsEncrypted() && request.SetPassphrase(config.Passphrase) != nil:
		return packet.REJ_BADSECRET
	default:
		return 0
	}
}
