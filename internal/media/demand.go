package media

// Demand says what a camera's live viewers need. The demand of several viewers, or of several nodes, is the
// bitwise OR of theirs. Zero means that nobody watches.
type Demand uint8

const (
	// DemandWatched is set while the camera has a viewer.
	DemandWatched Demand = 1 << iota
	// DemandLow is set while some viewer needs the low-rate video for its own downlink or decoder.
	DemandLow
	// DemandMainOnly is set while some viewer cannot take the low-rate video in place of the main video.
	DemandMainOnly
	// DemandEitherRate is set while some viewer can take the low-rate video in place of the main video.
	DemandEitherRate
	// AllDemands has every bit of a Demand.
	AllDemands = DemandWatched | DemandLow | DemandMainOnly | DemandEitherRate
)

// Has reports whether d has every bit of other.
func (d Demand) Has(other Demand) bool { return d&other == other }
