package plan

import (
	"math"
	"math/rand/v2"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/scenario"
)

// ViewerLinkMTU is the largest IP packet on a viewer's link.
const ViewerLinkMTU = 1400

// Viewer is the plan of one dispatcher.
type Viewer struct {
	Group string
	// NodeOrder is a permutation of the node indexes. The viewer connects to the first.
	NodeOrder []int
	// DownlinkKbps is 0 for an unlimited read rate.
	DownlinkKbps float64
	// Link holds the direction toward the viewer and that from it, or is nil.
	Link *[2]*link.Profile
	// Feeds are in order of their start.
	Feeds []Feed
}

// Feed is one subscription. It ends at the end of capture at the latest.
type Feed struct {
	Interval
	// Camera is an index into Plan.Cameras.
	Camera int
}

// addViewers opens the viewers of each group in the third quarter of warm-up, when every camera
// has started.
func (p *Plan) addViewers() {
	spec := p.Scenario
	choosers := map[string]*feedChooser{}
	for _, group := range spec.Viewers {
		chooser := choosers[group.CameraGroup]
		if chooser == nil {
			chooser = &feedChooser{camerasByRank: p.shuffleCameras(group.CameraGroup, spec.Seed.NewRandom("ranks"))}
			choosers[group.CameraGroup] = chooser
		}
		chooser.setSkew(group.ZipfS)
		for range group.Count {
			random := spec.Seed.Derive("viewer", len(p.Viewers)).NewRandom("feeds")
			viewer := &Viewer{Group: group.Group, NodeOrder: random.Perm(spec.Nodes)}
			if group.DownlinkKbps != nil {
				viewer.DownlinkKbps = group.DownlinkKbps.Draw(random)
			}
			if group.Link != nil {
				viewer.Link = drawViewerLink(*group.Link, spec.Seed.Derive("viewer", len(p.Viewers)))
			}
			start := media.Instant((spec.Warmup / 2).Duration() + drawDuration(spec.Warmup/4, random))
			viewer.Feeds = chooser.drawFeeds(group, Interval{start, p.Measured.End}, random)
			p.Viewers = append(p.Viewers, viewer)
		}
	}
}

// drawViewerLink gives both directions the same parameters, and losses of their own.
func drawViewerLink(spec scenario.ViewerLink, seed scenario.Seed) *[2]*link.Profile {
	const minQueueKB = 2 * ViewerLinkMTU / 1000.0
	random := seed.NewRandom("link")
	kbps := spec.Kbps.Draw(random)
	path := scenario.Path{
		Capacity: scenario.Capacity{Kbps: new(scenario.Fixed(kbps))},
		DelayMs:  scenario.Fixed(spec.DelayMs.Draw(random)), Loss: scenario.Fixed(spec.Loss.Draw(random)), LossBurst: spec.LossBurst,
		QueueKB: max(scenario.BytesPerSecond(kbps)*spec.QueueMs/1e6, minQueueKB), MTU: ViewerLinkMTU,
	}
	return &[2]*link.Profile{link.NewProfile(path, seed.Derive("link", 0), 0), link.NewProfile(path, seed.Derive("link", 1), 0)}
}

func (p *Plan) addJoiningViewers(action Action, camera int, random *rand.Rand) {
	for range action.Count {
		feed := Feed{Interval{action.Start.Add(drawDuration(action.Within, random)), p.Measured.End}, camera}
		if action.Duration != nil {
			feed.End = min(feed.End, feed.Start.Add(action.Duration.Duration()))
		}
		if feed.Start < feed.End {
			p.Viewers = append(p.Viewers, &Viewer{Group: string(action.Type), NodeOrder: random.Perm(p.Scenario.Nodes), Feeds: []Feed{feed}})
		}
	}
}

// ListCamerasByFeedCount returns the indexes of all cameras, the most watched at instant first.
func (p *Plan) ListCamerasByFeedCount(instant media.Instant) []int {
	indexes, feedCounts := make([]int, len(p.Cameras)), make([]int, len(p.Cameras))
	for i := range indexes {
		indexes[i] = i
	}
	for _, viewer := range p.Viewers {
		for _, feed := range viewer.Feeds {
			if feed.Contains(instant) {
				feedCounts[feed.Camera]++
			}
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return feedCounts[b] - feedCounts[a] })
	return indexes
}

// feedChooser assigns cameras to feeds.
type feedChooser struct {
	camerasByRank []int
	weights       []float64 // By rank; nil for round-robin assignment.
	// Initial feeds and replacements take turns separately, so that initial feeds cover all cameras.
	nextInitialRank, nextReplacementRank int
}

func (c *feedChooser) setSkew(exponent float64) {
	c.weights = nil
	if exponent > 0 {
		for rank := range c.camerasByRank {
			c.weights = append(c.weights, math.Pow(float64(rank+1), -exponent))
		}
	}
}

func (c *feedChooser) drawFeeds(group scenario.ViewerGroup, session Interval, random *rand.Rand) []Feed {
	var feeds []Feed
	var openFeeds, openRanks []int
	for i := range group.Feeds {
		rank := c.chooseRank(openRanks, &c.nextInitialRank, random)
		openFeeds, openRanks = append(openFeeds, i), append(openRanks, rank)
		feeds = append(feeds, Feed{session, c.camerasByRank[rank]})
	}
	for now := session.Start; group.SwitchInterval > 0; {
		now = now.Add((group.SwitchInterval * scenario.Seconds(random.ExpFloat64())).Duration())
		if now >= session.End {
			break
		}
		replaced := random.IntN(group.Feeds)
		feeds[openFeeds[replaced]].End = now
		openFeeds[replaced], openRanks[replaced] = len(feeds), c.chooseRank(openRanks, &c.nextReplacementRank, random)
		feeds = append(feeds, Feed{Interval{now, session.End}, c.camerasByRank[openRanks[replaced]]})
	}
	return feeds
}

// chooseRank returns a rank that is not in openRanks, unless there are too few cameras.
func (c *feedChooser) chooseRank(openRanks []int, nextRank *int, random *rand.Rand) int {
	if len(openRanks) >= len(c.camerasByRank) {
		openRanks = nil
	}
	for c.weights == nil {
		rank := *nextRank % len(c.camerasByRank)
		*nextRank++
		if !slices.Contains(openRanks, rank) {
			return rank
		}
	}
	// Weighted reservoir sampling of one item.
	chosen, total := 0, 0.0
	for rank, weight := range c.weights {
		if !slices.Contains(openRanks, rank) {
			if total += weight; random.Float64()*total < weight {
				chosen = rank
			}
		}
	}
	return chosen
}
