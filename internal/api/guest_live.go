package api

import (
	"math"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
)

// liveGuestFilter is the guestFilter of one subscription. It reports the frames that it withholds as a gap.
type liveGuestFilter struct {
	*guestFilter
	lastAdmitted media.SeriesSequences
}

// newLiveGuestFilter lets a guest that has received the sequences after, on any node, continue within their GOPs.
// A false claim gains only pictures of the link's time that cannot be decoded.
func newLiveGuestFilter(link *auth.ShareLink, after media.SeriesSequences) *liveGuestFilter {
	filter := newGuestFilter(link, media.TimeRange{Start: link.CreatedAt, End: math.MaxInt64})
	for series, sequence := range after {
		filter.isEntered[series] = sequence != 0
	}
	return &liveGuestFilter{filter, after}
}

func (f *liveGuestFilter) admitItem(item *fanout.Item) bool {
	if !f.admitFrame(&item.Frame) {
		return false
	}
	sequence := item.Frame.Sequence
	item.Gap = media.SequenceRange{}
	if last := f.lastAdmitted[sequence.Series()]; last != 0 && sequence != last+1 {
		item.Gap = media.SequenceRange{Start: last + 1, End: sequence}
	}
	f.lastAdmitted.Advance(sequence)
	return true
}
