package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// standbyBackfillWindow limits the link bytes of backfill in flight beside a standby. After a collapse of
	// capacity, the low rate waits behind all of them.
	standbyBackfillWindow = 8000
	// maxWindowedAge is the age of a main frame in the backlog from which the window is lifted.
	maxWindowedAge = 30 * time.Second
)

// updateBackfillWindow lifts the window from maxWindowedAge until no main frame is left in the backlog. A rate
// in between would delay the low rate almost as much in a collapse, and for longer.
func (s *Sender) updateBackfillWindow() {
	backlog, stream := s.backfill.backlog, &s.live[media.SeriesMain].stream
	index := slices.IndexFunc(backlog, func(sequences media.SequenceRange) bool { return sequences.Start.Series() == media.SeriesMain })
	if index < 0 {
		s.isBackfillOverdue = false
		return
	}
	// A frame of an earlier incarnation is always overdue.
	newerFrames := media.SequenceRange{Start: backlog[index].Start, End: stream.lastSequence}
	s.isBackfillOverdue = s.isBackfillOverdue || float64(newerFrames.Len())*float64(stream.frameInterval) > float64(maxWindowedAge)
}

func (s *Sender) isBackfillWindowFull(p *path) bool {
	if !s.hasStandby || s.isBackfillOverdue || p.modem.config.IsUnmetered || s.backfill.isEmpty() {
		return false
	}
	var total int32
	for _, other := range s.paths {
		packets := other.packetsInFlight()
		for index := range packets {
			if packet := &packets[index]; packet.fragmentCount > 0 && !packet.isRedundant && packet.fragments[0].frame.state == frameBackfill {
				total += packet.Size
			}
		}
	}
	return total > standbyBackfillWindow
}
