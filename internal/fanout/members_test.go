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

// replicateFrames publishes the frames with indexes [start, end) at the frame rate: on the acceptors, and then on owner.
func replicateFrames(c *fanouttest.Cluster, epoch media.Epoch, start, end int, owner mesh.NodeID, acceptors ...mesh.NodeID) {
	for index := start; index < end; index++ {
		for _, acceptor := range acceptors {
			c.Hubs[acceptor].PublishAccepted(epoch, fanouttest.NewDelivery(camera, index))
		}
		synctest.Wait()
		c.PublishFrames(camera, epoch, owner, index, index+1)
		time.Sleep(fanouttest.FrameInterval)
	}
}

func countBytesBetweenSites(c *fanouttest.Cluster) (byteCount int) {
	for first := range c.Hubs {
		for second := range c.Hubs {
			if first < second && second-first != fanouttest.NodeCount {
				byteCount += c.GetByteCount(first, second)
			}
		}
	}
	return byteCount
}

func resumeAfter(index int) fanout.Subscription {
	return fanout.Subscription{After: media.SeriesSequences{first + media.Sequence(index)}}
}

func TestNoReplicatedFrameCrossesBetweenSitesAgain(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		c.PublishFrames(camera, 1, 1, 0, 10)
		var viewers []*fanout.Viewer
		for _, hub := range c.Hubs {
			viewers = append(viewers, openViewer(hub, fanout.Subscription{}))
		}
		joinBytes := countBytesBetweenSites(c)
		assert.InEpsilon(t, 2*(fanouttest.KeyframeSize+9*fanouttest.DeltaSize), joinBytes, 0.05, "one GOP to each other site")
		replicateFrames(c, 1, 10, 35, 1, 2, 3)
		assert.Less(t, countBytesBetweenSites(c)-joinBytes, fanouttest.DeltaSize)
		for _, viewer := range viewers {
			requireFrames(t, viewer, 0, 0, 35)
		}
	})
}

func TestViewerGetsAFrameBeforeTheOwnerReleasesIt(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		viewer := openViewer(c.Hubs[5], fanout.Subscription{})
		replicateFrames(c, 1, 0, 5, 1, 2, 3)
		requireFrames(t, viewer, 0, 0, 5)
		c.Hubs[2].PublishAccepted(1, fanouttest.NewDelivery(camera, 5))
		requireFrames(t, viewer, 5, 5, 6)
		assert.Zero(t, c.Hubs[3].StreamCount(), "a member without readers caches nothing")
	})
}

func TestMemberFetchesTheFramesThatReplicationLeftOut(t *testing.T) {
	for name, skippedEnd := range map[string]int{"two frames": 12, "most of a second": 30} {
		t.Run(name, func(t *testing.T) {
			fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
				c.SetMembers(camera, 1, 1, 2, 3)
				c.PublishFrames(camera, 1, 1, 0, 5)
				replicateFrames(c, 1, 5, 8, 1, 2, 3)
				viewer := openViewer(c.Hubs[6], fanout.Subscription{})
				replicateFrames(c, 1, 8, 10, 1, 2, 3)
				requireFrames(t, viewer, 0, 0, 10)
				replicateFrames(c, 1, 10, skippedEnd, 1, 2)
				replicateFrames(c, 1, skippedEnd, skippedEnd+1, 1, 2, 3)
				requireFrames(t, viewer, 10, 10, skippedEnd+1)
				byteCount := c.GetByteCount(1, 3)
				replicateFrames(c, 1, skippedEnd+1, 50, 1, 2, 3)
				requireFrames(t, viewer, skippedEnd+1, skippedEnd+1, 50)
				assert.Less(t, c.GetByteCount(1, 3)-byteCount, fanouttest.DeltaSize)
			})
		})
	}
}

func TestGapOfTheCameraPassesAMember(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		viewer := openViewer(c.Hubs[5], fanout.Subscription{})
		replicateFrames(c, 1, 0, 5, 1, 2, 3)
		requireFrames(t, viewer, 0, 0, 5)
		replicateFrames(c, 1, 60, 63, 1, 2, 3)
		requireFrames(t, viewer, 5, 60, 63)
	})
}

func TestFailedSourceDelaysFramesUntilItIsLate(t *testing.T) {
	for name, test := range map[string]struct {
		peers []mesh.NodeID
		// delayedCount is the number of frames after which the viewer has caught up.
		delayedCount int
	}{
		"stalled":                       {[]mesh.NodeID{1, 3, 4, 5, 6}, 7},
		"cut off from the owner's site": {[]mesh.NodeID{1, 4}, 7},
		"cut off from the members":      {[]mesh.NodeID{1, 3}, 17},
	} {
		peers, end := test.peers, 10+test.delayedCount
		t.Run(name, func(t *testing.T) {
			fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
				c.SetMembers(camera, 1, 1, 2, 3)
				viewer := openViewer(c.Hubs[5], fanout.Subscription{})
				replicateFrames(c, 1, 0, 10, 1, 2, 3)
				requireFrames(t, viewer, 0, 0, 10)
				c.SetLinks(fanouttest.LinkDown, 2, peers...)
				replicateFrames(c, 1, 10, end, 1, 3)
				requireFrames(t, viewer, 10, 10, end)
				assert.False(t, viewer.NeedsOtherNode())

				c.SetLinks(fanouttest.LinkUp, 2, peers...)
				for index := end; index < 200; index++ {
					replicateFrames(c, 1, index, index+1, 1, 2, 3)
					requireFrames(t, viewer, index, index, index+1)
				}
				byteCount := countBytesBetweenSites(c)
				replicateFrames(c, 1, 200, 220, 1, 2, 3)
				assert.Less(t, countBytesBetweenSites(c)-byteCount, fanouttest.DeltaSize, "the viewer's site serves it again")
			})
		})
	}
}

