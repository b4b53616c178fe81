package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// ackRepeatCount is the number of consecutive acks that report each arrival.
	ackRepeatCount = 5
	// maxLoggedGap is the longest run of missing packets that is reported one by one. The sender
	// treats every packet before a block as lost.
	maxLoggedGap = 128
	// maxLoggedArrivals exceeds what arrives on one path between two acks.
	maxLoggedArrivals = 2048
)

// arrivalLog is the receiver's state for one path.
type arrivalLog struct {
	// arrivals describes consecutive packet numbers from first on.
	arrivals queue[arrival]
	first    int64
	// reportedEnds holds the packet number at which each of the latest acks ended, newest first.
	reportedEnds [ackRepeatCount]int64
	reorderTracker
	lastPacketAt    media.Instant
	nextReplyNumber wire.PacketNumber
}

func (l *arrivalLog) endNumber() int64 { return l.first + int64(l.arrivals.len()) }

func (l *arrivalLog) unreportedCount() int {
	return int(l.endNumber() - max(l.reportedEnds[0], l.first))
}

// record logs a packet, and reports whether it is the first one after missing packets.
func (l *arrivalLog) record(packetNumber wire.PacketNumber, entry arrival) (followsGap bool) {
	number := int64(packetNumber)
	gap := number - l.endNumber()
	if gap < 0 {
		l.recordReordered(number, entry)
		return false
	}
	if gap > maxLoggedGap && l.unreportedCount() == 0 || gap+int64(l.arrivals.len()) >= maxLoggedArrivals {
		l.arrivals.dropFirst(l.arrivals.len())
		l.first = number
	}
	for l.endNumber() < number {
		// A missing packet keeps the time at which the gap was detected.
		l.arrivals.push(arrival{statusMissing, entry.time})
	}
	l.arrivals.push(entry)
	l.observeInOrder()
	return gap > 0
}

func (l *arrivalLog) recordReordered(number int64, entry arrival) {
	if number < l.first {
		return
	}
	slot := &l.arrivals.items()[number-l.first]
	if slot.status != statusMissing || entry.status == statusRefused {
		return
	}
	l.observeReordered(time.Duration(entry.time-slot.time) * timeUnit)
	*slot = arrival{statusReordered, entry.time}
}

// appendBlock appends a block of at most sizeLimit bytes. Unreported arrivals have priority over
// repeated ones.
func (l *arrivalLog) appendBlock(buffer []byte, sizeLimit int, path wire.PathID, ackTime int64) []byte {
	const typicalArrivalSize = 2
	fittingCount := int64(sizeLimit-maxBlockHeaderSize) / typicalArrivalSize
	start := max(l.first, min(l.reportedEnds[0], l.endNumber()-fittingCount))
	block := blockHeader{path, wire.PacketNumber(start)}
	buffer, count := appendArrivalBlock(buffer, len(buffer)+sizeLimit, block, ackTime, l.arrivals.items()[start-l.first:])

	copy(l.reportedEnds[1:], l.reportedEnds[:])
	l.reportedEnds[0] = max(l.reportedEnds[0], start+int64(count))
	if expiredCount := l.reportedEnds[ackRepeatCount-1] - l.first; expiredCount > 0 {
		l.arrivals.dropFirst(int(expiredCount))
		l.first += expiredCount
	}
	return buffer
}
