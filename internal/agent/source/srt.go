package source

import (
	"context"
	"fmt"
	"net/url"

	srt "github.com/datarhei/gosrt"
)

// newSRTReader returns the reader of MPEG-TS over SRT. With mode=listener, or with no host, it waits
// for the encoder to call.
func newSRTReader(location *url.URL) (readFunc, error) {
	config := srt.DefaultConfig()
	if err := config.UnmarshalQuery(location.RawQuery); err != nil {
		return nil, err
	}
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.Latency >= readTimeout {
		return nil, fmt.Errorf("latency %v is not below %v; give it in milliseconds, unlike in ffmpeg", config.Latency, readTimeout)
	}
	switch mode := location.Query().Get("mode"); {
	case mode == "listener", mode == "" && location.Hostname() == "":
		return func(ctx context.Context, s *stream) error { return acceptSRT(ctx, location.Host, config, s) }, nil
	case mode == "caller", mode == "":
		return func(ctx context.Context, s *stream) error {
			connection, err := srt.DialWithContext(ctx, "srt", location.Host, config)
			if err != nil {
				return err
			}
			return readConnection(ctx, connection, s)
		}, nil
	default:
		return nil, fmt.Errorf("mode %q is not supported; use caller or listener", mode)
	}
}

// acceptSRT reads from the first caller that has the configured passphrase and stream ID.
func acceptSRT(ctx context.Context, address string, config srt.Config, s *stream) error {
	listener, err := srt.Listen("srt", address, config)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, listener.Close)()
	for {
		request, err := listener.Accept2()
		if err != nil {
			return err
		}
		if !authenticateCaller(request, config) {
			s.logger.Warn("refused an SRT caller whose passphrase or stream ID differs", "caller", request.RemoteAddr())
			request.Reject(srt.REJ_BADSECRET)
			continue
		}
		connection, err := request.Accept()
		if err != nil {
			return err
		}
		return readConnection(ctx, connection, s)
	}
}

func authenticateCaller(request srt.ConnRequest, config srt.Config) bool {
	if config.StreamId != "" && request.StreamId() != config.StreamId {
		return false
	}
	if !request.IsEncrypted() {
		return config.Passphrase == ""
	}
	return request.SetPassphrase(config.Passphrase) == nil
}
