package shard

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// maxMeanDelay is the mean wait of datagrams in the cluster above which a shard lacks CPU.
	maxMeanDelay = 2 * batchInterval
	// After each batch, the shed share rises or falls by one of these steps.
	shedShareRise = 0.25
	shedShareFall = 0.01
	// rotationPeriod is the time in which every camera gets its turn.
	rotationPeriod = 16 * time.Second
	// overloadDuration is how long a node counts as overloaded after it has refused live video.
	overloadDuration = 2 * time.Second
)

// shedder turns the time that datagrams wait into a share of cameras that get no credit. Their agents spool
// instead of sending, which also relieves the edges.
type shedder struct {
	// share is that of the cameras whose backfill is paused. What exceeds 1 is the share of the unwatched cameras
	// whose live video is paused too.
	share         float64
	datagramCount int
	totalDelay    time.Duration
}

func (s *shedder) observeDelay(delay time.Duration) {
	s.datagramCount++
	s.totalDelay += max(delay, 0)
}

func (s *shedder) adjustShare() {
	if s.totalDelay > maxMeanDelay*time.Duration(s.datagramCount) {
		s.share = min(s.share+shedShareRise, 2)
	} else {
		s.share = max(s.share-shedShareFall, 0)
	}
	s.datagramCount, s.totalDelay = 0, 0
}

func (s *shedder) isSheddingLive() bool { return s.share > 1 }

// selectPauses gives each camera an evenly spread, rotating rank from 0 to 1, and pauses the lowest ranks.
func (s *shedder) selectPauses(now media.Instant, camera media.CameraID) (pausesBackfill, pausesLive bool) {
	_, rank := math.Modf(float64(camera)*math.Phi + float64(now)/float64(rotationPeriod))
	return rank < s.share, rank < s.share-1
}

func (s *Shard) markOverloaded() { s.group.overloadedUntil.Store(int64(s.now.Add(overloadDuration))) }