func TestViewerIsRedirectedOnlyWithoutARouteThroughTheMembers(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		viewer := openViewer(c.Hubs[5], fanout.Subscription{})
		for _, node := range []mesh.NodeID{2, 5} {
			c.SetLinks(fanouttest.LinkDown, node, 1, 4)
		}
		replicateFrames(c, 1, 0, 25, 1, 3)
		requireFrames(t, viewer, 0, 0, 25)
		assert.False(t, viewer.NeedsOtherNode())
		c.SetLinks(fanouttest.LinkDown, 3, 2, 5)
		time.Sleep(time.Second)
		assert.True(t, viewer.NeedsOtherNode())
	})
}

func TestSubscriptionOutlastsATakeover(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		viewers := []*fanout.Viewer{openViewer(c.Hubs[5], fanout.Subscription{}), openViewer(c.Hubs[6], fanout.Subscription{})}
		replicateFrames(c, 1, 0, 10, 1, 2, 3)
		c.SetLinks(fanouttest.LinkDown, 1, 2, 3, 5, 6)
		time.Sleep(300 * time.Millisecond)
		c.Hubs[2].SetMembers(camera, 2, 2, 3, 1)
		c.Hubs[3].SetMembers(camera, 2, 2, 3, 1)
		replicateFrames(c, 2, 10, 12, 2, 3)
		for _, viewer := range viewers {
			assert.EqualValues(t, 2, requireFrames(t, viewer, 0, 0, 12)[11].Epoch)
		}
		assert.Zero(t, c.GetMetric(5, "source_changes_total")+c.GetMetric(6, "source_changes_total"))
		c.Hubs[3].PublishAccepted(1, fanouttest.NewDelivery(camera, 12))
		assert.Empty(t, takeItems(viewers[1]), "a frame of the ended epoch")
	})
}

func TestReplacedMemberGetsFramesFromItsSourceAtOnce(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		viewer := openViewer(c.Hubs[3], fanout.Subscription{})
		replicateFrames(c, 1, 0, 10, 1, 2, 3)
		c.SetMembers(camera, 10, 1, 2, 6)
		replicateFrames(c, 10, 10, 12, 1, 2, 6)
		requireFrames(t, viewer, 0, 0, 12)
	})
}

func TestFormerMemberThatMissedTheEpochPassesOnNoFrameUnderItsOwn(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		viewer := openViewer(c.Hubs[5], fanout.Subscription{})
		c.PublishFrames(camera, 1, 1, 0, 3)
		requireFrames(t, viewer, 0, 0, 3)
		c.SetLinks(fanouttest.LinkFull, 1, 2)
		c.Hubs[1].SetMembers(camera, 10, 1, 5, 3)
		c.SetLinks(fanouttest.LinkUp, 1, 2)
		c.PublishFrames(camera, 10, 1, 3, 6)
		items := takeItems(viewer)
		time.Sleep(time.Second / 2)
		items = append(items, takeItems(viewer)...)
		require.Len(t, items, 3)
		for _, item := range items {
			assert.EqualValues(t, 10, item.Epoch)
		}
	})
}

func TestViewerOfAFailedSiteResumesAtTheTakeover(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		replicateFrames(c, 1, 0, 125, 1, 2, 3)
		c.SetLinks(fanouttest.LinkDown, 1, 2, 3, 5, 6)
		time.Sleep(300 * time.Millisecond)
		viewer := openViewer(c.Hubs[6], resumeAfter(110))
		c.PublishFrames(camera, 1, 2, 65, 125)
		c.Hubs[2].SetMembers(camera, 2, 2, 3, 1)
		c.Hubs[3].SetMembers(camera, 2, 2, 3, 1)
		requireFrames(t, viewer, 111, 111, 125)
	})
}

func TestMembersDoNotKeepEachOthersSubscriptions(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		viewers := []*fanout.Viewer{openViewer(c.Hubs[5], fanout.Subscription{}), openViewer(c.Hubs[6], fanout.Subscription{})}
		replicateFrames(c, 1, 0, 10, 1, 2, 3)
		c.SetLinks(fanouttest.LinkDown, 1, 2, 3, 5, 6)
		time.Sleep(time.Second)
		for _, viewer := range viewers {
			viewer.Close()
		}
		time.Sleep(20 * time.Second)
		for node := mesh.NodeID(2); node <= 6; node++ {
			assert.Zero(t, c.Hubs[node].StreamCount(), "node %d", node)
			assert.Zero(t, c.GetMetric(node, "cache_bytes"), "node %d", node)
		}
	})
}

