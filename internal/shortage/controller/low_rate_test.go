package controller

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestFeedsWithTheFewestViewersInTheClusterFallToTheLowRateFirstAndAlertedOnesLast(t *testing.T) {
	const cameraCount, watchedPerNode = nodeCount * camerasPerNode, camerasPerNode / 3
	// The totals are distinct, and in neither the order of the IDs nor that of one node's counts.
	viewerCounts := map[media.CameraID]int{}
	for id := range media.CameraID(cameraCount) {
		if buildCamera(id).Demand != 0 {
			viewerCounts[id] = 2 + int(id)*77%cameraCount
		}
	}
	const alertedCamera = 0 // It has the fewest viewers.
	countOwnersViewers := func(id media.CameraID) int { return 1 + int(id)*31%(viewerCounts[id]-1) }
	addCongestionAndViewers := func(_ NodeID, path *Path, feed *Feed) {
		path.GapCount, path.Delay = 6, 200*time.Millisecond
		// Each node also serves the watched cameras of another, in place of the feeds of some unwatched ones.
		switch remote := (feed.Camera + camerasPerNode + watchedPerNode) % cameraCount; {
		case feed.ViewerCount > 0:
		case feed.IsWatched:
			feed.ViewerCount, feed.IsAlerted = countOwnersViewers(feed.Camera), feed.Camera == alertedCamera
		case viewerCounts[remote] > 0:
			*feed = Feed{Camera: remote, IsWatched: true, ViewerCount: viewerCounts[remote] - countOwnersViewers(remote)}
		}
	}
	expectedOrder := slices.SortedFunc(maps.Keys(viewerCounts), func(a, b media.CameraID) int { return cmp.Compare(viewerCounts[a], viewerCounts[b]) })
	expectedOrder = append(expectedOrder[1:], alertedCamera)

	c := newTestCluster(t)
	var forcedCounts []int
	for range 5 * time.Second / Interval {
		c.run(t, Interval, addCongestionAndViewers)
		forced := slices.DeleteFunc(slices.Clone(expectedOrder), func(id media.CameraID) bool { return !c.limits[id].ForcesLowRate })
		require.Equal(t, expectedOrder[:len(forced)], forced)
		forcedCounts = append(forcedCounts, len(forced))
	}
	steps := slices.Compact(forcedCounts)
	require.IsIncreasing(t, steps)
	require.Greater(t, len(steps), 3, "counts of feeds at the low rate: %v", steps)
	require.Equal(t, len(expectedOrder), steps[len(steps)-1])
}
