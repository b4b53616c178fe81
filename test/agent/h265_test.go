package agent_test

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/test/agent/videoforms"
)

func TestH265ReachesOnlyTheReadersThatCanDecodeIt(t *testing.T) {
	t.Parallel()
	var rtspAddress string
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 2, PlainHTTP: true, Configure: func(_ int, node *config.Node) {
		host, _, _ := net.SplitHostPort(node.Ingest.Listen)
		rtspAddress = host + ":8554"
		node.RTSP = config.RTSP{Listen: rtspAddress}
	}})
	api, h265Clip, h264Clip := newClient(t, cluster), generateClip(t, "h265-cra-rasl"), generateClip(t, "main")
	h265Hashes, h264Hashes := decodePictures(t, h265Clip).Hashes, decodePictures(t, h264Clip).Hashes
	runConcurrently(t, map[string]func(*testing.T){
		"RTSP": func(t *testing.T) {
			c := addCamera(t, api)
			c.startAgent("--source", h265Clip, "--loop")
			c.waitForBackfill(20)
			url := fmt.Sprintf("rtsp://any:%s@%s/cameras/%d", cluster.ClientConfig().Token, rtspAddress, c.id)
			output, err := videoforms.RunFFmpeg(t.Context(), "-rtsp_transport", "tcp", "-i", url, "-frames", "70", "-fps_mode", "passthrough", "-f", "framemd5", "-")
			require.NoError(t, err)
			hashes := regexp.MustCompile(`(?m)^0,.* ([0-9a-f]{32})$`).FindAllStringSubmatch(string(output), -1)
			require.Len(t, hashes, 70)
			for _, match := range hashes {
				require.Contains(t, h265Hashes, match[1])
			}
		},
		"client that names no codec": func(t *testing.T) {
			c, oldAPI := addCamera(t, api), cluster.Client()
			c.startAgent("--source", h265Clip, "--low-source", h264Clip, "--loop")
			for _, tracks := range [][]client.Track{nil, {client.TrackLowVideo}} {
				viewer := oldAPI.NewViewer(client.ViewerConfig{Tracks: tracks})
				defer viewer.Close()
				var frameCount atomic.Int64
				feed := viewer.Subscribe(c.id, func(frame *client.LiveFrame) {
					assert.True(t, frame.Track == client.TrackLowVideo && frame.VideoCodec() == client.CodecH264)
					frameCount.Add(1)
				})
				waitUntil(t, "the viewer has the notice, and any low rate", func() bool { return feed.HasUnsupportedCodec() && frameCount.Load() >= int64(30*len(tracks)) })
			}
			c.waitForBackfill(20)
			var reasons []string
			for item, err := range oldAPI.Replay(t.Context(), c.id, c.period) {
				require.NoError(t, err)
				require.NotNil(t, item.Gap)
				reasons = append(reasons, item.Gap.Reason)
			}
			require.Contains(t, reasons, client.ReasonUnsupportedCodec)
		},
		"change of codec": func(t *testing.T) {
			c := addCamera(t, api)
			var joined []byte
			for _, path := range []string{h265Clip, h264Clip} {
				clip, err := os.ReadFile(path)
				require.NoError(t, err)
				joined = append(joined, clip...)
			}
			require.NoError(t, os.WriteFile(c.joinPath("joined.ts"), joined, 0o600))
			require.NoError(t, c.startAgent("--source", c.joinPath("joined.ts")).waitForExit())
			exported, fileCount := c.exportPictures()
			require.Equal(t, slices.Concat(h265Hashes, h264Hashes), exported.Hashes)
			require.Equal(t, 2, fileCount)

			hashes, log, err := c.runReplayCommand(cluster, "5m")
			require.Error(t, err)
			require.Equal(t, h265Hashes, hashes)
			start := regexp.MustCompile(`changes from H.265 \(HEVC\) to H.264.* --start "(\S+)",`).FindStringSubmatch(log)
			require.NotNil(t, start, log)
			hashes, log, err = c.runReplayCommand(cluster, start[1])
			require.NoError(t, err, log)
			require.Equal(t, h264Hashes, hashes)
		},
	})
}
