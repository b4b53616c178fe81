package controller

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

const (
	// reportLifetime covers a report that waits in a congested port's queue.
	reportLifetime = 5 * Interval
	// reportingDuration is how long all nodes report a scope after one has found it congested or has limited it.
	reportingDuration = 2 * time.Second
	// lossMemory is the time constant of a scope's usual loss, and limitedLossMemory replaces it under limits.
	lossMemory, limitedLossMemory = 30 * time.Second, 8 * time.Second
	// A scope with under 1/unaffectedDivisor of the cluster's excess loss has no part in its cause.
	unaffectedDivisor = 4
	// batchingAllowance covers the deliberate waits of unwatched video in the cluster.
	batchingAllowance = 350 * time.Millisecond
	// maxScopeCount bounds the work that cameras with scattered addresses cause.
	maxScopeCount = 256
)

// summary is the state of one scope during one Interval, on one node or on all.
type summary struct {
	evidence
	load
	Scope Scope `cbor:"21,keyasint"`
	// NeedsReports asks every node to report this scope.
	NeedsReports bool `cbor:"22,keyasint,omitempty"`
}

// report is the message of a node about the scopes that may be short. It is a CBOR map. The only other message is
// a CBOR array of cellReport.
type report struct {
	Summaries []summary `cbor:"1,keyasint"`
	// ViewerCounts has the maximum for a camera with an open alert, which therefore keeps its full rate longest.
	ViewerCounts map[media.CameraID]uint16 `cbor:"2,keyasint,omitempty"`
	receivedAt   media.Instant
}

// scopeState is what a node keeps of one scope.
type scopeState struct {
	regulator
	own evidence
	// gapRatio, in gaps per packet, is a moving average over gapSampleCount intervals with no limits.
	gapRatio       float64
	gapSampleCount int
	reportUntil    media.Instant
}

// HandleMessage takes a message that the Update of another node returned.
func (c *Controller) HandleMessage(now media.Instant, from NodeID, message []byte) error {
	var cellReports []cellReport
	if cbor.Unmarshal(message, &cellReports) == nil {
		c.cells.addReports(now, cellReports)
		return nil
	}
	received := &report{receivedAt: now}
	if err := cbor.Unmarshal(message, received); err != nil {
		return fmt.Errorf("parse shortage report of %d bytes: %w", len(message), err)
	}
	c.reports[from] = received
	for _, s := range received.Summaries {
		if s.NeedsReports {
			c.getScope(s.Scope).reportUntil = now.Add(reportingDuration)
		}
	}
	return nil
}

// IsCellMessage reports whether message is a CBOR array, the only form that nodes of commit 8e56d09 can parse.
func IsCellMessage(message []byte) bool {
	const majorTypeShift, majorTypeArray = 5, 4
	return len(message) > 0 && message[0]>>majorTypeShift == majorTypeArray
}

// getScope returns a state that is not kept for a carrier beyond maxScopeCount.
func (c *Controller) getScope(scope Scope) *scopeState {
	state := c.scopes[scope]
	if state == nil {
		if state = new(scopeState); len(c.scopes) < maxScopeCount || scope.Kind != KindCarrier {
			c.scopes[scope] = state
		}
	}
	return state
}

// findSharedGapCount returns the highest GapCount that paths of two cameras reach, and at least 1. No path
// counts for more, so that one faulty camera cannot start limits.
func findSharedGapCount(cameras []Camera) int {
	highest, secondHighest := 1, 1
	for cameraIndex := range cameras {
		gapCount := 0
		for index := range cameras[cameraIndex].Paths {
			gapCount = max(gapCount, cameras[cameraIndex].Paths[index].GapCount)
		}
		highest, secondHighest = max(highest, gapCount), max(secondHighest, min(highest, gapCount))
	}
	return secondHighest
}

