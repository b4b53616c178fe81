package bond

import (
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
	stream, scope := &s.live[media.SeriesMain].stream, media.SeriesMain.Sequences()
	if s.deferral.defersBackfill() {
		scope.Start, _ = findLowestSequence(s.backfill.due, scope)
	}
	oldest, isFound := findLowestSequence(s.backfill.backlog, scope)
	if !isFound {
		s.isBackfillOverdue = false
		return
	}
	// A frame of an earlier incarnation is always overdue.
	newerFrames := media.SequenceRange{Start: oldest, End: stream.lastSequence}
	s.isBackfillOverdue = s.isBackfillOverdue || float64(newerFrames.Len())*float64(stream.frameInterval) > float64(maxWindowedAge)
}

func (s *Sender) isBackfillWindowFull(p *path) bool {
	if !s.hasStandby || s.isBackfillOverdue || s.deferral.hasRequestedBacklog || p.modem.config.IsUnmetered || s.backfill.isEmpty() {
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
