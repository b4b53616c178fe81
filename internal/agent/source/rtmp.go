package source

import (
	"context"
	"net"
	"net/url"
	"strings"

	"example.com/fieldcam/internal/agent/source/rtmp"
)

const defaultRTMPPort = "1935"

// newRTMPReader returns a reader that waits for an encoder to publish to the path of location, or to any path if
// location has none.
func newRTMPReader(location *url.URL, modems []string) (reader, error) {
	options, err := parseOptions(location.RawQuery, interfaceOption)
	if err != nil {
		return reader{}, err
	}
	if location.Port() == "" {
		location.Host = net.JoinHostPort(location.Hostname(), defaultRTMPPort)
	}
	path := strings.Trim(location.Path, "/")
	policy, err := newListenPolicy(location, options, modems)
	return reader{
		read:     func(ctx context.Context, s *stream) error { return acceptRTMP(ctx, policy, path, s) },
		endpoint: endpoint{network: "tcp", policy: policy, identity: path},
	}, err
}

// acceptRTMP reads from one publisher of path at a time.
func acceptRTMP(ctx context.Context, policy listenPolicy, path string, s *stream) error {
	route := &rtmpRoute{path: path, publishers: make(chan rtmpConnection), refusals: make(chan error, 1)}
	listener, err := addRTMPRoute(policy, route)
	if err != nil {
		return err
	}
	defer listener.removeRoute(route)
	s.setError(policy.explainSilence(errNoCaller))
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-route.refusals:
			s.reportFailure(err)
		case connection := <-route.publishers:
			s.endInput(ctx, s.readWithWatchdog(ctx, func() { connection.Close() }, func() error { return readRTMP(connection.session, s) }))
			select {
			case err := <-route.refusals: // As the status, it would hide why the publisher ended.
				s.config.Logger.Warn("another client connected meanwhile", "error", err)
			default:
			}
		}
	}
}

func readRTMP(session *rtmp.Session, s *stream) error {
	if err := session.Accept(); err != nil {
		return err
	}
	demuxer := newFLVDemuxer(s)
	defer demuxer.pictures.endInput()
	for {
		received, err := session.ReadMedia()
		if err != nil {
			return err
		}
		if received.Type == rtmp.TypeAudio {
			s.reportAudioError(demuxer.addAudioTag(received.Body, received.Timestamp))
		} else if err := demuxer.addVideoTag(received.Body, received.Timestamp); err != nil {
			return err
		}
	}
}
