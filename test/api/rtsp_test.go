package api_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/demo"
	"example.com/fieldcam/internal/sim/localcluster"
)

// newRTSPReader returns an ffmpeg that fails on a decoding error, and prints a line for each decoded frame.
func newRTSPReader(ctx context.Context, url string, outputFlags ...string) *exec.Cmd {
	arguments := append([]string{"-nostdin", "-v", "error", "-xerror", "-analyzeduration", "200000", "-i", url}, outputFlags...)
	return exec.CommandContext(ctx, "ffmpeg", append(arguments, "-flush_packets", "1", "-f", "framecrc", "-")...)
}

func TestRTSPServesFeedsUnderTheAccessOfTheAPI(t *testing.T) {
	t.Parallel()
	var host string
	f := newFixture(t, localcluster.Options{NodeCount: 2, Configure: func(_ int, node *config.Node) {
		host, _, _ = net.SplitHostPort(node.Ingest.Listen)
		node.RTSP = config.RTSP{Listen: host + ":8554", TLSListen: host + ":8322"}
	}})
	cameras, _, err := demo.AddCameras(t.Context(), f.Cluster)
	require.NoError(t, err)
	var group errgroup.Group
	group.Go(func() error { return cameras.Run(t.Context(), media.Now()) })
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	createToken := func(name, group string) string {
		identity := client.Identity{Name: name, Role: client.RoleViewer, Groups: []string{group}}
		created, err := f.newClient(t, 1, f.Administrator.APIToken).CreateToken(ctx, client.NewToken{Identity: identity})
		require.NoError(t, err)
		return created.Secret
	}
	token, outsiderToken := createToken("wall", "patrol"), createToken("outsider", "drones")

	for url, dimensions := range map[string]string{
		fmt.Sprintf("rtsps://any:%s@%s:8322/cameras/1", token, host):      "640x360",
		fmt.Sprintf("rtsp://%s:8554/cameras/1/low?token=%s", host, token): "320x180",
	} {
		var output []byte
		waitUntil(t, "the camera has started", func() bool {
			output, err = newRTSPReader(ctx, url, "-t", "2.5").CombinedOutput()
			return !strings.Contains(string(output), "503 Service Unavailable")
		})
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "#dimensions 0: "+dimensions)
		require.Contains(t, string(output), "\n1,", "no audio frame was decoded")
	}
	t.Run("session", func(t *testing.T) { checkRTSPSession(t, host+":8554", token) })
	t.Run("endless header", func(t *testing.T) { checkEndlessHeaderIsRefused(t, host+":8554") })
	t.Run("silent connections lock nobody out", func(t *testing.T) {
		for range 500 {
			dialTCP(t, host+":8554")
		}
		checkRTSPSession(t, host+":8554", token)
	})
	for refusedToken, status := range map[string]string{"wrong": "401", outsiderToken: "404"} {
		output, _ := newRTSPReader(ctx, fmt.Sprintf("rtsp://any:%s@%s:8554/cameras/1", refusedToken, host), "-t", "1").CombinedOutput()
		require.Contains(t, string(output), "DESCRIBE failed: "+status)
	}
	t.Run("a session is refused on a second connection", func(t *testing.T) {
		_, response := setUpTrack(t, host+":8554", token, 0, "")
		session, _, _ := strings.Cut(response.Header["Session"][0], ";")
		_, response = setUpTrack(t, host+":8554", token, 1, "Session: "+session+"\r\n")
		require.Equal(t, base.StatusSessionNotFound, response.StatusCode)
	})
	t.Run("a revocation closes a connection that does not play", func(t *testing.T) {
		socket, response := setUpTrack(t, host+":8554", createToken("idle", "patrol"), 0, "")
		require.Equal(t, base.StatusOK, response.StatusCode)
		require.NoError(t, f.admin.RevokeToken(ctx, "idle"))
		_, err := io.ReadAll(socket)
		require.NoError(t, err)
	})

	reader := newRTSPReader(ctx, fmt.Sprintf("rtsp://any:%s@%s:8554/cameras/2", token, host))
	frames, err := reader.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, reader.Start())
	require.True(t, bufio.NewScanner(frames).Scan())
	require.NoError(t, f.admin.RevokeToken(ctx, "wall"))
	_, _ = io.Copy(io.Discard, frames)
	_ = reader.Wait() // Its exit code depends on where the stream was cut.
	require.NoError(t, ctx.Err(), "the feed outlasted its token")
	waitUntil(t, "the audit log has the reader", func() bool {
		page, err := f.admin.SearchAudit(ctx, client.AuditFilter{Actor: "token:wall", Camera: 2, Text: "RTSP"}, "", 0)
		return err == nil && len(page.Events) > 0
	})
}
