package fanout

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

const (
	// Above maxUtilization of a connection's capacity, feeds drop to the low rate until they fit in
	// targetUtilization. They return as far as they fit in it. The rest absorbs keyframes.
	maxUtilization    = 0.9
	targetUtilization = 0.7
	// assumedLowRatio is the size of a low-rate stream that has not been seen, relative to its main stream.
	assumedLowRatio = 0.2
	// lowStartTimeout is how long after the demand a camera is taken to have no low-rate stream.
	lowStartTimeout = 2 * time.Second
	// The time from a drop to the first return doubles, between these limits, while returns do not last.
	minUpgradeBackoff = 4 * time.Second
	maxUpgradeBackoff = 32 * time.Second
)

// feedRates are a feed's bytes per second on each video series. Both include other, the rate of its other tracks.
type feedRates struct{ main, low, other float64 }

// measureRates returns what the feed's connection would carry.
func (c *cursor) measureRates(now media.Instant) feedRates {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	rates := c.estimateRates(now)
	if c.share.level != egress.LevelFull {
		rates.main = rates.low
	}
	return rates
}

// estimateRates requires the stream's mutex.
func (c *cursor) estimateRates(now media.Instant) feedRates {
	caches := &c.stream.caches
	rates := feedRates{main: caches[media.SeriesMain].byteRate(), low: caches[media.SeriesLow].byteRate()}
	lacksLow := c.video.isDownlinkLimited && c.video.current == media.SeriesMain && now.Sub(c.video.limitedAt) > lowStartTimeout
	switch {
	case lacksLow || c.stream.lacksLowRate(now) || !c.canUseLowRate():
		rates.low = rates.main
	case rates.low == 0:
		rates.low = assumedLowRatio * rates.main
	case c.needsLowRate():
		rates.main = rates.low
	}
	for _, series := range media.SeriesByPriority {
		if c.acceptsSeries(series) && !isVideoSeries(series) {
			rates.other += caches[series].byteRate()
		}
	}
	return feedRates{main: rates.main + rates.other, low: rates.low + rates.other, other: rates.other}
}

// lacksLowRate reports whether the camera has been asked for its low rate in vain.
func (s *stream) lacksLowRate(now media.Instant) bool {
	return s.loadDemand().Has(media.DemandLow) && now.Sub(max(s.lowDemandedAt, s.caches[media.SeriesLow].newestPicture)) > lowStartTimeout
}

func (c *cursor) setDownlinkLimited(now media.Instant, isLimited bool) {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	c.video.isDownlinkLimited, c.video.limitedAt = isLimited, now
	c.updatePreference(now)
	c.markPending()
}

// SetCapacity divides the connection's measured capacity, in bytes per second, among the feeds. Those
// that were opened first keep the main video longest.
func (v *Viewer) SetCapacity(now media.Instant, capacity float64) {
	var load float64
	savings := make([]float64, len(v.cursors))
	for index, c := range v.cursors {
		rates := c.measureRates(now)
		savings[index] = rates.main - rates.low
		if load += rates.main; c.video.isDownlinkLimited {
			load -= savings[index]
		}
	}
	if load > maxUtilization*capacity {
		v.downgradeFeeds(now, savings, load-targetUtilization*capacity)
	} else if now >= v.nextUpgradeAt {
		v.upgradeFeeds(now, savings, targetUtilization*capacity-load)
	}
}

func (v *Viewer) downgradeFeeds(now media.Instant, savings []float64, excess float64) {
	for index, c := range slices.Backward(v.cursors) {
		if excess <= 0 || c.video.isDownlinkLimited || savings[index] <= 0 {
			continue
		}
		excess -= savings[index]
		c.setDownlinkLimited(now, true)
		if now >= v.nextUpgradeAt {
			if now.Sub(v.nextUpgradeAt) > maxUpgradeBackoff {
				v.upgradeBackoff = 0
			}
			v.upgradeBackoff = min(max(2*v.upgradeBackoff, minUpgradeBackoff), maxUpgradeBackoff)
		}
		v.nextUpgradeAt = now.Add(v.upgradeBackoff)
	}
}

func (v *Viewer) upgradeFeeds(now media.Instant, costs []float64, spare float64) {
	for index, c := range v.cursors {
		if !c.isLowForDownlink() {
			continue
		}
		if spare -= costs[index]; spare < 0 {
			return
		}
		c.setDownlinkLimited(now, false)
	}
}

func (c *cursor) isLowForDownlink() bool {
	return c.video.isDownlinkLimited && c.video.current == media.SeriesLow
}

// UsefulCapacity returns the capacity, in bytes per second, at which every feed would get its main video.
// It is zero unless SetCapacity could now return a feed to the main video.
func (v *Viewer) UsefulCapacity(now media.Instant) (capacity float64) {
	if now < v.nextUpgradeAt || !slices.ContainsFunc(v.cursors, (*cursor).isLowForDownlink) {
		return 0
	}
	var hasSaving bool
	for _, c := range v.cursors {
		rates := c.measureRates(now)
		capacity += max(rates.main, rates.low) / targetUtilization
		hasSaving = hasSaving || c.isLowForDownlink() && v.GetLevel(c.id) == egress.LevelFull
	}
	if !hasSaving {
		return 0 // Padding would only load the node's port.
	}
	return capacity
}
