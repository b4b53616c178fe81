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
	diskBudget
	Scope Scope `cbor:"21,keyasint"`
	// NeedsReports asks every node to report this scope.
	NeedsReports bool `cbor:"22,keyasint,omitempty"`
	IsLimiting   bool `cbor:"23,keyasint,omitempty"`
}

// report is the message of a node to its subcluster about the scopes that may be short. It is a CBOR map. The only other one is
// a CBOR array of cellReport.
type report struct {
	Summaries []summary `cbor:"1,keyasint"`
	// ViewerCounts has the maximum for a camera with an open alert, which therefore keeps its full rate longest.
	ViewerCounts map[media.CameraID]uint32 `cbor:"2,keyasint,omitempty"`
	receivedAt   media.Instant
}

// scopeState is what a node keeps of one scope.
type scopeState struct {
	regulator
	own    evidence
	spread spreadMeter
	// gapRatio, in gaps per packet, is a moving average over gapSampleCount intervals with no limits.
	gapRatio       float64
	gapSampleCount int
	// reportUntil ends the reports to the subcluster, and totalUntil the delegate's totals.
	reportUntil, totalUntil media.Instant
}

// HandleMessage takes a message that the Update of another node of this subcluster returned.
func (c *Controller) HandleMessage(now media.Instant, from NodeID, message []byte) error {
	const majorTypeShift, majorTypeArray = 5, 4
	if len(message) > 0 && message[0]>>majorTypeShift == majorTypeArray {
		var cellReports []cellReport
		if err := cbor.Unmarshal(message, &cellReports); err != nil {
			return fmt.Errorf("parse cell reports of %d bytes: %w", len(message), err)
		}
		c.addLocalCells(now, cellReports)
		return nil
	}
	received := &report{receivedAt: now}
	if err := cbor.Unmarshal(message, received); err != nil {
		return fmt.Errorf("parse shortage report of %d bytes: %w", len(message), err)
	}
	c.storeReport(from, received)
	for _, s := range received.Summaries {
		if s.NeedsReports {
			c.getScope(s.Scope).reportUntil = now.Add(reportingDuration)
		}
	}
	return nil
}

func (c *Controller) storeReport(from NodeID, received *report) {
	if c.reports[from] = received; len(received.ViewerCounts) > 0 {
		c.viewerCounts[from] = received
	}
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
			if site, exists := c.findSite(path.Edge); exists {
				c.getScope(site).own.addPath(path, maxGapCount)
			}
		}
	}
	for scope, state := range c.scopes {
		state.spread.addRise(scope, &state.own, state.isLimiting)
	}
	c.collectFeedDelays(everything, cameras, feeds)
	c.collectLinkDelays()
	everything.ShardWaits.addDelay(shardWait)
	everything.PortDelays.addDelay(c.getCameraDelay(c.portDelay, c.hasViewerQueue))
	self := &c.getScope(Scope{Kind: KindNode, Node: c.self}).own
	self.FeedDelays, self.ShardWaits, self.PortDelays = everything.FeedDelays, everything.ShardWaits, everything.PortDelays
}

// collectFeedDelays takes the unwatched feeds too, if the watched ones are too few. The feed of a camera that this node owns
// has waited for its replica, so it is also a sample of the link to that site.
func (c *Controller) collectFeedDelays(everything *evidence, cameras []Camera, feeds []Feed) {
	links := map[media.CameraID]*evidence{}
	for index := range cameras {
		if link, exists := c.findSiteLink(cameras[index].Replica); exists {
			links[cameras[index].ID] = &c.getScope(link).own
		}
	}
	addDelays := func(isWatched bool, allowance time.Duration) {
		for _, feed := range feeds {
			if !feed.HasDelay || feed.IsWatched != isWatched {
				continue
			}
			everything.FeedDelays.addDelay(feed.Delay - allowance)
			if link := links[feed.Camera]; link != nil {
				link.FeedDelays.addDelay(feed.Delay - allowance)
			}
		}
	}
	if addDelays(true, 0); len(everything.FeedDelays) < minSampleCount {
		addDelays(false, batchingAllowance)
	}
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
			// Only the merged reports can tell the loss of a site from that of one of its nodes.
			if scope.Kind != kind && !state.isLimiting && (kind != KindNode || scope.Kind != KindSite) {
				state.own.GapCount = state.own.ExpectedGapCount
			}
		}
		return
	}
}