// collectEvidence sorts this node's measurements into their scopes.
func (c *Controller) collectEvidence(shardWait time.Duration, cameras []Camera, feeds []Feed) {
	for _, state := range c.scopes {
		state.own = evidence{UplinkDelays: state.own.UplinkDelays[:0]}
	}
	everything, maxGapCount := &c.getScope(Scope{}).own, findSharedGapCount(cameras)
	for cameraIndex := range cameras {
		for index := range cameras[cameraIndex].Paths {
			path := &cameras[cameraIndex].Paths[index]
			everything.addPath(path, maxGapCount)
			c.getScope(Scope{Kind: KindNode, Node: path.Edge}).own.addPath(path, maxGapCount)
			c.getScope(path.findCarrier()).own.addPath(path, maxGapCount)
		}
	}
	for _, feed := range feeds {
		if feed.HasDelay && feed.IsWatched {
			everything.FeedDelays.addDelay(feed.Delay)
		}
	}
	if len(everything.FeedDelays) < minSampleCount {
		for _, feed := range feeds {
			if feed.HasDelay && !feed.IsWatched {
				everything.FeedDelays.addDelay(feed.Delay - batchingAllowance)
			}
		}
	}
	everything.ShardWaits.addDelay(shardWait)
	self := &c.getScope(Scope{Kind: KindNode, Node: c.self}).own
	self.FeedDelays, self.ShardWaits = everything.FeedDelays, everything.ShardWaits
}

func (s *scopeState) updateUsualLoss() {
	packetCount := float64(s.own.PacketCount)
	if !s.isLimiting && packetCount > 0 {
		s.gapSampleCount = min(s.gapSampleCount+1, int(lossMemory/Interval))
		s.gapRatio += (float64(s.own.GapCount)/packetCount - s.gapRatio) / float64(s.gapSampleCount)
	} else if packetCount > 0 && !s.own.hasQueue(1) {
		// Loss that lasts under limits with no queue is radio loss. The bound keeps out the heavy loss of a probe.
		s.gapRatio += min(float64(s.own.GapCount)/packetCount-s.gapRatio, 2*lossThreshold) * float64(Interval) / float64(limitedLossMemory)
	}
	s.own.ExpectedGapCount = uint32(s.gapRatio*packetCount + 0.5)
}

// attributeLoss leaves a loss that only some carriers, or only some nodes, show to the scopes of that kind.
func (c *Controller) attributeLoss() {
	for _, state := range c.scopes {
		state.updateUsualLoss()
	}
	everything := c.getScope(Scope{}).own
	var unaffectedPathCounts [KindCell]uint32
	for scope, state := range c.scopes {
		if state.own.PathCount > 0 && unaffectedDivisor*state.own.computeExcessLoss() < everything.computeExcessLoss() {
			unaffectedPathCounts[scope.Kind] += state.own.PathCount
		}
	}
	for _, kind := range []Kind{KindCarrier, KindNode} {
		if delayRankDivisor*unaffectedPathCounts[kind] < everything.PathCount {
			continue
		}
		for scope, state := range c.scopes {
			if scope.Kind != kind && !state.isLimiting {
				state.own.GapCount = state.own.ExpectedGapCount
			}
		}
		return
	}
}

// buildReport has no summary while no node sees congestion, and then needs no message.
func (c *Controller) buildReport(now media.Instant, cameras []Camera, feeds []Feed) *report {
	c.attributeLoss()
	own := &report{receivedAt: now, ViewerCounts: map[media.CameraID]uint16{}}
	for _, scope := range slices.SortedFunc(maps.Keys(c.scopes), compareScopes) {
		state := c.scopes[scope]
		s := summary{Scope: scope, evidence: state.own}
		if s.NeedsReports = state.isLimiting || state.own.isSuspect(state.tolerated); s.NeedsReports {
			state.reportUntil = now.Add(reportingDuration)
		}
		if now < state.reportUntil {
			for index := range cameras {
				s.addCamera(scope, c.self, &cameras[index])
			}
			own.Summaries = append(own.Summaries, s)
		} else if state.own.PathCount == 0 {
			delete(c.scopes, scope)
		}
	}
	for _, feed := range feeds {
		if feed.IsAlerted {
			feed.ViewerCount = math.MaxUint16
		}
		if feed.ViewerCount > 0 && len(own.Summaries)+len(c.cells.zones) > 0 {
			own.ViewerCounts[feed.Camera] = uint16(min(feed.ViewerCount, math.MaxUint16))
		}
	}
	return own
}

// mergeReports returns the state of scope on all nodes.
func (c *Controller) mergeReports(scope Scope) *summary {
	var merged summary
	for _, r := range c.reports {
		for index := range r.Summaries {
			if part := &r.Summaries[index]; part.Scope == scope {
				merged.addEvidence(&part.evidence)
				merged.addLoad(&part.load)
			}
		}
	}
	return &merged
}
