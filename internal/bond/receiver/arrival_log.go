package receiver

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/estimate"
	"example.com/fieldcam/internal/bond/fifo"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// ackRepeatCount is the number of consecutive acks that report each arrival.
	ackRepeatCount = 5
	// An ack within minRepeatInterval of the last counted one does not count, so faster acks survive longer loss bursts.
	minRepeatInterval = 30 * time.Millisecond
	// maxLoggedGap is the longest run of missing packets that is reported one by one. The sender
	// treats every packet before a block as lost.
	maxLoggedGap = 128
	// maxRepeatedArrivals is about what ackRepeatCount acks can report.
	maxRepeatedArrivals = 1024
	// maxLoggedArrivals leaves room for a sender's whole window, which can arrive in one batch between two acks.
	maxLoggedArrivals = maxRepeatedArrivals + codec.MaxPacketsInFlight + maxLoggedGap
)

// arrivalLog is the receiver's state for one path.
type arrivalLog struct {
	// arrivals describes consecutive packet numbers from first on.
	arrivals fifo.Queue[codec.Arrival]
	first    int64
	// reportedEnds holds the packet number at which each of the latest acks ended, newest first.
	reportedEnds   [ackRepeatCount]int64
	countedAckTime int64
	estimate.ReorderTracker
	lastPacketAt    media.Instant
	nextReplyNumber wire.PacketNumber
}

func (l *arrivalLog) endNumber() int64 { return l.first + int64(l.arrivals.Len()) }

func (l *arrivalLog) unreportedCount() int {
	return int(l.endNumber() - max(l.reportedEnds[0], l.first))
}

// record logs a packet, and reports whether it is the first one after missing packets.
func (l *arrivalLog) record(packetNumber wire.PacketNumber, entry codec.Arrival) (followsGap bool) {
	number := int64(packetNumber)
	gap := number - l.endNumber()
	if gap < 0 {
		l.recordReordered(number, entry)
		return false
	}
	if gap > maxLoggedGap && l.unreportedCount() == 0 || gap+int64(l.arrivals.Len()) >= maxLoggedArrivals {
		l.arrivals.DropFirst(l.arrivals.Len())
		l.first = number
	}
	for l.endNumber() < number {
		// A missing packet keeps the time at which the gap was detected.
		l.arrivals.Push(codec.Arrival{Status: codec.StatusMissing, Time: entry.Time})
	}
	l.arrivals.Push(entry)
	l.ObserveInOrder()
	return gap > 0
}

func (l *arrivalLog) recordReordered(number int64, entry codec.Arrival) {
	if number < l.first {
		return
	}
	slot := &l.arrivals.Items()[number-l.first]
	if slot.Status != codec.StatusMissing || entry.Status == codec.StatusRefused {
		return
	}
	l.ObserveReordered(time.Duration(entry.Time-slot.Time) * codec.TimeUnit)
	*slot = codec.Arrival{Status: codec.StatusReordered, Time: entry.Time}
}

// appendBlock appends a block of at most sizeLimit bytes. Unreported arrivals have priority over
// repeated ones.
func (l *arrivalLog) appendBlock(buffer []byte, sizeLimit int, path wire.PathID, ackTime int64) []byte {
	const typicalArrivalSize = 2
	fittingCount := int64(sizeLimit-codec.MaxBlockHeaderSize) / typicalArrivalSize
	firstUnreported, offset := max(l.first, l.reportedEnds[0]), len(buffer)
	start, count := min(firstUnreported, max(l.first, l.endNumber()-fittingCount)), 0
	for {
		block := codec.BlockHeader{Path: path, First: wire.PacketNumber(start)}
		buffer, count = codec.AppendArrivalBlock(buffer[:offset], offset+sizeLimit, block, ackTime, l.arrivals.Items()[start-l.first:])
		omittedCount := l.endNumber() - start - int64(count)
		if omittedCount == 0 || start == firstUnreported {
			break
		}
		// Arrivals that are far apart exceed the typical size. If repeats displaced the unreported ones, another ack would always be due.
		start = min(start+omittedCount, firstUnreported)
	}

	// On a fast path every ack counts, since a log that overflows loses its unreported arrivals.
	if time.Duration(ackTime-l.countedAckTime)*codec.TimeUnit >= minRepeatInterval || l.arrivals.Len() > maxRepeatedArrivals {
		copy(l.reportedEnds[1:], l.reportedEnds[:])
		l.countedAckTime = ackTime
	}
	l.reportedEnds[0] = start + int64(count)
	if expiredCount := l.reportedEnds[ackRepeatCount-1] - l.first; expiredCount > 0 {
		l.arrivals.DropFirst(int(expiredCount))
		l.first += expiredCount
	}
	return buffer
}
