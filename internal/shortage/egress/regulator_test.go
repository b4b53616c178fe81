package egress_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

const megabit = 1e6 / 8

// port is a fluid model of one node's port with a drop-tail queue, in a closed loop with a Regulator.
type port struct {
	capacity, meshRate, demand float64
	// lowRateRatio is the size of the low rate relative to the main video.
	lowRateRatio float64
	queueLimit   time.Duration
	// editSample adds signs that have another cause than the queue.
	editSample func(*egress.Sample)

	regulator egress.Regulator
	now       media.Instant
	limit     egress.Limit
	queue     time.Duration
}

// result describes a period of a port's run.
type result struct {
	// congestedShare is the part of the time with a full queue, or one of over 100 ms.
	congestedShare, meanViewerRate, minViewerRate float64
	// refusesViewers is set if LowRateBudget was ever finite.
	refusesViewers bool
}

func newPort() *port {
	return &port{capacity: 100 * megabit, meshRate: 25 * megabit, demand: 150 * megabit, lowRateRatio: 0.2,
		queueLimit: 200 * time.Millisecond, now: media.Instant(time.Hour)}
}

func (p *port) run(duration time.Duration) result {
	stepCount := int(duration / egress.Interval)
	total := result{minViewerRate: math.Inf(1)}
	for range stepCount {
		p.now = p.now.Add(egress.Interval)
		viewerRate := p.demand
		if p.limit.Pace > 0 {
			viewerRate = min(viewerRate, max(p.limit.FullRateBudget, min(p.demand*p.lowRateRatio, p.limit.LowRateBudget)))
			total.refusesViewers = total.refusesViewers || !math.IsInf(p.limit.LowRateBudget, 1)
		}
		load := (viewerRate + p.meshRate) / p.capacity
		p.queue = min(max(p.queue+time.Duration((load-1)*float64(egress.Interval)), 0), p.queueLimit)
		sample := egress.Sample{ViewerRate: viewerRate, MeshRate: p.meshRate, Demand: p.demand, LowRateDemand: p.demand * p.lowRateRatio, Load: viewerRate,
			Feeds: egress.FeedCounts{TotalCount: 60, CameraCount: 20, CrowdCount: 30}, SentRate: viewerRate, UrgentRate: p.meshRate / 2, ViewerCount: 60, ViewerDelay: p.queue, PeerDelay: p.queue}
		if p.queue > 0 {
			sample.ViewerRate, sample.MeshRate = viewerRate/load, p.meshRate/load
		}
		if p.queue == p.queueLimit {
			sample.PeerLoss = 1 - 1/load
		}
		if p.editSample != nil {
			p.editSample(&sample)
		}
		p.limit = p.regulator.Update(p.now, sample)
		if p.queue >= min(p.queueLimit, 100*time.Millisecond) {
			total.congestedShare += 1 / float64(stepCount)
		}
		total.meanViewerRate += viewerRate / float64(stepCount)
		total.minViewerRate = min(total.minViewerRate, viewerRate)
	}
	return total
}

func TestCrowdUsesMostOfThePortWithoutAQueue(t *testing.T) {
	for _, queueLimit := range []time.Duration{3 * time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(fmt.Sprint(queueLimit), func(t *testing.T) {
			p := newPort()
			p.queueLimit = queueLimit
			p.run(300 * time.Millisecond)
			assert.True(t, p.regulator.IsLimiting())
			assert.True(t, p.regulator.HasViewerQueue())
			steady := p.run(10 * time.Minute)
			assert.Less(t, steady.congestedShare, 0.05)
			assert.Greater(t, steady.meanViewerRate, 0.7*(p.capacity-p.meshRate))
		})
	}
}

func TestLimitFollowsTheCapacityDownAndEndsWithTheShortage(t *testing.T) {
	p := newPort()
	p.meshRate = 8 * megabit
	p.run(10 * time.Second)
	p.capacity = 30 * megabit
	p.run(3 * time.Second)
	assert.Less(t, p.run(time.Minute).congestedShare, 0.05)
	p.capacity = 1000 * megabit
	p.run(45 * time.Second)
	assert.Zero(t, p.limit)
	assert.False(t, p.regulator.HasViewerQueue())
}

