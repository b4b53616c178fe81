package fanout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

const (
	// minCrowdRank is the number of a camera's viewers on one node whose frames never wait for the pace while they have the full rate.
	minCrowdRank = 4
	// A feed rises to a higher level if that fits in upgradeRatio of the budget, and not within upgradeDelay of its last drop.
	upgradeRatio = 0.93
	upgradeDelay = 3 * time.Second
	// assumedKeyframeRatio is the share of keyframes in a series' bytes, until the cache shows it.
	assumedKeyframeRatio = 0.25
)

// bandwidthShare is a cursor's part of the node's outgoing bandwidth. The stream's mutex guards it.
type bandwidthShare struct {
	level     egress.Level
	droppedAt media.Instant
	isPaced   bool
	// releaseAt is when the pacer lets the next video frame pass, or zero if it has not been asked.
	releaseAt media.Instant
}

// claim is one cursor's request for bandwidth.
type claim struct {
	cursor *cursor
	// rank is from a rankCounter, and order from getClaimOrder.
	rank, order int
	// rates is the bytes per second at each level.
	rates    [egress.LevelCount]float64
	previous bandwidthShare
	level    egress.Level
}

// cutoffs holds the order of the first claim that did not get each level, or math.MaxInt.
type cutoffs struct{ fullRate, lowRate int }

// getClaimOrder returns the priority of a cursor. Lower values come first.
func (c *cursor) getClaimOrder(rank int) int {
	const classSize = math.MaxInt / 4
	switch {
	case c.isGuest:
		return 2*classSize + rank
	case c.stream.isAlerted:
		return rank
	default:
		return classSize + rank
	}
}

// rankCounter gives each of a stream's cursors, in their order, the number of earlier ones. Guests and accounts are counted apart.
type rankCounter struct{ guestCount, accountCount int }

func (r *rankCounter) takeRank(c *cursor) int {
	count := &r.accountCount
	if c.isGuest {
		count = &r.guestCount
	}
	*count++
	return *count - 1
}

// DivideBandwidth sets the pace of all viewers and the level of each feed, until its next call. Every feed gets its low rate before any
// gets the full rate. At each level cameras with an alert come first, and then the first viewer of every camera, the second of
// every camera, and so on, and guests last. The latest viewers of the largest crowd are therefore the first to drop.
// Calls must not overlap.
func (h *Hub) DivideBandwidth(now media.Instant, limit egress.Limit) (division egress.Division) {
	h.pacer.bytesPerSecond.Store(int64(limit.Pace))
	claims := h.appendClaims(h.claims, now)
	if limit.Pace > 0 {
		var load float64
		for index := range claims {
			c := &claims[index]
			c.level = max(c.previous.level, egress.LevelKeyframes)
			load += c.rates[c.level]
		}
		var reached cutoffs
		if load, reached.lowRate = raiseClaims(now, claims, egress.LevelLowRate, load, limit.LowRateBudget, 0); reached.lowRate == math.MaxInt {
			_, reached.fullRate = raiseClaims(now, claims, egress.LevelFull, load, limit.FullRateBudget, limit.FirstViewerReserve)
		}
		h.cutoffs.Store(&reached)
	} else {
		h.cutoffs.Store(nil)
	}
	for index := range claims {
		c := &claims[index]
		c.cursor.setLevel(now, c.level, limit.Pace > 0 && isPaced(c.rank, c.level))
		division.Demand += c.rates[egress.LevelFull]
		division.Load += c.rates[c.level]
		division.LowRateDemand += c.rates[egress.LevelLowRate]
		if c.level == egress.LevelLowRate && c.rates[egress.LevelLowRate] >= c.rates[egress.LevelFull] {
			division.FeedCounts[egress.LevelFull]++
		} else {
			division.FeedCounts[c.level]++
		}
	}
	clear(claims)
	h.claims = claims[:0]
	return division
}

// raiseClaims raises claims to level, in their order, until one does not fit in budget.
func raiseClaims(now media.Instant, claims []claim, level egress.Level, load, budget, firstViewerReserve float64) (newLoad float64, cutoff int) {
	for index := range claims {
		c := &claims[index]
		cost, ratio := c.rates[level]-c.rates[c.level], 1.0
		if c.previous.level > level {
			// A feed that gains nothing keeps asking for the low rate, whose absence would otherwise be forgotten.
			if level == egress.LevelFull && (cost <= 0 || now.Sub(c.previous.droppedAt) < upgradeDelay) {
				continue
			}
			ratio = upgradeRatio
		}
		available := budget
		if c.rank == 0 {
			available += firstViewerReserve
		}
		if load+cost > ratio*available && cost > 0 {
			return load, c.order
		}
		c.level, load = level, load+cost
	}
	return load, math.MaxInt
}

