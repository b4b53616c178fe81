package live_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fanout/fanouttest"
)

// startStandbyViewer returns a viewer on node 1 whose standby connection has been idle for longer than any timeout.
func startStandbyViewer(f *fixture) (*testViewer, *testFeed) {
	f.startCamera(1)
	viewer := f.newViewer(lanKbps)
	feed := viewer.openFeed(1)
	time.Sleep(time.Minute)
	require.EqualValues(f.t, 2, viewer.dialCount.Load(), "one primary and one standby connection")
	feed.takeStatistics()
	return viewer, feed
}

func TestViewerFailsOverToItsStandbyConnection(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*fixture)
		maxAge      time.Duration
	}{
		"killed": {func(f *fixture) { f.listeners["localhost:1"].cancel() }, 50 * time.Millisecond},
		"hung": {func(f *fixture) {
			f.listeners["localhost:1"].paused.Store(true)
			f.SetLinks(fanouttest.LinkDown, 1, 2, 3)
		}, 220 * time.Millisecond},
		"cut off from its peers":  {func(f *fixture) { f.SetLinks(fanouttest.LinkDown, 1, 2, 3) }, 220 * time.Millisecond},
		"cut off from the viewer": {func(f *fixture) { f.listeners["localhost:1"].paused.Store(true) }, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				viewer, feed := startStandbyViewer(f)
				test.injectFault(f)
				time.Sleep(450 * time.Millisecond)
				assert.EqualValues(t, 2, viewer.dialCount.Load(), "the failover opens no connection")
				time.Sleep(30 * time.Second)
				statistics := feed.takeStatistics()
				assert.Zero(t, statistics.gapCount)
				assert.Less(t, statistics.peakPictureAge, test.maxAge)
				assert.EqualValues(t, 2, viewer.connectCount.Load())
			})
		})
	}
}

func TestViewerStaysWhenOnlyItsStandbyMissesThePrimary(t *testing.T) {
	faults := map[string]func(*fixture){
		"the standby is cut off":    func(f *fixture) { f.SetLinks(fanouttest.LinkDown, 2, 1, 3) },
		"the link between them is":  func(f *fixture) { f.SetLinks(fanouttest.LinkDown, 2, 1) },
		"the standby node has hung": func(f *fixture) { f.listeners["localhost:2"].paused.Store(true) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.listeners["localhost:3"].cancel()
				f.startCamera(1)
				viewer := f.newViewer(lanKbps)
				feed := viewer.openFeed(1)
				for f.getStandbyCount(2) == 0 {
					time.Sleep(time.Second)
				}
				injectFault(f)
				time.Sleep(time.Minute)
				assert.Less(t, feed.takeStatistics().peakPictureAge, 50*time.Millisecond)
				assert.EqualValues(t, 1, viewer.connectCount.Load())
			})
		})
	}
}

func TestViewerLeavesACutOffSiteWhileNoNodeHasAQuorum(t *testing.T) {
	for name, connectsFirst := range map[string]bool{"connected before the cut": true, "connected during it": false} {
		t.Run(name, func(t *testing.T) {
			fanouttest.RunSites(t, 64<<20, withFixture(func(t *testing.T, f *fixture) {
				f.startCamera(1)
				var feed *testFeed
				if connectsFirst {
					feed = f.newViewer(lanKbps).openFeed(1)
					time.Sleep(5 * time.Second)
					assert.Zero(t, f.getStandbyCount(4), "the standby is in another site")
				}
				for node := range f.lacksQuorum {
					f.lacksQuorum[node].Store(true)
				}
				f.SetLinks(fanouttest.LinkDown, 1, 2, 3, 5, 6)
				f.SetLinks(fanouttest.LinkDown, 4, 2, 3, 5, 6)
				time.Sleep(time.Second)
				if connectsFirst {
					assert.Less(t, feed.takeStatistics().peakPictureAge, 220*time.Millisecond)
				} else {
					feed = f.newViewer(lanKbps).openFeed(1)
				}
				time.Sleep(3 * time.Second)
				assert.Equal(t, client.MarkLive, feed.Mark())
			}))
		})
	}
}

func TestViewerKeepsItsNodeThroughAnOutageOfItsOwnLink(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		viewer, feed := startStandbyViewer(f)
		viewer.link.delay.Store(int64(20 * time.Millisecond))
		viewer.link.kbps.Store(0)
		time.Sleep(600 * time.Millisecond)
		viewer.link.kbps.Store(lanKbps)
		time.Sleep(5 * time.Second)
		assert.Zero(t, feed.takeStatistics().gapCount)
		assert.EqualValues(t, 1, f.getStandbyCount(1)+f.getStandbyCount(2)+f.getStandbyCount(3))
	})
}

func TestStandbyConnectionsYieldToViewers(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		f.listeners["localhost:3"].cancel()
		for range maxConnections {
			f.newViewer(lanKbps).openFeed(1)
		}
		time.Sleep(5 * time.Minute)
		assert.EqualValues(t, maxConnections, f.handlers[1].CountFeeds())
		assert.EqualValues(t, maxConnections-1, f.getStandbyCount(2))
	})
}

func TestMovedViewersMissNoFrame(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		var feeds []*testFeed
		for range 3 {
			viewer := f.newViewer(lanKbps)
			feeds = append(feeds, viewer.openFeed(1), viewer.openFeed(1))
		}
		time.Sleep(200 * time.Millisecond)
		assert.Zero(t, f.handlers[1].MoveViewers(9, 6), "an unknown node")
		assert.Equal(t, 4, f.handlers[1].MoveViewers(2, 4))
		time.Sleep(5 * time.Second)
		assert.Equal(t, []int{2, 4, 0}, []int{f.handlers[1].CountFeeds(), f.handlers[2].CountFeeds(), f.handlers[3].CountFeeds()})
		for _, feed := range feeds {
			statistics := feed.takeStatistics()
			assert.Zero(t, statistics.gapCount)
			assert.Less(t, statistics.peakPictureAge, 50*time.Millisecond)
		}
	})
}
