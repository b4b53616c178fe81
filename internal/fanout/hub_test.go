package fanout_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

func TestOwnerSendsOneStreamPerNode(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		viewers := make([]*fanout.Viewer, 50)
		for index := range viewers {
			viewers[index] = openViewer(c.Hubs[2], fanout.Subscription{})
		}
		c.PublishFrames(camera, 1, 1, 0, 3)
		for _, viewer := range viewers {
			requireFrames(t, viewer, 0, 0, 3)
		}
		assert.InEpsilon(t, fanouttest.KeyframeSize+2*fanouttest.DeltaSize, c.GetByteCount(1, 2), 0.01)
		assert.Zero(t, c.GetByteCount(1, 3))
	})
}

func TestStaleOwnerReachesNoViewer(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		viewer := openViewer(c.Hubs[3], fanout.Subscription{})
		c.PublishFrames(camera, 1, 1, 0, 5)
		requireFrames(t, viewer, 0, 0, 5)
		c.SetLinks(fanouttest.LinkDown, 1, 3) // Node 3 would tell node 1 of the epoch.
		c.Hubs[3].SetMembers(camera, 2, 2, 0, 0)
		c.SetLinks(fanouttest.LinkUp, 1, 3)
		c.PublishFrames(camera, 1, 1, 5, 7)
		c.PublishFrames(camera, 1, 3, 5, 6)
		assert.Empty(t, takeItems(viewer))
		assert.Equal(t, 3.0, c.GetMetric(3, "stale_frames_total"))

		// The new owner learns of its epoch after the subscriber, and publishes its GOP again.
		c.PublishFrames(camera, 2, 2, 0, 6)
		assert.Equal(t, media.Epoch(2), requireFrames(t, viewer, 5, 5, 6)[0].Epoch)
	})
}

func TestPromotedReplicaServesFramesThatOwnerDidNotSend(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		viewer := openViewer(c.Hubs[3], fanout.Subscription{})
		time.Sleep(time.Minute)
		c.PublishFrames(camera, 1, 1, 0, 58)
		requireFrames(t, viewer, 0, 0, 58)
		c.PublishFrames(camera, 1, 2, 52, 62)
		c.SetRoute(camera, 2, 2)
		requireFrames(t, viewer, 58, 58, 62)
	})
}

func TestFramesThatMeshLosesOrRefusesAreSentAgain(t *testing.T) {
	for name, state := range map[string]fanouttest.LinkState{"lost": fanouttest.LinkDown, "refused": fanouttest.LinkFull} {
		t.Run(name, func(t *testing.T) {
			fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
				c.SetRoute(camera, 1, 1)
				viewer := openViewer(c.Hubs[2], fanout.Subscription{})
				c.PublishFrames(camera, 1, 1, 0, 5)
				c.SetLinks(state, 1, 2)
				c.PublishFrames(camera, 1, 1, 5, 10)
				c.SetLinks(fanouttest.LinkUp, 1, 2)
				c.PublishFrames(camera, 1, 1, 10, 11)
				requireFrames(t, viewer, 0, 0, 11)
			})
		})
	}
}

func TestConnectionStateReachesRemoteViewer(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		viewer := openViewer(c.Hubs[2], fanout.Subscription{})
		assert.True(t, viewer.IsOffline(1), "a camera with no owner")
		c.SetRoute(camera, 1, 1)
		for _, connected := range []bool{true, false, true} {
			c.Hubs[1].SetConnected(camera, connected)
			synctest.Wait()
			assert.Equal(t, !connected, viewer.IsOffline(1))
		}
	})
}

func TestUnusedSubscriptionsAndFramesExpire(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		assert.Zero(t, c.Hubs[1].Demand(camera))
		viewer := openViewer(c.Hubs[2], fanout.Subscription{})
		c.PublishFrames(camera, 1, 1, 0, 61)
		time.Sleep(10 * time.Second)
		assert.NotZero(t, c.Hubs[1].Demand(camera))
		viewer.Close()
		time.Sleep(10 * time.Second)
		assert.Zero(t, c.Hubs[1].Demand(camera))
		assert.Zero(t, c.GetMetric(2, "cache_bytes"))
		assert.InEpsilon(t, fanouttest.KeyframeSize, c.GetMetric(1, "cache_bytes"), 0.01)
		time.Sleep(time.Minute)
		assert.Zero(t, c.GetMetric(1, "cache_bytes"))
	})
}

func TestCacheLimitEvictsUnwatchedCamerasFirst(t *testing.T) {
	const limit = 4 << 20
	fanouttest.Run(t, limit, func(t *testing.T, c *fanouttest.Cluster) {
		stalledViewer := openViewer(c.Hubs[1], fanout.Subscription{})
		for index := range fanouttest.GOPLength {
			for published := media.CameraID(1); published <= 50; published++ {
				c.PublishFrames(published, 1, 1, index, index+1)
			}
			require.LessOrEqual(t, c.GetMetric(1, "cache_bytes"), float64(limit))
		}
		assert.Positive(t, c.GetMetric(1, "evicted_frames_total"))
		requireFrames(t, stalledViewer, 0, 0, fanouttest.GOPLength)
	})
}

