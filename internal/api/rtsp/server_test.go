package rtsp

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/media"
)

const authenticationTimeout = 2 * time.Second

// startServer returns the URL of a camera on a server that authenticates every request and authorizes none.
// Each authorization lasts until ctx ends.
func startServer(ctx context.Context, t *testing.T) *base.URL {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{Listener: listener, AuthenticationTimeout: authenticationTimeout, Logger: slog.New(slog.DiscardHandler)}
	config.Authenticate = func(context.Context, string, net.Addr) (live.Access, error) {
		return live.Access{Authorize: func(media.CameraID) error {
			<-ctx.Done()
			return errors.New("no such camera")
		}}, nil
	}
	var group errgroup.Group
	group.Go(func() error { return Serve(t.Context(), config) })
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	return &base.URL{Scheme: "rtsp", Host: listener.Addr().String(), Path: "/cameras/1"}
}

// connectReader retries, because gortsplib refuses a tunnel whose POST request overtakes the registration of its GET request.
func connectReader(t *testing.T, url *base.URL, tunnel gortsplib.Tunnel) (reader *gortsplib.Client) {
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		reader = &gortsplib.Client{Scheme: url.Scheme, Host: url.Host, Tunnel: tunnel, ReadTimeout: time.Minute}
		require.NoError(attempt, reader.Start())
		t.Cleanup(reader.Close)
		_, err := reader.Options(url)
		require.NoError(attempt, err)
	}, time.Minute, time.Millisecond)
	return reader
}

func TestOnlyAuthenticatedConnectionsOutlastTheTimeoutUntilRefused(t *testing.T) {
	for name, tunnel := range map[string]gortsplib.Tunnel{"TCP": gortsplib.TunnelNone, "HTTP tunnel": gortsplib.TunnelHTTP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, endAuthorization := context.WithCancel(t.Context())
			defer endAuthorization()
			url := startServer(ctx, t)
			authenticated := connectReader(t, url, tunnel)
			var request errgroup.Group
			request.Go(func() error {
				_, _, err := authenticated.Describe(url)
				return err
			})
			start := time.Now()
			anonymous := connectReader(t, url, tunnel)
			require.Eventually(t, func() bool {
				// An invalid path is refused before authentication.
				_, _, err := anonymous.Describe(&base.URL{Scheme: url.Scheme, Host: url.Host, Path: "/invalid"})
				return !errors.As(err, new(liberrors.ErrClientBadStatusCode))
			}, 20*time.Second, 100*time.Millisecond)
			require.GreaterOrEqual(t, time.Since(start), authenticationTimeout, "an anonymous connection was closed before the timeout")
			endAuthorization()
			require.ErrorContains(t, request.Wait(), "404")
			_, err := authenticated.Options(url)
			require.Error(t, err, "a connection that was refused a feed is still open")
		})
	}
}

func TestWebSocketUpgradeIsRefused(t *testing.T) {
	url := startServer(t.Context(), t)
	for _, earlyData := range []string{"\r\n", ""} {
		conn, err := net.Dial("tcp", url.Host)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"+
			"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: rtsp.onvif.org\r\n\r\n"+earlyData)
		require.NoError(t, err)
		response, _ := io.ReadAll(conn)
		require.Contains(t, string(response), "400 Bad Request")
	}
	connectReader(t, url, gortsplib.TunnelNone)
}
