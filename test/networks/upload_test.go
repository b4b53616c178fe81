package networks_test

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// addUnwatchedVehicle returns a vehicle with modemCount modems, whose name server gives nodeIP for all nodes.
func (c *cluster) addUnwatchedVehicle(t testing.TB, policy client.UploadPolicy, modemCount int, config linkConfig, nodeIP string) (v *vehicle, modems []*link) {
	v = c.addVehicle(t)
	var nameServers []string
	for range modemCount {
		modem := v.addModem(config)
		serveDNS(t, modem.getGatewayIPv4(), resolveNodesTo(nodeIP))
		modems, nameServers = append(modems, modem), append(nameServers, modem.getGatewayIPv4())
	}
	v.setNameServers(nameServers...)
	require.NoError(t, c.Client().SetCameraUpload(t.Context(), v.camera, client.UploadSettings{Policy: policy}))
	return v, modems
}

// serveGPS returns the address of a gpsd on the vehicle's own network, which sends a fix each second.
func (v *vehicle) serveGPS() string {
	listener, err := net.Listen("tcp", net.JoinHostPort(addLink(v.t, v.namespace, "lan0", linkConfig{}).getGatewayIPv4(), "0"))
	require.NoError(v.t, err)
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		for step := 0; wait.Sleep(v.t.Context(), time.Second) == nil; step++ {
			_, _ = fmt.Fprintf(connection, `{"class":"TPV","mode":3,"time":%q,"lat":%f,"lon":-94.6}`+"\n", // It fails once the agent has stopped.
				time.Now().UTC().Format(time.RFC3339Nano), 39+float64(step)/1e4)
		}
	})
	v.t.Cleanup(func() {
		listener.Close()
		goroutine.Wait()
	})
	return listener.Addr().String()
}

func (v *vehicle) startIdleAgent() {
	v.startAgent("--source", v.cluster.clip, "--loop", "--gpsd", v.serveGPS())
	v.waitUntilIdle()
}

func (v *vehicle) waitUntilIdle() {
	v.t.Helper()
	v.waitForStatus("the agent is idle", func(status control.Status) bool { return status.Connected && status.UploadState.IsIdle })
}

// readKernelBytes returns the IP bytes that the kernel has counted on the vehicle's modems, in both directions.
func (v *vehicle) readKernelBytes() (total int) {
	const receivedBytes, receivedPackets, sentBytes, sentPackets = 1, 2, 9, 10
	table, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/dev", v.agent.Process.Pid))
	require.NoError(v.t, err)
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if !strings.HasPrefix(fields[0], "wwan") {
			continue
		}
		for column, weight := range map[int]int{receivedBytes: 1, sentBytes: 1, receivedPackets: -ethernetHeaderSize, sentPackets: -ethernetHeaderSize} {
			count, err := strconv.Atoi(fields[column])
			require.NoError(v.t, err)
			total += weight * count
		}
	}
	return total
}

// writeBacklog fills the spool with a run of duration at kbps that ended just now, and returns that run's period.
func (v *vehicle) writeBacklog(duration time.Duration, kbps int) client.TimeRange {
	end, start := media.Instant(duration), media.NewTimestamp(time.Now().Add(-duration))
	run, err := core.New(0, core.Config{Key: v.readFile("key"), FS: vfs.Default, Directory: filepath.Join(v.directory, "spool"), PathCount: 1, WallClock: start})
	require.NoError(v.t, err)
	payload := make([]byte, kbps*1000/8/frameRate)
	rand.Read(payload)
	for index := range int(duration.Seconds()) * frameRate {
		// The clock stands still, so that only full segments are synced.
		_, err := run.Capture(end, core.Sample{Keyframe: index%(2*frameRate) == 0, Captured: media.Instant(time.Duration(index) * time.Second / frameRate), Payload: payload})
		require.NoError(v.t, err)
	}
	require.NoError(v.t, run.Close())
	return client.TimeRange{Start: start, End: start.Add(duration)}
}

// fetchFootage requests period, and replays it once it is uploaded. It calls afterRequest in between.
func (v *vehicle) fetchFootage(api *client.Client, period client.TimeRange, afterRequest func()) {
	v.t.Helper()
	request, err := api.RequestFootage(v.t.Context(), v.camera, period)
	require.NoError(v.t, err)
	afterRequest()
	_, err = api.WaitForFootage(v.t.Context(), request, func(client.FootageRequest) {})
	require.NoError(v.t, err)
	var frames []client.Frame
	for item, err := range api.Replay(v.t.Context(), v.camera, period) {
		require.NoError(v.t, err)
		require.Nil(v.t, item.Gap)
		frames = append(frames, item.Frame)
	}
	require.GreaterOrEqual(v.t, len(frames), int(period.End.Sub(period.Start).Seconds())*frameRate)
	require.True(v.t, frames[0].IsKeyframe())
}

