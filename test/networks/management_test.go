package networks_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

// writeEarlierLog leaves the agent a log of 200 kB that compresses to 60%. A real one compresses to under a tenth.
func (v *vehicle) writeEarlierLog() string {
	var log strings.Builder
	for log.Len() < 200_000 {
		log.WriteString(rand.Text() + rand.Text() + "\n")
	}
	require.NoError(v.t, os.Mkdir(filepath.Join(v.directory, "spool"), 0o700))
	v.writeFile("spool/agent.log", log.String())
	return log.String()
}

func (v *vehicle) rotateKey() bool {
	results, err := v.cluster.Client().RotateAgentKeys(v.t.Context(), client.AgentSelection{Cameras: []client.CameraID{v.camera}})
	return err == nil && results[0].Outcome == client.RotationDone
}

func TestAgentIsManagedOverTLSAndThroughItsOwnersDeath(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testKbps, nil)
	v, modem := c.addWatchedVehicle(t, cellularLink)
	modem.setFilter(packet.isIngestUDP)
	earlier := v.writeEarlierLog()
	v.startAgent()
	v.waitForVideo()
	waitUntil(t, "the key is rotated", v.rotateKey)

	owner, config := v.findOwnerIndex(), c.ClientConfig()
	config.Addresses = slices.Delete(config.Addresses, owner, owner+1)
	api, err := client.New(config)
	require.NoError(t, err)
	defer api.Close()
	defer time.AfterFunc(300*time.Millisecond, func() { assert.NoError(t, c.Kill(owner)) }).Stop()
	for range 2 {
		waitUntil(t, "the log arrives", func() bool {
			log, err := api.FetchAgentLog(t.Context(), v.camera, 0)
			require.True(t, err != nil || strings.HasPrefix(log.Text, earlier), "the log is not the agent's")
			return err == nil
		})
	}
}

// BenchmarkManagement repeats one operation for each watched vehicle, and reports its duration and what the viewers get.
func BenchmarkManagement(b *testing.B) {
	const duration = 20 * time.Second
	for _, transport := range []string{"udp", "tls"} {
		for _, operation := range []string{"none", "log", "rotation"} {
			b.Run(transport+"/"+operation, func(b *testing.B) {
				f := startFleet(b, startCluster(b, benchmarkKbps, nil), func(v *vehicle, modem *link) {
					if v.writeEarlierLog(); transport == "tls" {
						modem.setFilter(packet.isIngestUDP)
					}
				})
				time.Sleep(5 * time.Second)
				f.measureVideo(b, duration, func() {
					if operation != "none" {
						f.repeatOperation(b, operation, time.Now().Add(duration))
					}
				})
			})
		}
	}
}

func (f fleet) repeatOperation(b *testing.B, operation string, end time.Time) {
	var callers sync.WaitGroup
	durations := make([][]time.Duration, len(f.vehicles))
	for index, v := range f.vehicles {
		callers.Go(func() {
			for start := time.Now(); start.Before(end); start = time.Now() {
				if operation == "log" {
					_, err := v.cluster.Client().FetchAgentLog(b.Context(), v.camera, 0)
					assert.NoError(b, err)
				} else {
					assert.True(b, v.rotateKey())
				}
				if durations[index] = append(durations[index], time.Since(start)); operation == "rotation" {
					time.Sleep(2 * time.Second)
				}
			}
		})
	}
	callers.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(durations...)))
	b.ReportMetric(float64(sorted[len(sorted)/2].Milliseconds()), "operation-p50-ms")
	b.ReportMetric(float64(sorted[len(sorted)-1].Milliseconds()), "operation-max-ms")
}