func TestDegradedOwnerKeepsLearningTheDemand(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		c.IsDegraded[1].Store(true)
		for _, node := range []mesh.NodeID{4, 5, 6} {
			openViewer(c.Hubs[node], fanout.Subscription{})
		}
		time.Sleep(10 * time.Second)
		assert.NotZero(t, c.Hubs[1].Demand(camera))
	})
}

// TestNoGapUnderRandomFaultsOfMembers moves viewers between nodes while owners change, replication leaves out
// frames, and single links fail for less than a second.
func TestNoGapUnderRandomFaultsOfMembers(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
				runMemberFaults(t, c, rand.New(rand.NewPCG(seed, 0)))
			})
		})
	}
}

func runMemberFaults(t *testing.T, c *fanouttest.Cluster, random *rand.Rand) {
	const frameCount, roundLength = 900, 45
	drawNode := func() mesh.NodeID { return mesh.NodeID(1 + random.IntN(len(c.Hubs))) }
	epoch, members := media.Epoch(1), []mesh.NodeID{1, 2, 3}
	c.SetMembers(camera, epoch, 1, 2, 3)
	var viewers [3]*fanout.Viewer
	var requests [3]fanout.Subscription
	for index := range viewers {
		viewers[index] = openViewer(c.Hubs[drawNode()], requests[index])
	}
	var link [2]mesh.NodeID
	for frame := range frameCount {
		switch frame % roundLength {
		case 5:
			link = [2]mesh.NodeID{drawNode(), drawNode()}
			c.SetLinks(fanouttest.LinkState(1+random.IntN(2)), link[0], link[1])
		case 15:
			c.SetLinks(fanouttest.LinkUp, link[0], link[1])
		case 30:
			epoch++
			random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
			c.PublishFrames(camera, epoch-1, members[0], max(0, frame-fanouttest.GOPLength), frame)
			for _, member := range members {
				c.Hubs[member].SetMembers(camera, epoch, members[0], members[1], members[2])
			}
		}
		replicateFrames(c, epoch, frame, frame+1, members[0], [][]mesh.NodeID{members[1:2], members[2:], members[1:]}[min(random.IntN(12), 2)]...)
		for index, viewer := range viewers {
			for _, item := range takeItems(viewer) {
				require.Zero(t, item.Gap, "frame %d", frame)
				require.GreaterOrEqual(t, item.Epoch, requests[index].Epoch)
				require.Greater(t, item.Frame.Sequence, requests[index].After[media.SeriesMain])
				requests[index] = fanout.Subscription{Epoch: item.Epoch, After: media.SeriesSequences{item.Frame.Sequence}}
			}
			require.Greater(t, requests[index].After[media.SeriesMain]+30, first+media.Sequence(frame), "frame %d", frame)
			if random.IntN(60) == 0 {
				viewer.Close()
				viewers[index] = openViewer(c.Hubs[drawNode()], requests[index])
			}
		}
	}
}

func TestFramesAvoidASlowLinkBetweenSites(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 3)
		viewers := []*fanout.Viewer{openViewer(c.Hubs[5], fanout.Subscription{}), openViewer(c.Hubs[6], fanout.Subscription{})}
		// From here on, replication over a slow link brings no frame in time.
		requireRoute := func(start int, avoided [2]mesh.NodeID, acceptors ...mesh.NodeID) {
			replicateFrames(c, 1, start, start+20, 1, acceptors...)
			byteCount := c.GetByteCount(avoided[0], avoided[1])
			replicateFrames(c, 1, start+20, start+25, 1, acceptors...)
			assert.Less(t, c.GetByteCount(avoided[0], avoided[1])-byteCount, fanouttest.DeltaSize)
			for _, viewer := range viewers {
				requireFrames(t, viewer, start, start, start+25)
			}
		}
		c.SetLinks(fanouttest.LinkSlow, 2, 1, 4)
		requireRoute(0, [2]mesh.NodeID{1, 2}, 3)
		// If the owner's own link is slow, no member has a better route.
		c.SetLinks(fanouttest.LinkSlow, 3, 1, 4)
		requireRoute(25, [2]mesh.NodeID{2, 3})
	})
}

func TestOutsiderLeavesASourceAcrossASlowLink(t *testing.T) {
	fanouttest.RunSites(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetMembers(camera, 1, 1, 2, 0)
		viewer := openViewer(c.Hubs[6], fanout.Subscription{})
		c.SetLinks(fanouttest.LinkSlow, 6, 1, 4)
		replicateFrames(c, 1, 0, 10, 1, 2)
		byteCount := c.GetByteCount(1, 6)
		replicateFrames(c, 1, 10, 20, 1, 2)
		assert.Equal(t, byteCount, c.GetByteCount(1, 6))
		requireFrames(t, viewer, 0, 0, 20)
	})
}
