package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// lossDetectionTime is how long the next packets of a path take to expose a loss burst.
const lossDetectionTime = 100 * time.Millisecond

// duplicate is a live packet that is worth sending twice.
type duplicate struct {
	original  sentPacket
	firstPath *path
}

// isRepairTooLate reports whether a resend of packet, were it lost, would miss the live deadline.
func (s *Sender) isRepairTooLate(p *path, packet *sentPacket, margin time.Duration) bool {
	detectedAt := packet.departure.Add(p.delay + lossDetectionTime + s.clock.ackLag)
	deadline := s.toMappedDeadline(packet.fragments[0].frame.CapturedAt.Add(LiveDeadline - margin))
	return s.feedback.isWatched && detectedAt.Add(s.findFastestPath().delay) > deadline
}

// scheduleDuplicate returns a packet to send again and its path. Duplicates use only capacity that
// live data leaves idle, and take another path than the original if they can.
func (s *Sender) scheduleDuplicate(now media.Instant) (*path, sentPacket) {
	for s.duplicates.len() > 0 {
		entry := s.duplicates.items()[0]
		fragment := entry.original.fragments[0]
		deadline := s.toMappedDeadline(fragment.frame.CapturedAt.Add(LiveDeadline))
		selected := s.selectDuplicatePath(now, &entry, deadline)
		if selected == nil || fragment.frame.state != frameLive || fragment.frame.acked.contains(fragment.bytes) {
			s.duplicates.dropFirst(1)
			continue
		}
		if sendTime := selected.findSendTime(now, s.tuning.BackfillQueueTarget); sendTime > now {
			s.lowerDeadline(sendTime)
			break
		}
		s.duplicates.dropFirst(1)
		return selected, entry.original
	}
	return nil, sentPacket{}
}

func (s *Sender) selectDuplicatePath(now media.Instant, entry *duplicate, deadline media.Instant) (selected *path) {
	earliestArrival := media.Never
	for _, p := range s.paths {
		arrival := p.predictArrival(now)
		if p.isStalled || arrival > deadline || int(entry.original.size) > p.mtu.packetSize()+linkOverhead {
			continue
		}
		if p == entry.firstPath {
			arrival = arrival.Add(lossDetectionTime)
		}
		if arrival < earliestArrival {
			selected, earliestArrival = p, arrival
		}
	}
	return selected
}
