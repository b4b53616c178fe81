package egress

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// A node has a crowd if at least minCrowdFeedCount feeds, and 1/crowdDivisor of all, are FeedCounts.CrowdCount.
	minCrowdFeedCount = 8
	crowdDivisor      = 3
	// A crowd is the cause of a congestion if it takes crowdRatio of the mesh's recent rate, and more than the watched video in that.
	crowdRatio       = 0.75
	recentRateMemory = 2 * time.Second
	// Other viewers must take otherRatio of the mesh's rate before limits on cameras have lowered it, and have otherRatio feeds
	// for each of their cameras. Otherwise the node receives about as much for them as it sends.
	otherRatio      = 2
	usualRateMemory = 5 * time.Minute
)

// FeedCounts describes the open feeds of one node.
type FeedCounts struct {
	TotalCount, CameraCount int
	// CrowdCount is the number that follow the first few of their camera.
	CrowdCount int
}

// attribution tells whether viewers or cameras should yield at a congested port.
type attribution struct {
	// These are peaks of Sample.MeshRate, which decay with recentRateMemory and usualRateMemory from observedAt.
	recentMeshRate, usualMeshRate float64
	observedAt                    media.Instant
}

func (a *attribution) isDueToViewers(now media.Instant, sample *Sample) bool {
	elapsed := float64(now.Sub(a.observedAt))
	a.recentMeshRate = max(sample.MeshRate, a.recentMeshRate*math.Exp(-elapsed/float64(recentRateMemory)))
	a.usualMeshRate = max(sample.MeshRate, a.usualMeshRate*math.Exp(-elapsed/float64(usualRateMemory)))
	a.observedAt = now
	if sample.Feeds.CrowdCount >= max(minCrowdFeedCount, sample.Feeds.TotalCount/crowdDivisor) {
		return sample.SentRate > max(crowdRatio*a.recentMeshRate, sample.UrgentRate)
	}
	return sample.SentRate > otherRatio*a.usualMeshRate && sample.Feeds.TotalCount >= otherRatio*sample.Feeds.CameraCount
}
