package live_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/fanout/fanouttest"
)

func TestBusyNodeDelaysFramesBrieflyAndLosesNone(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		feed := f.newViewer(lanKbps).openFeed(1)
		measureFeed := func() feedStatistics {
			time.Sleep(time.Second)
			feed.takeStatistics()
			time.Sleep(100 * fanouttest.FrameInterval)
			return feed.takeStatistics()
		}
		idle := measureFeed()
		crowd := f.newViewer(lanKbps)
		for range 250 {
			crowd.openFeed(2)
		}
		busy := measureFeed()
		assert.InDelta(t, 100, busy.frameCount, 2)
		assert.Zero(t, busy.gapCount)
		assert.InDelta(t, idle.peakPictureAge+30*time.Millisecond, busy.peakPictureAge, float64(20*time.Millisecond))
		crowd.Close()
		assert.Less(t, measureFeed().peakPictureAge, idle.peakPictureAge+5*time.Millisecond)
	})
}
