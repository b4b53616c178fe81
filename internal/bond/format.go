package bond

import "example.com/fieldcam/internal/media"

// Format is the version of the packets of one session. The agent offers LatestFormat in its handshake, and
// the owner answers with the lower of that and its own.
type Format uint8

const (
	// FormatInitial carries the main series only. A peer that names no format has this one.
	FormatInitial Format = iota
	// FormatSeries adds the other series, refusals of frames and a shorter frame header.
	FormatSeries
	// LatestFormat is the highest format that this package supports.
	LatestFormat = FormatSeries
)

// Series returns the series that a session in format f carries.
func (f Format) Series() media.SeriesSet {
	if f == FormatInitial {
		return media.NewSeriesSet(media.SeriesMain)
	}
	return media.AllSeries
}
