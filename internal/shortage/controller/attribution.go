package controller

import (
	"maps"
	"slices"

	"example.com/fieldcam/internal/media"
)

// updateScopes gives a congestion to the widest scope that shows it, since it also shows in all narrower ones.
func (c *Controller) updateScopes(now media.Instant) {
	everything := c.getScope(Scope{})
	summaries := make(map[Scope]*summary, len(c.scopes))
	for scope := range c.scopes {
		summaries[scope] = c.mergeReports(scope)
	}
	c.attributeSiteLoss(summaries)
	hasCongestedNode := false
	for _, scope := range slices.SortedFunc(maps.Keys(c.scopes), compareScopes) {
		state, merged := c.scopes[scope], summaries[scope]
		wider := c.listWiderScopes(scope, merged)
		isExplained := slices.ContainsFunc(wider, func(s Scope) bool { return c.scopes[s].congestedCount > 0 })
		switch isCovered := slices.ContainsFunc(wider, func(s Scope) bool { return c.scopes[s].congestedCount > 0 && c.scopes[s].isLimiting }); {
		case scope.Kind == KindDisk:
			state.applyDiskBudget(merged)
		case isCovered:
			state.regulator = regulator{tolerated: state.tolerated}
		case state.isLimiting:
			state.adjustLimits(now, merged)
		case state.detectShortage(scope, merged, &state.own) && (!isExplained || merged.hasPortQueue()):
			c.startLimits(now, scope, wider, summaries)
		}
		if scope.Kind == KindNode && state.isLimiting && state.congestedCount > 0 && everything.isLimiting {
			// A node's queue within a known shortage is no burst, and shows that the wider budget has no room to grow.
			state.mayBeBurstUntil, hasCongestedNode = 0, true
		}
		for index, value := range everything.tolerated {
			state.tolerated[index] = max(state.tolerated[index], value)
		}
	}
	if hasCongestedNode {
		everything.postponeGrowth(now)
	}
	c.updateDeficit(summaries)
}

// startLimits limits scope, or for a node the widest of wider whose paths are as late. One node sees a queue grow before
// the reports of many, which are of different ages, agree on that.
func (c *Controller) startLimits(now media.Instant, scope Scope, wider []Scope, summaries map[Scope]*summary) {
	detector := c.scopes[scope]
	for _, other := range wider {
		state := c.scopes[other]
		delayLevel := summaries[other].computeStartSignal(minStartSampleCount, 0)[uplinkDelayIndex] - state.tolerated[uplinkDelayIndex]
		if scope.Kind == KindNode && !detector.isInCluster && delayLevel > 1 && !state.isLimiting {
			state.congestedCount, state.isInCluster, detector.congestedCount = detector.congestedCount, false, 0
			state.startLimits(now, summaries[other])
			return
		}
	}
	detector.startLimits(now, summaries[scope])
}

// listWiderScopes returns the known scopes whose congestion would also show in scope, widest first. A site has only the
// evidence of its paths, so it explains no lack of CPU.
func (c *Controller) listWiderScopes(scope Scope, merged *summary) []Scope {
	wider := []Scope{{}}
	switch site, isInSite := c.findSite(scope.Node); {
	case scope.Kind == KindEverything:
		return nil
	case scope.Kind == KindNode && isInSite && !merged.lacksCPU():
		wider = append(wider, site)
	case scope.Kind == KindSiteLink:
		wider = append(wider, Scope{Kind: KindSite, Sites: [2]string{scope.Sites[0]}}, Scope{Kind: KindSite, Sites: [2]string{scope.Sites[1]}})
	}
	return slices.DeleteFunc(wider, func(s Scope) bool { return c.scopes[s] == nil })
}

// attributeSiteLoss is attributeLoss for sites. An owner's paths may all enter at its own site, so it needs the merged reports.
func (c *Controller) attributeSiteLoss(summaries map[Scope]*summary) {
	var explained []Scope
	for scope, part := range summaries {
		whole, isPart := Scope{}, scope.Kind == KindSite
		if scope.Kind == KindNode {
			whole, isPart = c.findSite(scope.Node)
		}
		if isPart && summaries[whole] != nil && !c.scopes[whole].isLimiting && summaries[whole].hasLossOnlyIn(&part.evidence) {
			explained = append(explained, whole)
		}
	}
	for _, scope := range explained {
		summaries[scope].GapCount = summaries[scope].ExpectedGapCount
	}
}
