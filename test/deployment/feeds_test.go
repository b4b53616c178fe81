package deployment

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

// liveFeeds records what one viewer receives from every camera.
type liveFeeds struct {
	cameras []client.Camera

	mutex       sync.Mutex
	frameCounts map[client.CameraID]int
	gaps        []client.SequenceRange
	lastArrival time.Time
	maxSilence  time.Duration
}

func watchAllCameras(t *testing.T, apiClient *client.Client) *liveFeeds {
	list, err := apiClient.ListCameras(t.Context(), client.CameraFilter{Sort: "name"})
	require.NoError(t, err)
	require.NotEmpty(t, list.Cameras)
	feeds := &liveFeeds{cameras: list.Cameras, frameCounts: map[client.CameraID]int{}}
	viewer := apiClient.NewViewer(client.ViewerConfig{})
	t.Cleanup(viewer.Close)
	for _, camera := range list.Cameras {
		viewer.Subscribe(camera.ID, feeds.recordFrame)
	}
	return feeds
}

func (f *liveFeeds) recordFrame(frame *client.LiveFrame) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.frameCounts[frame.Camera]++
	if frame.Gap.Len() > 0 {
		f.gaps = append(f.gaps, frame.Gap)
	}
	if !f.lastArrival.IsZero() {
		f.maxSilence = max(f.maxSilence, time.Since(f.lastArrival))
	}
	f.lastArrival = time.Now()
}

func (f *liveFeeds) getFrameCounts() map[client.CameraID]int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.frameCounts)
}

// waitForFrames waits until every camera has delivered count more frames.
func (f *liveFeeds) waitForFrames(t *testing.T, count int) {
	t.Helper()
	before := f.getFrameCounts()
	require.Eventually(t, func() bool {
		current := f.getFrameCounts()
		return !slices.ContainsFunc(f.cameras, func(camera client.Camera) bool { return current[camera.ID] < before[camera.ID]+count })
	}, testTimeout, testPollInterval)
}