func TestSignsOfOtherCausesStartNoLimit(t *testing.T) {
	const delay = 300 * time.Millisecond
	stepCount := 0
	for name, editSample := range map[string]func(*egress.Sample){
		"slow peers":       func(s *egress.Sample) { s.PeerDelay = delay },
		"few slow viewers": func(s *egress.Sample) { s.ViewerDelay, s.ViewerCount = delay, 15 },
		"cameras fill the port": func(s *egress.Sample) {
			s.PeerDelay, s.ViewerDelay, s.MeshRate = delay, delay, 1.5*s.ViewerRate
		},
		"the cameras are limited and the viewers are no crowd": func(s *egress.Sample) {
			if s.Feeds.CrowdCount, s.MeshRate = 5, 1.5*s.SentRate; stepCount > 100 {
				s.PeerDelay, s.ViewerDelay, s.MeshRate = delay, delay, 0.4*s.SentRate
			}
			stepCount++
		},
		"the node receives each feed that it sends": func(s *egress.Sample) {
			s.PeerDelay, s.ViewerDelay, s.Feeds = delay, delay, egress.FeedCounts{TotalCount: 25, CameraCount: 18, CrowdCount: 1}
		},
		"acks arrive in a burst": func(s *egress.Sample) {
			s.PeerDelay, s.ViewerDelay, s.MeshRate, s.ViewerRate = delay, delay, 1.5*s.SentRate, 2*s.SentRate
		},
		"cameras have just been limited": func(s *egress.Sample) {
			if s.MeshRate = 2 * s.ViewerRate; stepCount > 100 && stepCount < 115 {
				s.PeerDelay, s.ViewerDelay, s.MeshRate = delay, delay, s.MeshRate/2
			}
			stepCount++
		},
		"one keyframe delays the viewers": func(s *egress.Sample) {
			if stepCount++; stepCount%40 < 10 {
				s.ViewerDelay = delay
			}
		},
		"the process pauses": func(s *egress.Sample) {
			if stepCount++; stepCount%40 < 6 {
				s.PeerDelay, s.ViewerDelay = delay, delay
			}
			if stepCount%40 == 0 {
				s.PollDelay = delay
			}
		},
		"the node lacks CPU": func(s *egress.Sample) {
			s.PollDelay, s.PeerDelay, s.ViewerDelay, s.HasMeshBacklog, s.PeerLoss = 30*time.Millisecond, 80*time.Millisecond, delay, true, 0.05
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPort()
			p.capacity, p.editSample, stepCount = 1000*megabit, editSample, -1
			assert.Equal(t, p.demand, p.run(time.Minute).minViewerRate)
		})
	}
}

func TestDelayThatCutsDoNotEndIsTolerated(t *testing.T) {
	p := newPort()
	p.capacity = 1000 * megabit
	p.editSample = func(s *egress.Sample) { s.PeerDelay, s.ViewerDelay = 100*time.Millisecond, 100*time.Millisecond }
	assert.Greater(t, p.run(4500*time.Millisecond).minViewerRate, 0.4*p.demand)
	assert.Zero(t, p.limit)
	assert.False(t, p.regulator.HasViewerQueue(), "the peers may find the node degraded")
	assert.Equal(t, p.demand, p.run(10*time.Minute).minViewerRate)

	p.capacity = 100 * megabit
	p.editSample = func(s *egress.Sample) {
		s.PeerDelay, s.ViewerDelay = s.PeerDelay+100*time.Millisecond, s.ViewerDelay+100*time.Millisecond
	}
	assert.Less(t, p.run(time.Minute).congestedShare, 0.05)
}

func TestSingleDisturbanceRefusesNoViewer(t *testing.T) {
	p := newPort()
	p.capacity = 1000 * megabit
	p.editSample = func(s *egress.Sample) { s.PeerDelay, s.ViewerDelay = 100*time.Millisecond, 100*time.Millisecond }
	p.run(400 * time.Millisecond)
	assert.True(t, p.regulator.IsLimiting())
	p.editSample = nil
	assert.False(t, p.run(15*time.Second).refusesViewers)
	assert.Equal(t, p.demand, p.run(time.Minute).minViewerRate)
	assert.Zero(t, p.limit)
}

func TestBusyNodeStillFindsItsFullPort(t *testing.T) {
	p := newPort()
	p.editSample = func(s *egress.Sample) { s.PollDelay = 25 * time.Millisecond }
	p.run(time.Second)
	assert.Less(t, p.run(time.Minute).congestedShare, 0.1)
}

func TestCapacityReturnsSoonAfterAStallOfTheNetwork(t *testing.T) {
	p := newPort()
	p.run(5 * time.Second)
	before := p.limit.Pace
	p.editSample = func(s *egress.Sample) {
		s.PeerDelay, s.ViewerDelay, s.ViewerRate, s.MeshRate = time.Second, time.Second, s.ViewerRate/4, s.MeshRate/8
	}
	p.run(1500 * time.Millisecond)
	assert.Less(t, p.limit.Pace, before/2)
	p.editSample = nil
	p.run(6 * time.Second)
	assert.Greater(t, p.limit.Pace, 0.75*before)
}

func TestOnlyALastingCongestionTakesFrames(t *testing.T) {
	p, stepCount := newPort(), 0
	p.capacity, p.lowRateRatio = 1000*megabit, 1
	p.editSample = func(s *egress.Sample) {
		if stepCount++; stepCount%30 < 16 {
			s.PeerDelay, s.ViewerDelay, s.ViewerRate = 200*time.Millisecond, 200*time.Millisecond, s.ViewerRate/2
		}
	}
	assert.Equal(t, p.demand, p.run(time.Minute).minViewerRate, "stalls of 800 ms")

	p = newPort()
	p.lowRateRatio = 1
	p.run(3 * time.Second)
	steady := p.run(10 * time.Minute)
	assert.True(t, steady.refusesViewers)
	assert.Less(t, steady.congestedShare, 0.05)
	assert.Greater(t, steady.meanViewerRate, 0.7*(p.capacity-p.meshRate))
}

func TestViewersOfManyCamerasAreLimitedIfTheyFarExceedTheMesh(t *testing.T) {
	p := newPort()
	p.editSample = func(s *egress.Sample) { s.Feeds.CrowdCount = 0 }
	p.run(time.Second)
	assert.Less(t, p.run(10*time.Minute).congestedShare, 0.1)
}
