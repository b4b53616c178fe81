package egress

// Level is how much of a feed the node's outgoing bandwidth allows.
type Level uint8

// The levels, highest first.
const (
	LevelFull Level = iota
	// LevelLowRate is the low-rate video. It equals LevelFull for a camera or a viewer without one.
	LevelLowRate
	// LevelKeyframes is the keyframes of LevelLowRate.
	LevelKeyframes
	// LevelRefused is nothing. Only a subscription that has never had a higher level gets it.
	LevelRefused
	LevelCount
)

// String returns the name of l in metrics.
func (l Level) String() string {
	return [LevelCount]string{"full", "low_rate", "keyframes", "refused"}[l]
}

// Division describes how a Limit was divided among a node's feeds.
type Division struct {
	// Demand is the bytes per second of all feeds at LevelFull, LowRateDemand at LevelLowRate, and Load at their levels.
	Demand, LowRateDemand, Load float64
	// FeedCounts is by Level. A feed that loses nothing at LevelLowRate counts as LevelFull.
	FeedCounts [LevelCount]int
}

// ReducesFeeds reports whether any feed is below LevelFull.
func (d *Division) ReducesFeeds() bool {
	return d.FeedCounts[LevelLowRate]+d.FeedCounts[LevelKeyframes]+d.FeedCounts[LevelRefused] > 0
}
