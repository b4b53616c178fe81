package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

func TestUnequalDelaysStartLimitsOnlyIfTheyAreNewAmongManyPaths(t *testing.T) {
	// On virtual machines, a backlog made the quintile, median and upper quintile about 110, 270 and 480 ms.
	const floodDelay = 550 * time.Millisecond
	for name, test := range map[string]struct {
		cameraCount             int
		usualDelay, latestDelay time.Duration
		isShortage              bool
	}{
		"queue for each sender": {200, 10 * time.Millisecond, floodDelay, true},
		"weak links":            {200, floodDelay, floodDelay * 3 / 2, false},
		"few cameras":           {30, 10 * time.Millisecond, floodDelay, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, now := New(0, 1), media.Instant(0)
			runIntervals := func(count int, longestDelay time.Duration) {
				for range count {
					var cameras []Camera
					for id := range media.CameraID(test.cameraCount) {
						camera := buildCamera(id)
						for index := range camera.Paths {
							camera.Paths[index].Edge, camera.Paths[index].Delay = 1, longestDelay*time.Duration(id%20)/20
						}
						cameras = append(cameras, camera)
					}
					now = now.Add(Interval)
					c.Update(now, 0, 0, cameras, nil)
				}
			}
			runIntervals(100, test.usualDelay)
			assert.Empty(t, c.ListShortages())
			runIntervals(startIntervalCount, test.latestDelay)
			assert.Equal(t, test.isShortage, c.CountLimitedCameras() > 0)
		})
	}
}
