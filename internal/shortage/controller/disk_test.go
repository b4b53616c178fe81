package controller

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// The disk of slowNode stores its own cameras and those of the node before it. A third of them are watched.
const (
	slowNode                 = 3
	diskCameraCount          = 2 * camerasPerNode
	testCaptureKbps          = 1600
	diskCaptureKbps          = diskCameraCount * testCaptureKbps
	firstDiskCamera          = camerasPerNode
	firstUnwatchedDiskCamera = firstDiskCamera + camerasPerNode/3
)

// diskCluster runs cameras that obey their limits, and spool the rest.
type diskCluster struct {
	*testCluster
	backlogKbit map[media.CameraID]float64
	// diskKbps is what the cameras of slowNode sent in the last interval.
	diskKbps float64
}

func (c *diskCluster) sendVideo(id media.CameraID) Camera {
	camera, limit := buildCamera(id), c.limits[id]
	kbps := min(testCaptureKbps+c.backlogKbit[id]/Interval.Seconds(), 3*testCaptureKbps)
	if limit.Kbps > 0 && camera.Demand == 0 {
		kbps = min(kbps, float64(limit.Kbps))
	}
	c.backlogKbit[id] += (testCaptureKbps - kbps) * Interval.Seconds()
	for index := range camera.Paths {
		path := &camera.Paths[index]
		path.LinkBytes = int(kbps * 1000 / 8 * Interval.Seconds() / 2)
		path.LiveMainBytes = path.LinkBytes
	}
	if id >= firstDiskCamera && id < firstDiskCamera+diskCameraCount {
		c.diskKbps += kbps
	}
	return camera
}

func (c *diskCluster) runWithDisk(t *testing.T, duration time.Duration, capacityKbps float64) {
	for range duration / Interval {
		c.controllers[slowNode-1].SetDiskCapacity(DiskCapacity{capacityKbps, capacityKbps, c.diskKbps > 1.3*capacityKbps})
		c.now, c.diskKbps = c.now.Add(Interval), 0
		for index, own := range c.controllers {
			var cameras []Camera
			for offset := range camerasPerNode {
				cameras = append(cameras, c.sendVideo(media.CameraID(index*camerasPerNode+offset)))
			}
			effects := own.Update(c.now, 0, 0, cameras, nil)
			maps.Copy(c.limits, effects.Limits)
			for _, message := range effects.Messages {
				for _, peer := range c.controllers {
					require.NoError(t, peer.HandleMessage(c.now, own.self, message))
				}
			}
		}
	}
}

func TestSaturatedDiskLimitsItsUnwatchedCamerasToItsCapacityUntilTheyHaveCaughtUp(t *testing.T) {
	c := &diskCluster{testCluster: newTestCluster(t), backlogKbit: map[media.CameraID]float64{}}
	c.runWithDisk(t, 5*time.Second, 1.1*diskCaptureKbps)
	require.Empty(t, c.limits, "a busy disk that keeps up")

	for _, share := range []float64{0.7, 0.4, 1.5} {
		c.runWithDisk(t, 15*time.Second, share*diskCaptureKbps)
		assert.InEpsilon(t, share*diskCaptureKbps, c.diskKbps, 0.05)
		assert.Len(t, c.limits, diskCameraCount)
		for _, own := range c.controllers {
			shortages := own.ListShortages()
			require.Len(t, shortages, 1)
			assert.Equal(t, Scope{Kind: KindDisk, Node: slowNode}, shortages[0].Scope)
			assert.Greater(t, shortages[0].Duration, 10*time.Second)
			assert.Equal(t, own.self == slowNode, shortages[0].IsOnNode(own.self))
			assert.Equal(t, own.self == slowNode && share < 1, own.IsOverCapacity())
		}
	}

	c.runWithDisk(t, 30*time.Second, 1.5*diskCaptureKbps)
	assert.InDelta(t, 0, c.backlogKbit[firstUnwatchedDiskCamera], 1)
	for _, own := range c.controllers {
		assert.Empty(t, own.ListShortages())
		assert.Zero(t, own.CountLimitedCameras())
	}
}

func TestDiskThatCannotTakeTheWatchedVideoLowersNoPictureQuality(t *testing.T) {
	c := &diskCluster{testCluster: newTestCluster(t), backlogKbit: map[media.CameraID]float64{}}
	c.runWithDisk(t, 15*time.Second, 0.1*diskCaptureKbps)
	expected := wire.RateLimit{Kbps: minLimitKbps, UrgentKbps: minLimitKbps, CoversWatched: true, Duration: limitDuration}
	assert.Equal(t, expected, c.limits[firstUnwatchedDiskCamera])
	assert.Equal(t, expected, c.limits[firstDiskCamera])

	c.runWithDisk(t, 2*time.Second, 0)
	assert.Empty(t, c.controllers[0].ListShortages(), "a store with no writable disk gives its cameras away")
}
