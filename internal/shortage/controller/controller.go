package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Interval is the time between two calls of Controller.Update: about two round trips of a cellular link.
const Interval = 200 * time.Millisecond

// Controller decides the rate limits of one node's cameras.
type Controller struct {
	viewpoint
	congestion                 map[NodeID]Congestion
	portDelay                  time.Duration
	route                      routeFilter
	disk                       diskRegulator
	hasViewerQueue, isDelegate bool
	deficitTime                time.Duration
	outside                    outsideState
	scopes                     map[Scope]*scopeState
	cells                      *cells
	reports                    map[NodeID]*report
	// viewerCounts has, for each node, its latest report that had any.
	viewerCounts map[NodeID]*report
	sentLimits   map[media.CameraID]sentLimit
	updatedAt    media.Instant
	updateCount  int
}

// Effects is the result of an update.
type Effects struct {
	// Messages go to HandleMessage on every other node of the subcluster.
	Messages [][]byte
	// Totals, unless nil, goes to HandleTotals on every node of the other subclusters.
	Totals []byte
	// Limits go to the cameras. A zero limit lifts the previous one.
	Limits map[media.CameraID]wire.RateLimit
}

// Shortage describes a scope whose cameras are limited.
type Shortage struct {
	Scope
	// Position is the center of a KindCell.
	Position media.Position
	// IsInCluster says that video reaches the nodes in time, and waits there.
	IsInCluster bool
	// ReducesQuality says that some watched cameras are held at their low rate.
	ReducesQuality bool
	// Duration is the time from the start of the limits to the latest sign of the bottleneck, less any with spare capacity.
	Duration time.Duration
}

// IsOnNode reports whether the bottleneck is the CPU, port or disk of node.
func (s Shortage) IsOnNode(node NodeID) bool {
	return (s.Kind == KindNode || s.Kind == KindDisk) && s.Node == node || s.Kind == KindEverything && s.IsInCluster
}

// New returns the controller of node self, which limits no camera.
func New(now media.Instant, self NodeID) *Controller {
	return &Controller{
		viewpoint: viewpoint{self: self}, scopes: map[Scope]*scopeState{}, cells: newCells(), reports: map[NodeID]*report{}, updatedAt: now,
		viewerCounts: map[NodeID]*report{},
		outside:      outsideState{reports: map[SubclusterID]*report{}, viewerCounts: map[SubclusterID]*report{}},
	}
}

// Update takes this node's measurements since the previous call, and keeps no reference to them. shardWait is
// the time that it took to collect them, plus a poll interval. That shows a lack of CPU, and not an earlier pause of the process.
func (c *Controller) Update(
	now media.Instant, clusterTime media.Timestamp, shardWait time.Duration, cameras []Camera, feeds []Feed,
) (effects Effects) {
	maps.DeleteFunc(c.reports, func(_ NodeID, r *report) bool { return now.Sub(r.receivedAt) > reportLifetime })
	maps.DeleteFunc(c.viewerCounts, func(_ NodeID, r *report) bool { return now.Sub(r.receivedAt) > viewerCountLifetime })
	c.outside.expireReports(now)
	c.route.observeDelay(now, c.portDelay, len(c.sentLimits) > 0)
	c.collectEvidence(shardWait, cameras, feeds)
	own := c.buildReport(now, cameras, feeds)
	if c.storeReport(c.self, own); len(own.Summaries)+len(own.ViewerCounts) > 0 {
		effects.addMessage(own)
	}
	c.updateScopes(now)
	if c.updateCount++; c.updateCount%int(cellInterval/Interval) == 0 {
		c.updateCells(now, clusterTime, cameras, &effects)
	}
	if c.isDelegate {
		effects.Totals = c.buildTotals(now)
	}
	effects.Limits, c.updatedAt = c.selectDueLimits(cameras), now
	return effects
}

func (e *Effects) addMessage(value any) {
	message, _ := cbor.Marshal(value) // Every field has an encoding.
	e.Messages = append(e.Messages, message)
}

func (c *Controller) updateCells(now media.Instant, clusterTime media.Timestamp, cameras []Camera, effects *Effects) {
	var reports []cellReport
	for index := range cameras {
		if r, isRelevant := newCellReport(clusterTime, cameras[index].ID, &cameras[index].Status, cameras[index].Demand); isRelevant {
			reports = append(reports, r)
		}
	}
	if len(reports) > 0 {
		effects.addMessage(reports)
	}
	c.addLocalCells(now, reports)
	var ranks map[media.CameraID]float64
	if len(c.cells.zones) > 0 { // A new zone starts with a trial, which needs no ranks.
		ranks = c.rankWatchedCameras()
	}
	c.cells.updateLimits(now, ranks)
}

// ListShortages returns the scopes that have limits, on any node, widest first.
func (c *Controller) ListShortages() (shortages []Shortage) {
	for scope, s := range c.scopes {
		if s.isLimiting {
			shortages = append(shortages, Shortage{
				Scope: scope, IsInCluster: s.isInCluster, ReducesQuality: s.lowRateShare > 0, Duration: s.duration,
			})
		}
	}
	slices.SortFunc(shortages, func(a, b Shortage) int { return compareScopes(a.Scope, b.Scope) })
	for _, z := range c.cells.zones {
		if z.isConfirmed {
			shortages = append(shortages, Shortage{Scope: Scope{Kind: KindCell}, Position: z.center, Duration: c.updatedAt.Sub(z.startedAt)})
		}
	}
	return shortages
}

// CountLimitedCameras returns the number of this node's cameras that have a limit.
func (c *Controller) CountLimitedCameras() int { return len(c.sentLimits) }
