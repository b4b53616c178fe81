package fanout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

// smallCacheBytes holds one GOP of a watched camera, and 40 frames of an unwatched one only without their keyframe.
const smallCacheBytes = 400 << 10

// recordFrames stores and publishes the frames with indexes [start, end) on node 1, at the frame rate.
func recordFrames(c *fanouttest.Cluster, start, end int) {
	for index := start; index < end; index++ {
		delivery := fanouttest.NewDelivery(camera, index)
		delivery.CaptureTime = media.NewTimestamp(time.Now())
		c.Store.AddFrame(delivery.Frame)
		c.Hubs[1].Publish(1, delivery)
		time.Sleep(fanouttest.FrameInterval)
	}
}

// requireSequences checks that viewer has exactly the frames with indexes [start, end), each dated no later than its capture.
func requireSequences(t *testing.T, viewer *fanout.Viewer, start, end int) {
	t.Helper()
	items := takeItems(viewer)
	require.Len(t, items, end-start)
	for offset, item := range items {
		require.Equal(t, first+media.Sequence(start+offset), item.Frame.Sequence)
		require.Equal(t, fanouttest.NewDelivery(camera, start+offset).Payload, item.Frame.Payload)
		trueAge, statedAge := media.NewTimestamp(time.Now()).Sub(item.Frame.CaptureTime), media.Now().Sub(item.EarliestCapture)
		require.InDelta(t, trueAge, statedAge, float64(10*time.Microsecond))
	}
}

func TestJoinReadsTheEvictedStartOfTheGOP(t *testing.T) {
	// Node 1 is the owner, node 2 a member, and node 5 subscribes through node 2.
	for _, node := range []mesh.NodeID{1, 2, 5} {
		t.Run(fmt.Sprint("node ", node), func(t *testing.T) {
			fanouttest.RunSites(t, smallCacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
				c.SetMembers(camera, 1, 1, 2, 3)
				recordFrames(c, 0, 50)
				require.Positive(t, c.GetMetric(1, "evicted_frames_total"))
				c.Store.ReadDelay.Store(int64(50 * time.Millisecond))
				viewer := openViewer(c.Hubs[node], fanout.Subscription{})
				require.Empty(t, takeItems(viewer))
				recordFrames(c, 50, 52)
				requireSequences(t, viewer, 0, 52)
				requireSequences(t, openViewer(c.Hubs[node], fanout.Subscription{}), 0, 52)
				assert.Equal(t, 1.0, c.GetMetric(1, "gop_reads_total"))
			})
		})
	}
}

func TestResumingViewerContinuesWithinTheEvictedStart(t *testing.T) {
	fanouttest.Run(t, smallCacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		recordFrames(c, 0, 50)
		requireSequences(t, openViewer(c.Hubs[2], resumeAfter(4)), 5, 50)
	})
}

func TestNewOwnerReadsAGOPWhoseKeyframeItNeverCached(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		for index := range 20 {
			c.Store.AddFrame(fanouttest.NewDelivery(camera, index).Frame)
		}
		viewer := openViewer(c.Hubs[2], fanout.Subscription{})
		c.PublishFrames(camera, 1, 1, 20, 22)
		requireFrames(t, viewer, 0, 0, 22)
	})
}

func TestViewerStartsAtTheNextKeyframeIfTheStoreFails(t *testing.T) {
	for name, impairStore := range map[string]func(*fanouttest.Store){
		"stalled": func(store *fanouttest.Store) { store.ReadDelay.Store(int64(time.Hour)) },
		"damaged picture": func(store *fanouttest.Store) {
			damaged := fanouttest.NewDelivery(camera, 1).Frame
			damaged.Flags |= media.FlagDamaged
			store.AddFrame(damaged)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fanouttest.Run(t, smallCacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
				c.SetRoute(camera, 1, 1)
				recordFrames(c, 0, 50)
				impairStore(&c.Store)
				viewer := openViewer(c.Hubs[2], fanout.Subscription{})
				recordFrames(c, 50, 61)
				requireSequences(t, viewer, 60, 61)
				time.Sleep(2 * time.Second)
				assert.Equal(t, 1.0, c.GetMetric(1, "failed_gop_reads_total"))
			})
		})
	}
}

func TestNodeThatEvictedAWatchedGOPFetchesItAgain(t *testing.T) {
	fanouttest.Run(t, smallCacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		const otherCamera = camera + 1
		c.SetRoute(camera, 1, 1)
		earlier := openViewer(c.Hubs[2], fanout.Subscription{})
		recordFrames(c, 0, 20)
		requireSequences(t, earlier, 0, 20)
		c.Hubs[2].SetAlerted([]media.CameraID{otherCamera})
		c.PublishFrames(otherCamera, 1, 2, 0, 30)
		recordFrames(c, 20, 36)
		requireSequences(t, earlier, 20, 36)
		require.Positive(t, c.GetMetric(2, "evicted_frames_total"))
		c.Hubs[2].SetAlerted(nil)
		c.Hubs[2].RemoveCamera(otherCamera)
		time.Sleep(300 * time.Millisecond)
		requireSequences(t, openViewer(c.Hubs[2], fanout.Subscription{}), 0, 36)
		recordFrames(c, 36, 38)
		requireSequences(t, earlier, 36, 38)
	})
}
