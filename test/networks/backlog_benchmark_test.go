package networks_test

import (
	"crypto/rand"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
)

// fillSpool gives the vehicle a backlog of byteCount, from a run that never connected.
func (v *vehicle) fillSpool(byteCount int) {
	const frameSize = benchmarkKbps * 1000 / 8 / frameRate
	frameCount := byteCount / frameSize
	run, err := core.New(0, core.Config{
		Key: v.readFile("key"), FS: vfs.Default, Directory: filepath.Join(v.directory, "spool"), PathCount: 1,
		WallClock: media.NewTimestamp(time.Now().Add(-time.Duration(frameCount) * time.Second / frameRate)),
	})
	require.NoError(v.t, err)
	payload := make([]byte, frameSize)
	rand.Read(payload)
	for index := range frameCount {
		now := media.Instant(time.Duration(index) * time.Second / frameRate)
		_, err := run.Capture(now, core.Sample{Keyframe: index%60 == 0, Captured: now, Payload: payload})
		require.NoError(v.t, err)
	}
	require.NoError(v.t, run.Close())
}

// BenchmarkBacklog uploads 85 MB over a link with no delay and no rate limit.
func BenchmarkBacklog(b *testing.B) {
	const byteCount = 85_000_000
	for _, name := range []string{"direct", "relayed", "tls"} {
		b.Run(name, func(b *testing.B) {
			c := startCluster(b, testKbps, nil)
			v := c.addVehicle(b)
			modem := v.addModem(linkConfig{})
			serveDNS(b, modem.getGatewayIPv4(), resolveNodesTo(serverIPv4))
			v.setNameServers(modem.getGatewayIPv4())
			v.fillSpool(10_000)
			v.startAgent("--upload-only")
			require.NoError(b, v.agent.Wait())
			ownerPort := c.ports[v.findOwnerIndex()]
			modem.setFilter(func(p packet) bool {
				return p.isIngestUDP() && (name == "tls" || (name == "relayed") == (int(p.serverPort) == ownerPort))
			})
			v.fillSpool(byteCount)
			start := time.Now()
			v.startAgent("--upload-only")
			require.NoError(b, v.agent.Wait())
			b.ReportMetric(time.Since(start).Seconds(), "drain-s")
			b.ReportMetric(float64(modem.uplinkBytes.Load())/byteCount, "sent/backlog")
			b.ReportMetric(0, "ns/op")
		})
	}
}
