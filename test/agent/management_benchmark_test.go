package agent_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

// pictureAges follows the age of the picture on each watched camera's screen.
type pictureAges struct {
	mutex      sync.Mutex
	capturedAt map[client.CameraID]time.Time
	peakAge    time.Duration
}

func (p *pictureAges) observeFrame(camera client.CameraID, frame *client.LiveFrame) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous, exists := p.capturedAt[camera]; exists {
		p.peakAge = max(p.peakAge, time.Since(previous))
	}
	p.capturedAt[camera] = frame.EarliestCapture.Add(frame.SourceDelay)
}

func (p *pictureAges) takePeakMs() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peakAge := p.peakAge
	p.peakAge = 0
	return float64(peakAge.Milliseconds())
}

// BenchmarkFleetRotation rotates the keys of all cameras with one call, while one in ten is watched. The agents run in the
// emulator, at 100 kbit/s on two cellular links each, and the nodes are processes.
func BenchmarkFleetRotation(b *testing.B) {
	for _, cameraCount := range []int{10, 4000} {
		b.Run(fmt.Sprint(cameraCount), func(b *testing.B) { measureFleetRotation(b, cameraCount) })
	}
}

func measureFleetRotation(b *testing.B, cameraCount int) {
	const settleDuration = 10 * time.Second
	spec, err := scenario.Load("../../scenarios/settings-change.json")
	require.NoError(b, err)
	spec.Duration = 600
	cluster := clustertest.Start(b, localcluster.Options{})
	api, config := newClient(b, cluster), emulator.Config{}
	for _, node := range cluster.Nodes() {
		config.Nodes = append(config.Nodes, node.IngestAddress)
	}
	names := make([]client.NewCamera, cameraCount)
	for index := range names {
		names[index].Name = fmt.Sprint("Unit ", index)
	}
	keys, err := api.AddCameras(b.Context(), names...)
	require.NoError(b, err)
	cameras, viewer, ages := emulator.New(config), api.NewViewer(client.ViewerConfig{}), &pictureAges{capturedAt: map[client.CameraID]time.Time{}}
	defer viewer.Close()
	for index, camera := range plan.Build(spec).Cameras[:cameraCount] {
		camera.Encoder.Kbps = 100
		cameras.AddDevice(emulator.DeviceConfig{StreamKey: keys[index].StreamKey, Plan: camera, Source: emulator.NewModelSource(camera, media.Instant(time.Hour))})
		if index%10 == 0 {
			viewer.Subscribe(keys[index].ID, func(frame *client.LiveFrame) { ages.observeFrame(keys[index].ID, frame) })
		}
	}
	ctx, cancel := context.WithCancel(b.Context())
	var emulation sync.WaitGroup
	defer emulation.Wait()
	defer cancel()
	emulation.Go(func() { assert.NoError(b, cameras.Run(ctx, media.Now())) })
	waitUntil(b, "all cameras are live", func() bool {
		list, err := api.ListCameras(ctx, client.CameraFilter{State: client.CameraLive, Limit: 1})
		return err == nil && list.TotalCount == cameraCount
	})
	time.Sleep(settleDuration)
	ages.takePeakMs()
	time.Sleep(settleDuration)
	b.ReportMetric(ages.takePeakMs(), "peak-age-before-ms")

	start := time.Now()
	results, err := api.RotateAgentKeys(ctx, client.AgentSelection{All: true})
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds(), "rotation-s")
	time.Sleep(2 * time.Second)
	b.ReportMetric(ages.takePeakMs(), "peak-age-ms")
	counts := map[string]int{}
	for _, result := range results {
		counts[fmt.Sprint(result.Outcome, " ", result.Error)]++
	}
	assert.Equal(b, map[string]int{"rotated ": cameraCount}, counts)
	b.ReportMetric(0, "ns/op")
}
