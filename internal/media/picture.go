package media

import "time"

// Limits on how far the newest picture of a viewer's preferred series is behind that of the other video series.
const (
	// maxMainLag is the lag at which the low rate replaces the main video.
	maxMainLag = maxMainAge
	// maxLowLag is the lag at which the main video replaces the low rate. The low rate is sent first, so it is
	// that late only if its source has failed, even at one picture a second.
	maxLowLag = 1100 * time.Millisecond
	// recoveredLag is the lag below which a viewer returns to its preferred series.
	recoveredLag = 200 * time.Millisecond
)

// maxMainAge is the age of the main picture from which any clearly newer low-rate picture replaces it.
const maxMainAge = 950 * time.Millisecond

// ChooseVideoSeries returns the series to send to a viewer who now gets current. Both current and preferred
// are SeriesMain or SeriesLow. mainLag is the capture time of the newest low-rate picture minus that of the
// newest main picture, and mainAge is the age of the latter.
func ChooseVideoSeries(current, preferred Series, mainLag, mainAge time.Duration) Series {
	fallback, lag, maxLag := SeriesLow, mainLag, maxMainLag
	if preferred == SeriesLow {
		fallback, lag, maxLag = SeriesMain, -mainLag, maxLowLag
	}
	switch {
	case lag > maxLag, preferred == SeriesMain && lag >= recoveredLag && mainAge > maxMainAge:
		return fallback
	case lag < recoveredLag:
		return preferred
	default:
		return current
	}
}

// Picture identifies a decodable video frame for the display rule.
type Picture struct {
	Track       Track
	Run         RunID
	CaptureTime Timestamp
	// IsTimeSettled is false if the agent may have stepped its clock since it set CaptureTime.
	IsTimeSettled bool
	// The picture was captured between EarliestCapture, which includes SourceDelay, and ReceivedAt.
	EarliestCapture, ReceivedAt Instant
	SourceDelay                 time.Duration
}

// Replaces reports whether a viewer displays p, which it received after displayed: only if p is provably not older.
//
// Sequences prove that within a track. The capture times of two tracks are each late by up to SourceDelay, so p must
// lead by that much. It must do so in both CaptureTime, which steps when the agent's clock is corrected, and
// EarliestCapture, which steps when a hop's bound tightens.
func (p Picture) Replaces(displayed Picture) bool {
	if p.Track == displayed.Track || p.EarliestCapture > displayed.ReceivedAt {
		return true
	}
	lead := min(p.CaptureTime.Sub(displayed.CaptureTime), p.EarliestCapture.Sub(displayed.EarliestCapture))
	return p.Run == displayed.Run && p.IsTimeSettled && displayed.IsTimeSettled && lead >= p.SourceDelay
}