// appendClaims returns the claims of all cursors, by priority, in the empty slice claims.
func (h *Hub) appendClaims(claims []claim, now media.Instant) []claim {
	for _, s := range h.listStreams() {
		if s.loadDemand() == 0 {
			continue
		}
		s.mutex.Lock()
		var ranks rankCounter
		for _, c := range s.cursors {
			rank := ranks.takeRank(c)
			claims = append(claims, claim{cursor: c, rank: rank, order: c.getClaimOrder(rank), rates: c.estimateLevelRates(now), previous: c.share})
		}
		s.mutex.Unlock()
	}
	slices.SortFunc(claims, func(a, b claim) int {
		if a.order != b.order {
			return cmp.Compare(a.order, b.order)
		}
		return cmp.Or(cmp.Compare(a.cursor.openedAt, b.cursor.openedAt), cmp.Compare(a.cursor.stream.camera, b.cursor.stream.camera))
	})
	return claims
}

// estimateLevelRates requires the stream's mutex.
func (c *cursor) estimateLevelRates(now media.Instant) (rates [egress.LevelCount]float64) {
	feed := c.estimateRates(now)
	rates[egress.LevelFull], rates[egress.LevelLowRate] = feed.main, feed.low
	rates[egress.LevelKeyframes] = feed.other + assumedKeyframeRatio*(feed.low-feed.other)
	if c.options.IsKeyframesOnly {
		rates[egress.LevelLowRate] = rates[egress.LevelKeyframes]
	}
	if c.options.IsKeyframesOnly || c.video.isDownlinkLimited {
		rates[egress.LevelFull] = rates[egress.LevelLowRate]
	}
	return rates
}

func (c *cursor) setLevel(now media.Instant, level egress.Level, isPaced bool) {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	previous := c.share.level
	if c.share.level, c.share.isPaced = level, isPaced; level > previous {
		c.share.droppedAt = now
	}
	if previous == egress.LevelRefused {
		c.enteredAt = now
	}
	if level != previous {
		c.markPending()
	}
}

// getInitialShare returns the share of a new cursor until the next division. A viewer that resumes a feed is not refused.
func (c *cursor) getInitialShare(now media.Instant, isResuming bool) (share bandwidthShare) {
	cutoffs := c.stream.hub.cutoffs.Load()
	if cutoffs == nil {
		return share
	}
	var ranks rankCounter
	for _, earlier := range c.stream.cursors {
		ranks.takeRank(earlier)
	}
	rank := ranks.takeRank(c)
	switch order := c.getClaimOrder(rank); {
	case order >= cutoffs.lowRate && isResuming:
		share.level = egress.LevelKeyframes
	case order >= cutoffs.lowRate:
		share.level = egress.LevelRefused
	case order >= cutoffs.fullRate:
		share.level = egress.LevelLowRate
	}
	share.droppedAt, share.isPaced = now, isPaced(rank, share.level)
	return share
}

func isPaced(rank int, level egress.Level) bool {
	return rank >= minCrowdRank || level != egress.LevelFull
}

// addFeeds counts a feed that opens or closes beside otherCount others of its camera.
func (h *Hub) addFeeds(change int64, otherCount int) {
	h.metrics.cursors.Add(float64(change))
	if h.feedCount.Add(change); otherCount >= minCrowdRank {
		h.crowdFeedCount.Add(change)
	} else if otherCount == 0 {
		h.viewedCameraCount.Add(change)
	}
}

// CountFeeds describes the open feeds.
func (h *Hub) CountFeeds() egress.FeedCounts {
	return egress.FeedCounts{TotalCount: int(h.feedCount.Load()), CameraCount: int(h.viewedCameraCount.Load()), CrowdCount: int(h.crowdFeedCount.Load())}
}

// GetLevel returns the level of subscription id.
func (v *Viewer) GetLevel(id SubscriptionID) egress.Level {
	index := v.findCursor(id)
	if index < 0 || v.hub.cutoffs.Load() == nil {
		return egress.LevelFull
	}
	c := v.cursors[index]
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	return c.share.level
}