func TestOnDemandAgentUploadsOnlyWhatIsRequestedOrWatchedThroughItsOwnersDeath(t *testing.T) {
	t.Parallel()
	const kbps = 500
	c := startCluster(t, kbps, nil)
	v, _ := c.addUnwatchedVehicle(t, client.UploadOnDemand, 2, linkConfig{delay: 20 * time.Millisecond, kbps: 5000}, serverIPv4)
	backlog := v.writeBacklog(2*time.Minute, kbps)
	v.startIdleAgent()

	period := client.TimeRange{Start: backlog.Start.Add(61 * time.Second), End: backlog.Start.Add(81 * time.Second)}
	v.fetchFootage(c.Client(), period, func() { require.NoError(t, c.Kill(v.findOwnerIndex())) })
	v.waitUntilIdle()
	require.Less(t, v.readKernelBytes(), 60*kbps*1000/8, "most of the backlog stays on the camera")

	v.startViewer(c.Client())
	v.waitForVideo()
}

// BenchmarkIdleRate reads the kernel's counters of the three modems of an idle agent whose vehicle moves.
func BenchmarkIdleRate(b *testing.B) {
	c := startCluster(b, benchmarkKbps, nil)
	for b.Loop() {
		vehicles := map[string]*vehicle{}
		for name, network := range map[string]struct {
			nodeIP    string
			loss      float64
			blocksUDP bool
		}{
			"IPv4": {serverIPv4, 0, false}, "IPv6": {serverIPv6, 0, false}, "TLS": {serverIPv4, 0, true}, "TLS-IPv6": {serverIPv6, 0, true},
			"IPv4-1%-loss": {serverIPv4, 0.01, false}, "IPv4-5%-loss": {serverIPv4, 0.05, false},
		} {
			v, modems := c.addUnwatchedVehicle(b, client.UploadOnDemand, 3, linkConfig{delay: cellularLink.delay, loss: network.loss, kbps: 3000}, network.nodeIP)
			for _, modem := range modems {
				modem.setFilter(func(p packet) bool { return network.blocksUDP && p.isIngestUDP() })
			}
			v.startIdleAgent()
			vehicles[name] = v
		}
		time.Sleep(10 * time.Second)
		startBytes := map[string]int{}
		for name, v := range vehicles {
			startBytes[name] = v.readKernelBytes()
		}
		time.Sleep(2 * benchmarkDuration)
		for name, v := range vehicles {
			b.ReportMetric(float64(8*(v.readKernelBytes()-startBytes[name]))/1000/(2*benchmarkDuration).Seconds(), name+"-kbit/s")
		}
	}
}

// BenchmarkRequestFromBacklog fetches a minute from the middle of a backlog over three modems of 2 Mbit/s. The bound is the time
// in which they could carry its payload with no header and no live video.
func BenchmarkRequestFromBacklog(b *testing.B) {
	const modemCount, modemKbps = 3, 2000
	for _, policy := range []client.UploadPolicy{client.UploadOnDemand, client.UploadContinuous} {
		for _, duration := range []time.Duration{10 * time.Minute, 12 * time.Hour} {
			b.Run(fmt.Sprintf("%s/%v", policy, duration), func(b *testing.B) {
				c := startCluster(b, benchmarkKbps, nil)
				for b.Loop() {
					v, _ := c.addUnwatchedVehicle(b, policy, modemCount, linkConfig{delay: cellularLink.delay, loss: cellularLink.loss, kbps: modemKbps}, serverIPv4)
					middle := v.writeBacklog(duration, benchmarkKbps).Start.Add(duration / 2)
					v.startAgent()
					v.waitForStatus("the agent is connected", func(status control.Status) bool { return status.Connected })
					start := time.Now()
					v.fetchFootage(c.Client(), client.TimeRange{Start: middle, End: middle.Add(time.Minute)}, func() {})
					b.ReportMetric(time.Since(start).Seconds(), "request-s")
					b.ReportMetric(time.Since(start).Seconds()/(60.0*benchmarkKbps/(modemCount*modemKbps)), "bound-ratio")
					b.ReportMetric(v.readPeakMemoryMiB(), "peak-RSS-MiB")
				}
			})
		}
	}
}

func (v *vehicle) readPeakMemoryMiB() float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", v.agent.Process.Pid))
	require.NoError(v.t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))
	require.NoError(v.t, err)
	return float64(kibibytes) / 1024
}
