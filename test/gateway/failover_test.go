package gateway_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

// outageDuration is how long the nodes are paused, so that a gateway dies with a backlog.
const outageDuration = 2 * time.Second

func TestCamerasSurviveTheDeathOfANodeAndOfAGateway(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first, second := f.startGateway("first"), f.addGateway("second")
	second.Settings.PullNetworks = nil // Nothing moves to it yet.
	require.NoError(t, second.Start(t.Context()))
	rtmps, rtmp, srt, pulled := f.addCamera("RTMPS", ""), f.addCamera("RTMP", ""), f.addCamera("SRT", ""), f.addCamera("RTSP", f.startRTSPCamera().URL)
	for _, pushURL := range []string{rtmps.PushURLs.RTMPS, rtmp.PushURLs.RTMP, srt.PushURLs.SRT} {
		f.startReconnectingEncoder(pushURL, first, second)
	}
	cameras := []client.CameraKey{rtmps, rtmp, srt, pulled}
	var feeds []*feed
	for _, camera := range cameras {
		feeds = append(feeds, f.watchCamera(camera))
	}
	waitForPictures := func(event string) {
		start := time.Now()
		for _, watched := range feeds {
			watched.waitForPicture(start.Add(100 * time.Millisecond))
			t.Logf("%s has a picture at most %v after %s", watched.name, time.Since(start).Round(time.Millisecond), event)
		}
	}
	waitForPictures("the start")
	for _, camera := range cameras {
		f.waitForCamera(camera, "says whether its delay is known", func(detail client.CameraDetail) bool {
			return detail.State == client.CameraLive && detail.SourceDelayUnknown == (camera.ID != srt.ID)
		})
	}

	owner := f.waitForHolder(pulled, first).OwnerNode - 1
	require.NoError(t, f.Kill(owner))
	waitForPictures("the node's death")
	require.NoError(t, f.Restart(owner, localcluster.DiskKeep))
	require.NoError(t, f.WaitUntilReady(t.Context()))

	second.Kill()
	second.Settings.PullNetworks = first.Settings.PullNetworks
	require.NoError(t, second.Start(t.Context()))
	waitForPictures("the node's return")
	outage := f.killWithBacklog(first)
	waitForPictures("the gateway's death")
	for _, camera := range cameras {
		detail := f.waitForHolder(camera, second)
		assert.Empty(t, detail.ProvisionalDevices)
		assert.Zero(t, f.countPictures(camera, outage), "%s: only the dead gateway has the outage", camera.Name)
	}

	require.NoError(t, first.Start(t.Context()))
	for _, camera := range cameras {
		f.waitUntilSaved(camera, outage)
	}
	waitUntil(t, "the gateway's spools are empty", func() bool {
		gateways, err := f.admin.ListGateways(t.Context())
		return err == nil && gateways[0].BacklogBytes == 0
	})
	waitForPictures("the gateway's return")
	for _, camera := range cameras[:3] {
		f.waitForHolder(camera, second)
	}
	for _, camera := range cameras {
		savedCount := f.countPictures(camera, client.TimeRange{Start: f.period.Start, End: outage.End})
		assert.Greater(t, f.verifyExport(camera), savedCount, camera.Name)
	}
}

// killWithBacklog kills gateway while no node answers it, and returns a period of which only its spools have footage.
func (f *fixture) killWithBacklog(gateway *localcluster.Gateway) client.TimeRange {
	for index := range f.Nodes() {
		require.NoError(f.t, f.Pause(index))
	}
	// The nodes' socket buffers take the start of the outage, and its end may not have reached the spool's files.
	time.Sleep(outageDuration / 2)
	start := time.Now()
	time.Sleep(outageDuration)
	gateway.Kill()
	for index := range f.Nodes() {
		require.NoError(f.t, f.Resume(index))
	}
	return client.NewTimeRange(start, start.Add(outageDuration/4))
}

func TestStoppingGatewayHandsOverItsPulledCamerasWithoutAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.startGateway("first")
	camera := f.addCamera("RTSP", f.startRTSPCamera().URL)
	watched := f.watchCamera(camera)
	watched.waitForPicture(time.Now())
	second := f.startGateway("second")
	start := time.Now()
	first.Signal(syscall.SIGTERM)
	require.Zero(t, first.Wait())
	t.Log("stopped after", time.Since(start))
	f.waitForHolder(camera, second)
	handOver := client.NewTimeRange(start, time.Now())
	require.NoError(t, first.Start(t.Context())) // On a busy host it may have stopped before its last frames were acknowledged.
	f.waitUntilSaved(camera, handOver)
	assert.Positive(t, f.verifyExport(camera))
}
