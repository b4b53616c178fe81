package shortage

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

func TestLongPollIntervalAloneLimitsCameras(t *testing.T) {
	const cameraCount = 30
	var cameras []controller.Camera
	for id := range media.CameraID(cameraCount) {
		path := controller.Path{Edge: 1, Measurement: receiver.Measurement{PacketCount: 34, LinkBytes: 42_000, LiveMainBytes: 40_000, HasDelay: true}}
		cameras = append(cameras, controller.Camera{
			ID: id, Duration: controller.Interval, Status: wire.AgentStatus{CaptureKbps: 1600}, Paths: []controller.Path{path},
		})
	}
	for pollInterval, expectedLimitedCount := range map[time.Duration]int{4 * time.Millisecond: 0, 300 * time.Millisecond: cameraCount} {
		limits := map[media.CameraID]*wire.RateLimit{}
		service := New(Config{
			Mesh:                 meshtest.New(t, 1).Meshes[0],
			ListNodes:            func() []control.NodeInfo { return []control.NodeInfo{{ID: 1}} },
			TakeCameras:          func([]controller.Camera) ([]controller.Camera, time.Duration) { return cameras, pollInterval },
			TakeFeeds:            func(feeds []controller.Feed) []controller.Feed { return feeds },
			EstimateDiskCapacity: func() store.Capacity { return store.Capacity{} },
			IsReorderBudgetShort: func() bool { return false },
			SendNotice:           func(camera media.CameraID, notice wire.Notice) { limits[camera] = notice.RateLimit },
			Logger:               slog.New(slog.DiscardHandler),
		})
		for range maxPausedCount + 5 {
			service.updateLimits(media.Now())
		}
		assert.Len(t, limits, expectedLimitedCount, "poll interval %v", pollInterval)
		assert.Equal(t, expectedLimitedCount > 0, service.IsOverloaded(), "poll interval %v", pollInterval)
	}
}

func TestOnlyAShortageOfReorderMemoryThatKeepsReturningIsReported(t *testing.T) {
	var meter dutyMeter
	observePattern := func(duration time.Duration, period int) (isSet bool) {
		for index := range int(duration / controller.Interval) {
			isSet = meter.observeSample(index%period == 0)
		}
		return isSet
	}
	assert.False(t, observePattern(2*time.Second, 1))
	assert.False(t, observePattern(time.Minute, 5))
	assert.True(t, observePattern(10*time.Second, 2))
	assert.False(t, observePattern(20*time.Second, 100))
}