func TestOnlyViewerResumesWithoutGapFromANearlyFullCache(t *testing.T) {
	const limit, otherCamera = 1 << 20, camera + 1
	fanouttest.Run(t, limit, func(t *testing.T, c *fanouttest.Cluster) {
		c.Hubs[1].SetAlerted([]media.CameraID{otherCamera})
		c.PublishFrames(otherCamera, 1, 1, 0, 105)
		viewer := openViewer(c.Hubs[1], fanout.Subscription{})
		c.PublishFrames(camera, 1, 1, 0, 5)
		requireFrames(t, viewer, 0, 0, 5)
		require.Greater(t, c.GetMetric(1, "cache_bytes"), 0.65*limit)
		viewer.Close()
		c.PublishFrames(camera, 1, 1, 5, 20)
		time.Sleep(500 * time.Millisecond)
		resumed := fanout.Subscription{After: media.SeriesSequences{fanouttest.FirstSequence + 4}}
		requireFrames(t, openViewer(c.Hubs[1], resumed), 5, 5, 20)
	})
}

func TestViewerThatJoinsBesideAResumedOneGetsTheCurrentGOP(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		c.PublishFrames(camera, 1, 1, 0, 10)
		resumed := openViewer(c.Hubs[2], fanout.Subscription{After: media.SeriesSequences{fanouttest.FirstSequence + 4}})
		requireFrames(t, resumed, 5, 5, 10)
		time.Sleep(3 * time.Second)
		requireFrames(t, openViewer(c.Hubs[2], fanout.Subscription{}), 0, 0, 10)
	})
}

func TestCacheCountsTheAllocationThatAnInheritedFrameRetains(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		inherited := fanouttest.NewDelivery(camera, 0)
		inherited.RetainedBytes = 128 << 10
		c.Hubs[1].Publish(1, inherited)
		assert.EqualValues(t, inherited.RetainedBytes, c.GetMetric(1, "cache_bytes"))
		time.Sleep(2 * time.Minute)
		assert.Zero(t, c.GetMetric(1, "cache_bytes"))
	})
}

// TestOrderAndGapsHoldUnderRandomFaults moves a viewer between nodes while owners change, nodes learn
// routes late, links fail and the camera skips frames.
func TestOrderAndGapsHoldUnderRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			fanouttest.Run(t, 1<<20, func(t *testing.T, c *fanouttest.Cluster) {
				items := runRandomFaults(c, rand.New(rand.NewPCG(seed, 0)))
				require.Greater(t, len(items), 100)
				require.True(t, items[0].Frame.IsKeyframe())
				for index, item := range items[1:] {
					previous := items[index]
					require.GreaterOrEqual(t, item.Epoch, previous.Epoch)
					require.Greater(t, item.Frame.Sequence, previous.Frame.Sequence)
					if item.Frame.Sequence == previous.Frame.Sequence+1 {
						require.Zero(t, item.Gap)
						continue
					}
					require.True(t, item.Frame.IsKeyframe())
					require.Equal(t, media.SequenceRange{Start: previous.Frame.Sequence + 1, End: item.Frame.Sequence}, item.Gap)
				}
			})
		})
	}
}

func runRandomFaults(c *fanouttest.Cluster, random *rand.Rand) (items []fanout.Item) {
	drawNode := func() mesh.NodeID { return mesh.NodeID(1 + random.IntN(fanouttest.NodeCount)) }
	epoch, owner, nextIndex := media.Epoch(1), drawNode(), 0
	var request fanout.Subscription
	viewer := openViewer(c.Hubs[drawNode()], request)
	for range 1000 {
		switch draw := random.IntN(100); {
		case draw < 2:
			epoch, owner = epoch+1, drawNode()
			c.PublishFrames(camera, epoch, owner, nextIndex-nextIndex%fanouttest.GOPLength, nextIndex)
		case draw < 4:
			nextIndex += fanouttest.GOPLength - nextIndex%fanouttest.GOPLength
		case draw < 8:
			viewer.Close()
			viewer = openViewer(c.Hubs[drawNode()], request)
		case draw < 15:
			c.SetLinks(fanouttest.LinkState(max(0, random.IntN(8)-5)), drawNode(), drawNode())
		case draw < 35:
			c.Hubs[drawNode()].SetMembers(camera, epoch, owner, 0, 0)
		case draw < 55:
			for _, item := range takeItems(viewer) {
				items, request = append(items, item), fanout.Subscription{Epoch: item.Epoch, After: media.SeriesSequences{item.Frame.Sequence}}
			}
		default:
			c.PublishFrames(camera, epoch, owner, nextIndex, nextIndex+3)
			nextIndex += 3
			time.Sleep(3 * fanouttest.FrameInterval)
		}
		synctest.Wait()
	}
	return items
}
