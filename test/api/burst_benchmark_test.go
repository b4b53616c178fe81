package api_test

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

// BenchmarkBurst has one user send many replays or exports to one node at once, while another user sends one at a time.
func BenchmarkBurst(b *testing.B) {
	f := newFixture(b, localcluster.Options{MemoryMiB: 1024})
	camera := f.addPatrolCamera(b, "214")
	uploadLargeClip(b, camera.StreamKey)
	period := client.NewTimeRange(time.Now().Add(-time.Hour), time.Now())
	burstClient := f.newClient(b, 0, f.addUser(b, "burst", client.RoleSupervisor, "patrol"))
	otherClient := f.newClient(b, 0, f.addUser(b, "other", client.RoleSupervisor, "patrol"))
	readReplay := func(apiClient *client.Client) error {
		for _, err := range apiClient.Replay(b.Context(), camera.ID, period) {
			if err != nil {
				return err
			}
		}
		return nil
	}
	readExport := func(apiClient *client.Client) error {
		download, err := apiClient.Export(b.Context(), client.ExportRequest{Cameras: []client.CameraID{camera.ID}, Period: period})
		if err != nil {
			return err
		}
		defer download.Close()
		_, err = io.Copy(io.Discard, download)
		return err
	}
	b.Run("replays", func(b *testing.B) { measureBurst(b, 1000, readReplay, burstClient, otherClient) })
	b.Run("exports", func(b *testing.B) { measureBurst(b, 200, readExport, burstClient, otherClient) })
}

func measureBurst(b *testing.B, count int, read func(*client.Client) error, burstClient, otherClient *client.Client) {
	require.NoError(b, read(otherClient))
	var failureCount, runningCount atomic.Int64
	var otherDurations []time.Duration
	var otherFailureCount int
	for b.Loop() {
		var requests sync.WaitGroup
		runningCount.Store(int64(count))
		for range count {
			requests.Go(func() {
				if read(burstClient) != nil {
					failureCount.Add(1)
				}
				runningCount.Add(-1)
			})
		}
		for time.Sleep(100 * time.Millisecond); runningCount.Load() > 0; time.Sleep(100 * time.Millisecond) {
			start := time.Now()
			if read(otherClient) != nil {
				otherFailureCount++
			}
			otherDurations = append(otherDurations, time.Since(start))
		}
		requests.Wait()
	}
	b.ReportMetric(float64(failureCount.Load()), "burst-failures")
	b.ReportMetric(float64(otherFailureCount), "other-failures")
	if slices.Sort(otherDurations); len(otherDurations) > 0 {
		b.ReportMetric(float64(otherDurations[len(otherDurations)/2].Milliseconds()), "other-p50-ms")
		b.ReportMetric(float64(slices.Max(otherDurations).Milliseconds()), "other-max-ms")
	}
}