// buildReport has no summary while no node sees congestion, and then needs no message.
func (c *Controller) buildReport(now media.Instant, cameras []Camera, feeds []Feed) *report {
	c.attributeLoss()
	ownDiskBudget := c.collectDiskBudget()
	own := &report{receivedAt: now, ViewerCounts: map[media.CameraID]uint32{}}
	for _, scope := range slices.SortedFunc(maps.Keys(c.scopes), compareScopes) {
		state := c.scopes[scope]
		s := summary{Scope: scope, evidence: state.own, IsLimiting: state.isLimiting}
		if scope == (Scope{Kind: KindDisk, Node: c.self}) {
			s.diskBudget = ownDiskBudget
		}
		if s.NeedsReports = state.isLimiting || state.own.isSuspect(scope, 1, state.tolerated); s.NeedsReports {
			state.reportUntil = now.Add(reportingDuration)
		}
		if now < state.reportUntil {
			for index := range cameras {
				s.addCamera(scope, c.viewpoint, &cameras[index])
			}
			own.Summaries = append(own.Summaries, s)
		} else if state.own.PathCount == 0 && (scope.Kind != KindSiteLink || len(state.own.FeedDelays)+len(state.own.UplinkDelays) == 0) {
			delete(c.scopes, scope)
		}
	}
	if previous := c.viewerCounts[c.self]; previous != nil && now.Sub(previous.receivedAt) < viewerCountInterval {
		return own
	}
	for _, feed := range feeds {
		if feed.IsAlerted {
			feed.ViewerCount = math.MaxUint16
		}
		if feed.ViewerCount > 0 && len(own.Summaries)+len(c.cells.zones) > 0 {
			own.ViewerCounts[feed.Camera] = uint32(min(feed.ViewerCount, math.MaxUint16))
		}
	}
	return own
}

// mergeReports returns the state of scope on all nodes of all subclusters.
//
// Totals are up to an Interval older than reports, so their delays would hide the growth of a queue. A subcluster that
// sees the congestion too therefore adds its delays only if this one has too few.
func (c *Controller) mergeReports(scope Scope) *summary {
	merged := c.mergeLocalReports(scope)
	if scope.Kind == KindDisk || scope.Kind == KindNode && merged.CameraCount == 0 { // Only the cameras of one subcluster load it.
		return merged
	}
	localCounts := [...]int{len(merged.UplinkDelays), len(merged.FeedDelays)}
	for _, r := range c.outside.reports {
		part, exists := r.findSummary(scope)
		if !exists {
			continue
		}
		if part.NeedsReports && localCounts[0] >= minStartSampleCount {
			part.UplinkDelays = nil
		}
		if part.NeedsReports && localCounts[1] >= minStartSampleCount {
			part.FeedDelays = nil
		}
		merged.addSummary(&part)
	}
	return merged
}

func (c *Controller) mergeLocalReports(scope Scope) *summary {
	merged := &summary{Scope: scope}
	for _, r := range c.reports {
		if part, exists := r.findSummary(scope); exists {
			merged.addSummary(&part)
		}
	}
	return merged
}

func (r *report) findSummary(scope Scope) (summary, bool) {
	for index := range r.Summaries {
		if r.Summaries[index].Scope == scope {
			return r.Summaries[index], true
		}
	}
	return summary{}, false
}

func (s *summary) addSummary(part *summary) {
	s.addEvidence(&part.evidence)
	s.addLoad(&part.load)
	s.IsLimiting = s.IsLimiting || part.IsLimiting
	if part.BudgetKbps > 0 {
		s.diskBudget = part.diskBudget
	}
}
