package link

import (
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// Cells are a scenario's cells by name.
type Cells map[string]*Cell

// NewCells returns the cells of spec, with no traffic.
func NewCells(spec *scenario.Scenario) Cells {
	cells := Cells{}
	for name, capacity := range spec.Cells {
		profile := &Profile{spec: scenario.Path{Capacity: capacity}, seed: spec.Seed.Derive("cell "+name, 0)}
		cells[name] = &Cell{
			capacity:      NewCapacity(profile),
			measuredStart: media.Instant(spec.Warmup.Duration()),
			measuredEnd:   media.Instant(spec.CaptureEnd()),
		}
	}
	return cells
}

// Cell is an uplink whose capacity is divided max-min fairly, as a fluid, among the modems that have
// queued bytes. One goroutine at a time may use a Cell and all of its paths.
type Cell struct {
	capacity *Capacity
	// backlogged are the queues that hold packets.
	backlogged []*cellQueue
	// rate and the queues' rates hold from servedUntil to nextChange.
	rate                    float64
	servedUntil, nextChange media.Instant

	measuredStart, measuredEnd media.Instant
	servedBytes, capacityBytes float64
}

// cellQueue is the queue of one modem in a cell.
type cellQueue struct {
	cell        *Cell
	path        *Path
	packets     []cellPacket
	queuedBytes int
	// sentBytes is the transmitted part of packets[0].
	sentBytes float64
	rate      float64
}

type cellPacket struct {
	size int
	// discardAt is the start of the next outage.
	discardAt media.Instant
	onTransit func(Transit)
}

// Utilization returns the bytes served over the capacity, in the part of the measured time that Advance has covered.
func (c *Cell) Utilization() float64 { return c.servedBytes / max(c.capacityBytes, 1) }

// Deadline returns when Advance next has work, or media.Never.
func (c *Cell) Deadline() media.Instant {
	if len(c.backlogged) == 0 {
		return media.Never
	}
	return c.nextChange
}

// Advance serves the queues until now, and reports the Transit of each packet that has left its modem.
func (c *Cell) Advance(now media.Instant) {
	for c.nextChange <= now {
		c.serveUntil(c.nextChange)
		c.backlogged = slices.DeleteFunc(c.backlogged, func(q *cellQueue) bool {
			q.releasePackets(c.servedUntil)
			return len(q.packets) == 0
		})
		c.divideCapacity()
	}
}

func (c *Cell) serveUntil(end media.Instant) {
	seconds := end.Sub(c.servedUntil).Seconds()
	measuredSeconds := max(min(end, c.measuredEnd).Sub(max(c.servedUntil, c.measuredStart)), 0).Seconds()
	for _, q := range c.backlogged {
		q.sentBytes += q.rate * seconds
		c.servedBytes += q.rate * measuredSeconds
	}
	c.capacityBytes += c.rate * measuredSeconds
	c.servedUntil = end
}

// divideCapacity sets each queue's rate, and the instant until which all rates hold.
func (c *Cell) divideCapacity() {
	now := c.servedUntil
	c.rate, c.nextChange = c.capacity.RateAt(now)
	if now < c.measuredEnd {
		c.nextChange = min(c.nextChange, c.measuredEnd)
	}
	for _, q := range c.backlogged {
		// The capacity of a policed path limits what enters the queue, not how fast it leaves.
		rate, until := c.rate, media.Never
		if q.path.policer == nil {
			rate, until = q.path.capacity.RateAt(now)
		}
		q.rate = rate
		c.nextChange = min(c.nextChange, until, q.packets[0].discardAt)
	}
	share := c.findFairShare()
	for _, q := range c.backlogged {
		if q.rate = min(q.rate, share); q.rate > 0 {
			seconds := min(max(float64(q.packets[0].size)-q.sentBytes, 0)/q.rate, maxQueueDelay.Seconds())
			c.nextChange = min(c.nextChange, now.Add(time.Duration(math.Ceil(seconds*float64(time.Second)))))
		}
	}
}

// findFairShare returns the rate of the queues that their own rate does not limit, by progressive filling.
func (c *Cell) findFairShare() float64 {
	for share := 0.0; ; {
		remainingRate, unlimitedCount := c.rate, 0
		for _, q := range c.backlogged {
			if q.rate <= share {
				remainingRate -= q.rate
			} else {
				unlimitedCount++
			}
		}
		if unlimitedCount == 0 || remainingRate/float64(unlimitedCount) <= share {
			return share
		}
		share = remainingRate / float64(unlimitedCount)
	}
}

// addPacket requires that the cell has advanced to now.
func (q *cellQueue) addPacket(now media.Instant, packet cellPacket) {
	q.packets = append(q.packets, packet)
	q.queuedBytes += packet.size
	if cell := q.cell; len(q.packets) == 1 {
		cell.serveUntil(now)
		cell.backlogged = append(cell.backlogged, q)
		cell.divideCapacity()
	}
}

// releasePackets removes the packets that are transmitted, or that an outage has discarded.
func (q *cellQueue) releasePackets(now media.Instant) {
	const roundingBytes = 1e-6
	for len(q.packets) > 0 {
		packet := q.packets[0]
		switch {
		case now >= packet.discardAt:
			packet.onTransit(Transit{})
		case q.sentBytes+roundingBytes >= float64(packet.size):
			packet.onTransit(q.path.propagate(&q.path.uplink, now))
		default:
			return
		}
		q.packets = q.packets[1:]
		q.queuedBytes -= packet.size
		q.sentBytes = 0
	}
}
