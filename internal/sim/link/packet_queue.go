package link

import (
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/bond/fifo"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// PacketLimit describes a host that handles the packets of both directions one at a time, whatever their size, as a
// virtual switch or a tunnel in user space does.
type PacketLimit struct {
	ServiceTime time.Duration
	// QueueLength is the number of packets that may wait.
	QueueLength int
	// The host handles nothing for MinStall to MaxStall, after exponential intervals with the mean StallInterval.
	MinStall, MaxStall, StallInterval time.Duration
	Seed                              scenario.Seed
}

// NewPacketLimit requires an event with PacketsPerS.
func NewPacketLimit(event scenario.Event, seed scenario.Seed) PacketLimit {
	limit := PacketLimit{
		ServiceTime: scenario.Seconds(1 / *event.PacketsPerS).Duration(), QueueLength: 1 + int(*event.PacketsPerS*event.QueueMs/1000),
		StallInterval: event.StallInterval.Duration(), Seed: seed,
	}
	if event.StallMs != nil {
		limit.MinStall, limit.MaxStall = scenario.Milliseconds(event.StallMs.Low), scenario.Milliseconds(event.StallMs.High)
	}
	return limit
}

// PacketUsage is what a port has done under packet limits.
type PacketUsage struct {
	OfferedCount, DroppedCount int
	// BusyTime includes the stalls.
	BusyTime, LimitedTime time.Duration
}

// packetQueue is the drop-tail queue of a PacketLimit.
type packetQueue struct {
	limit                             PacketLimit
	random                            *rand.Rand
	limitedAt, busyUntil, nextStallAt media.Instant
	departures                        fifo.Queue[media.Instant]
	usage                             PacketUsage
}

// selectLimit applies the lowest rate among degradations.
func (q *packetQueue) selectLimit(now media.Instant, degradations []Degradation) {
	if q.limit.ServiceTime > 0 {
		q.usage.LimitedTime += now.Sub(q.limitedAt)
	}
	q.limit, q.limitedAt = PacketLimit{}, now
	for _, degradation := range degradations {
		if degradation.Packets.ServiceTime > q.limit.ServiceTime {
			q.limit = degradation.Packets
		}
	}
	q.random = q.limit.Seed.NewRandom("stalls")
	q.scheduleStall(now)
}

func (q *packetQueue) scheduleStall(after media.Instant) {
	if q.nextStallAt = media.Never; q.limit.MaxStall > 0 {
		q.nextStallAt = after.Add(time.Duration(q.random.ExpFloat64() * float64(q.limit.StallInterval)))
	}
}

// enqueuePacket returns when a packet leaves the queue, or when a full queue will have room.
func (q *packetQueue) enqueuePacket(now media.Instant) (_ media.Instant, isAccepted bool) {
	if q.limit.ServiceTime == 0 {
		return max(now, q.busyUntil), true
	}
	for q.departures.Len() > 0 && q.departures.Items()[0] <= now {
		q.departures.DropFirst(1)
	}
	if q.usage.OfferedCount++; q.departures.Len() >= q.limit.QueueLength {
		q.usage.DroppedCount++
		return q.departures.Items()[0], false
	}
	start := max(now, q.busyUntil)
	for q.nextStallAt <= start {
		stall := q.limit.MinStall + time.Duration(q.random.Int64N(int64(q.limit.MaxStall-q.limit.MinStall)+1))
		// The packet that was in service delays the stall.
		stallEnd := max(q.nextStallAt, q.busyUntil).Add(stall)
		q.usage.BusyTime += stall
		q.busyUntil, start = stallEnd, max(start, stallEnd)
		q.scheduleStall(stallEnd)
	}
	q.busyUntil = start.Add(q.limit.ServiceTime)
	q.usage.BusyTime += q.limit.ServiceTime
	q.departures.Push(q.busyUntil)
	return q.busyUntil, true
}
