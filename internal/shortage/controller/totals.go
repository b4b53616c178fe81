package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

// viewerCountInterval is the time between two reports or totals with viewer counts, which change slowly and are the largest part.
const (
	viewerCountInterval = time.Second
	viewerCountLifetime = viewerCountInterval + reportLifetime
)

// totals is the message of a subcluster's delegate to the nodes of all other subclusters. It sends none while no
// subcluster sees congestion and no watched camera lacks capacity.
type totals struct {
	// report merges the reports of the subcluster's nodes.
	report
	// Cells has the reports of the cameras that may take part in a zone.
	Cells []cellReport `cbor:"3,keyasint,omitempty"`
}

// outsideState is what a node knows of the other subclusters.
type outsideState struct {
	reports map[SubclusterID]*report
	// viewerCounts has, for each subcluster, its latest report that had any.
	viewerCounts map[SubclusterID]*report
	// The other fields are used on the delegate. unsentCells has the subcluster's cell reports since the last update.
	unsentCells        []cellReport
	viewerCountsSentAt media.Instant
}

func (o *outsideState) expireReports(now media.Instant) {
	maps.DeleteFunc(o.reports, func(_ SubclusterID, r *report) bool { return now.Sub(r.receivedAt) > reportLifetime })
	maps.DeleteFunc(o.viewerCounts, func(_ SubclusterID, r *report) bool {
		return now.Sub(r.receivedAt) > viewerCountLifetime
	})
}

// HandleTotals takes Effects.Totals of the delegate of another subcluster.
func (c *Controller) HandleTotals(now media.Instant, from SubclusterID, message []byte) error {
	received := totals{report: report{receivedAt: now}}
	if err := cbor.Unmarshal(message, &received); err != nil {
		return fmt.Errorf("parse shortage totals of %d bytes: %w", len(message), err)
	}
	if c.outside.reports[from] = &received.report; len(received.ViewerCounts) > 0 {
		c.outside.viewerCounts[from] = &received.report
	}
	for _, s := range received.Summaries {
		if s.NeedsReports {
			state := c.getScope(s.Scope)
			state.reportUntil, state.totalUntil = now.Add(reportingDuration), now.Add(reportingDuration)
		}
	}
	c.cells.addReports(now, received.Cells)
	return nil
}

// addLocalCells takes the cell reports of a node of this subcluster.
func (c *Controller) addLocalCells(now media.Instant, reports []cellReport) {
	if c.cells.addReports(now, reports); c.isDelegate {
		c.outside.unsentCells = append(c.outside.unsentCells, reports...)
	}
}

// buildTotals returns nil if the other subclusters need nothing.
func (c *Controller) buildTotals(now media.Instant) []byte {
	built := totals{Cells: c.cells.filterNearTrials(c.outside.unsentCells)}
	c.outside.unsentCells = c.outside.unsentCells[:0]
	for _, scope := range slices.SortedFunc(maps.Keys(c.scopes), compareScopes) {
		state := c.scopes[scope]
		if now >= state.reportUntil || scope.Kind == KindDisk {
			continue
		}
		total := c.mergeLocalReports(scope)
		// The few samples of one node are often suspect by chance. Those of a subcluster must be enough for a verdict.
		total.NeedsReports = total.IsLimiting || state.isLimiting || total.isSuspect(scope, minSampleCount, state.tolerated)
		if total.NeedsReports {
			state.totalUntil = now.Add(reportingDuration)
		}
		if now < state.totalUntil {
			built.Summaries = append(built.Summaries, *total)
		}
	}
	if len(built.Summaries)+len(c.cells.zones) > 0 && now.Sub(c.outside.viewerCountsSentAt) >= viewerCountInterval {
		if built.ViewerCounts = sumViewerCounts(slices.Collect(maps.Values(c.viewerCounts))); len(built.ViewerCounts) > 0 {
			c.outside.viewerCountsSentAt = now
		}
	}
	if len(built.Summaries)+len(built.ViewerCounts)+len(built.Cells) == 0 {
		return nil
	}
	message, _ := cbor.Marshal(built) // Every field has an encoding.
	return message
}

// filterNearTrials returns those of reports that are near a zone, or near a watched camera that may start one.
func (c *cells) filterNearTrials(reports []cellReport) (nearby []cellReport) {
	if len(reports) == 0 {
		return nil
	}
	var centers []media.Position
	for _, z := range c.zones {
		centers = append(centers, z.center)
	}
	for _, report := range c.reports {
		if report.IsWatched && report.isBelowCaptureRate() {
			centers = append(centers, report.position())
		}
	}
	for _, report := range reports {
		if slices.ContainsFunc(centers, report.isNear) {
			report.LacksCapacity = c.reports[report.Camera].LacksCapacity
			nearby = append(nearby, report)
		}
	}
	return nearby
}
