package networks_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

const (
	benchmarkKbps         = 1500
	benchmarkVehicleCount = 6
	benchmarkDuration     = 60 * time.Second
)

var cellularLink = linkConfig{delay: 40 * time.Millisecond, loss: 0.01, kbps: 5000}

// fleet is the vehicles of one benchmark, with the first modem of each.
type fleet struct {
	vehicles []*vehicle
	modems   []*link
}

func startFleet(b *testing.B, c *cluster, prepare func(*vehicle, *link)) (f fleet) {
	for range benchmarkVehicleCount {
		v, modem := c.addWatchedVehicle(b, cellularLink)
		prepare(v, modem)
		v.startAgent()
		f.vehicles, f.modems = append(f.vehicles, v), append(f.modems, modem)
	}
	for _, v := range f.vehicles {
		v.waitForVideo()
	}
	return f
}

// measureVideo reports on the frames that are captured while run runs, and for duration at least.
func (f fleet) measureVideo(b *testing.B, duration time.Duration, run func()) {
	countBytes := func() (sum int64) {
		for _, modem := range f.modems {
			sum += modem.uplinkBytes.Load()
		}
		return sum
	}
	start, startBytes := time.Now(), countBytes()
	run()
	time.Sleep(time.Until(start.Add(duration)))
	duration = time.Since(start)
	b.ReportMetric(float64(8*(countBytes()-startBytes))/duration.Seconds()/1000/benchmarkVehicleCount, "modem0-kbit/s")
	var ages, peakAges []time.Duration
	capturedCount, videoBytes := 0, 0
	for _, v := range f.vehicles {
		waitUntil(b, "a later frame arrives", func() bool { return len(v.listArrivals(start.Add(duration))) > 0 })
		all, laterCount := v.listArrivals(time.Time{}), len(v.listArrivals(start.Add(duration)))
		first, end := len(all)-len(v.listArrivals(start)), len(all)-laterCount
		capturedCount += int(all[end].sequence-all[first-1].sequence) - 1
		var peakAge time.Duration
		for index := first; index < end; index++ {
			videoBytes += all[index].size
			ages, peakAge = append(ages, all[index].age), max(peakAge, all[index].age+all[index].capturedAt.Sub(all[index-1].capturedAt))
		}
		peakAges = append(peakAges, peakAge)
	}
	b.ReportMetric(float64(8*videoBytes)/duration.Seconds()/1000/benchmarkVehicleCount, "video-kbit/s")
	slices.Sort(ages)
	onTimeCount, _ := slices.BinarySearch(ages, liveDeadline)
	b.ReportMetric(100*float64(onTimeCount)/float64(capturedCount), "%on-time")
	b.ReportMetric(float64(ages[len(ages)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(ages[len(ages)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(slices.Max(peakAges).Milliseconds()), "peak-picture-age-ms")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkOneModem(b *testing.B) {
	b.Run("udp", func(b *testing.B) {
		startFleet(b, startCluster(b, benchmarkKbps, nil), func(*vehicle, *link) {}).measureVideo(b, benchmarkDuration, func() {})
	})
	// Without CAP_NET_ADMIN, the agent gets BBR only if the system allows it.
	for _, algorithm := range []string{"bbr", "cubic"} {
		b.Run("tls-"+algorithm, func(b *testing.B) {
			startFleet(b, startCluster(b, benchmarkKbps, nil), func(v *vehicle, modem *link) {
				modem.setFilter(packet.isIngestUDP)
				runIP(b, "-n %s route add %s via %s congctl lock %s", v.namespace, serverIPv4, modem.getGatewayIPv4(), algorithm)
			}).measureVideo(b, benchmarkDuration, func() {})
		})
	}
}

// BenchmarkBlockedUDP blocks and unblocks UDP on one modem three times.
func BenchmarkBlockedUDP(b *testing.B) {
	for _, otherKbps := range []int{0, 1000, 3000} {
		b.Run(fmt.Sprint("other-modem-", otherKbps), func(b *testing.B) {
			f := startFleet(b, startCluster(b, benchmarkKbps, nil), func(v *vehicle, _ *link) {
				if otherKbps > 0 {
					v.addModem(linkConfig{delay: cellularLink.delay, loss: cellularLink.loss, kbps: otherKbps})
				}
			})
			switchTimes := map[string][]time.Duration{}
			f.measureVideo(b, 0, func() {
				for _, transport := range slices.Repeat([]string{"tls", "udp"}, 3) {
					phaseEnd := time.Now().Add(12 * time.Second)
					switchTimes[transport] = append(switchTimes[transport], f.switchTransport(transport)...)
					time.Sleep(time.Until(phaseEnd))
				}
			})
			for transport, durations := range switchTimes {
				b.ReportMetric(slices.Max(durations).Seconds(), "max-s-to-"+transport)
			}
		})
	}
}

// switchTransport blocks or unblocks UDP, and returns how long each vehicle takes to follow.
func (f fleet) switchTransport(transport string) []time.Duration {
	durations, start := make([]time.Duration, len(f.vehicles)), time.Now()
	var goroutines sync.WaitGroup
	for index, v := range f.vehicles {
		f.modems[index].setFilter(func(p packet) bool { return transport == "tls" && p.isIngestUDP() })
		goroutines.Go(func() {
			v.waitForTransport(0, transport)
			durations[index] = time.Since(start)
		})
	}
	goroutines.Wait()
	return durations
}

// BenchmarkNodeFaultOverTLS stops the node that owns the first camera, or the one at which its connection ends.
func BenchmarkNodeFaultOverTLS(b *testing.B) {
	for _, name := range []string{"kill-owner", "pause-owner", "kill-edge", "pause-edge"} {
		b.Run(name, func(b *testing.B) {
			c := startCluster(b, benchmarkKbps, nil)
			f := startFleet(b, c, func(_ *vehicle, modem *link) { modem.setFilter(packet.isIngestUDP) })
			fault, role, _ := strings.Cut(name, "-")
			index := f.vehicles[0].findOwnerIndex()
			if role == "edge" {
				index = c.findEdgeIndex(f.modems[0])
			}
			f.measureVideo(b, 10*time.Second, func() { require.NoError(b, c.injectFault(fault, index)) })
		})
	}
}

// BenchmarkIdleCamera measures an on-demand camera with three modems, of which the last passes only lookups.
func BenchmarkIdleCamera(b *testing.B) {
	for _, transport := range []string{"udp", "tls"} {
		b.Run(transport, func(b *testing.B) {
			c := startCluster(b, benchmarkKbps, nil)
			v := c.addVehicle(b)
			modems := []*link{v.addModem(cellularLink), v.addModem(cellularLink), v.addModem(cellularLink)}
			for index, modem := range modems {
				modem.setFilter(func(p packet) bool { return p.serverPort != dnsPort && (index == 2 || transport == "tls" && p.isUDP) })
			}
			serveDNS(b, serverIPv4, resolveNodesTo(serverIPv4))
			v.setNameServers(serverIPv4)
			require.NoError(b, c.Client().SetCameraUpload(b.Context(), v.camera, client.UploadSettings{Policy: client.UploadOnDemand}))
			v.startAgent()
			v.waitForTransport(0, transport)
			time.Sleep(40 * time.Second)
			for _, modem := range modems {
				modem.uplinkBytes.Store(0)
				modem.downlinkBytes.Store(0)
			}
			const duration = 2 * time.Minute
			time.Sleep(duration)
			for index, modem := range modems {
				b.ReportMetric(float64(8*(modem.uplinkBytes.Load()+modem.downlinkBytes.Load()))/duration.Seconds(), fmt.Sprintf("modem%d-bit/s", index))
			}
			start := time.Now()
			v.startViewer(c.Client())
			waitUntil(b, "a frame arrives", func() bool { return len(v.listArrivals(start)) > 0 })
			b.ReportMetric(float64(time.Since(start).Milliseconds()), "wake-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
