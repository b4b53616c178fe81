package sim

import (
	"context"
	"slices"
	"sync"

	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
)

// siteLinks holds the links between a scenario's sites. It is safe for concurrent use.
type siteLinks struct {
	spec  *scenario.Scenario
	links [][]link.SiteLink // By the sending and the receiving site.

	mutex        sync.Mutex
	activeEvents []*scenario.Event
}

// newSiteLinks returns nil if nothing ever delays, limits or cuts traffic between sites, which then needs no proxy.
func newSiteLinks(spec *scenario.Scenario) *siteLinks {
	if !spec.HasSiteLinks() {
		return nil
	}
	s := &siteLinks{spec: spec}
	for range spec.Sites.Count {
		s.links = append(s.links, make([]link.SiteLink, spec.Sites.Count))
	}
	s.changeEvents(func() {})
	return s
}

// findLink returns the link between two nodes, or nil if they share a site.
func (s *siteLinks) findLink(fromNode, toNode int) *link.SiteLink {
	from, to := s.spec.GetSite(fromNode), s.spec.GetSite(toNode)
	if from == to {
		return nil
	}
	return &s.links[from][to]
}

func (s *siteLinks) hasRateLimit() bool {
	return s.spec.Sites.MbitS != nil ||
		slices.ContainsFunc(s.spec.Events, func(event scenario.Event) bool { return event.Type == scenario.SiteLink && event.MbitS != nil })
}

// changeEvents calls change, which may modify activeEvents, and applies them. Where events overlap, delays add, and the
// lowest of their rates replaces the link's own.
func (s *siteLinks) changeEvents(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	for from, row := range s.links {
		for to := range row {
			delayMs, bytesPerSecond := s.spec.Sites.RoundTripMs/2, 0.0
			var rates []float64
			for _, event := range s.activeEvents {
				if slices.Contains(event.Sites, from) && slices.Contains(event.Sites, to) {
					if delayMs += event.ExtraDelayMs; event.MbitS != nil {
						rates = append(rates, *event.MbitS)
					}
				}
			}
			if len(rates) > 0 {
				bytesPerSecond = scenario.BytesPerSecond(slices.Min(rates) * 1000)
			} else if s.spec.Sites.MbitS != nil {
				bytesPerSecond = scenario.BytesPerSecond(*s.spec.Sites.MbitS * 1000)
			}
			row[to].SetConditions(scenario.Milliseconds(delayMs), bytesPerSecond)
		}
	}
}

// runSiteLinkEvent changes the link between two sites for the action's duration.
func (r *localRun) runSiteLinkEvent(ctx context.Context, action plan.Action) (err error) {
	heal, links, start := func() {}, r.siteLinks, r.clock.now()
	if action.IsCut {
		if heal, err = r.cluster.Separate(r.listSiteNodes(action.Sites[0]), r.listSiteNodes(action.Sites[1])); err != nil {
			return err
		}
	}
	end := getFaultEnd(action, start)
	links.changeEvents(func() {
		links.activeEvents = append(links.activeEvents, &action.Event)
		r.history.LinkFaults = append(r.history.LinkFaults, &history.LinkFault{Sites: [2]int(action.Sites), Start: start, End: end})
	})
	r.printProgress("%s of sites %v at %.1f s", action.Type, action.Sites, start.Sub(r.plan.Measured.Start).Seconds())
	if r.waitWithinDrain(ctx, end) {
		heal()
		links.changeEvents(func() {
			links.activeEvents = slices.DeleteFunc(links.activeEvents, func(event *scenario.Event) bool { return event == &action.Event })
		})
	}
	return nil
}
