package emulator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// maxBatchDelay bounds how late an Observer hears of an event.
const maxBatchDelay = 50 * time.Millisecond

// schedule is the part of a Device that orders its events.
//
// Nothing that an agent does reaches a node before the lowest delay of its paths has passed. The
// loop therefore lets events accumulate for that long and then runs them in order, each at its own
// tick. Agents and nodes see the same times as without batching, and a device's state is loaded into
// the CPU cache once for each batch.
type schedule struct {
	batchDelay time.Duration
	wakeup     media.Instant    // The tick at which the loop will call runUntil.
	deadline   media.Instant    // The next timer, capture, start or stop.
	nextTick   media.Instant    // The first tick that has not run.
	downlink   []downlinkPacket // In order of arrival.
}

type downlinkPacket struct {
	arrival media.Instant
	address sourceAddress
	packet
}

func (s *schedule) queueDownlink(p downlinkPacket) {
	index := len(s.downlink)
	for index > 0 && s.downlink[index-1].arrival > p.arrival {
		index--
	}
	s.downlink = slices.Insert(s.downlink, index, p)
}

func (s *schedule) findNextEvent() media.Instant {
	next := s.deadline
	if len(s.downlink) > 0 {
		next = min(next, s.downlink[0].arrival)
	}
	return max(next, s.nextTick)
}

// runUntil runs the device's events up to and including lastTick.
func (d *Device) runUntil(lastTick media.Instant) error {
	for event := d.findNextEvent(); event <= lastTick; event = d.findNextEvent() {
		tick := roundUpToTick(event)
		d.deliverDownlink(tick)
		if err := d.advance(tick); err != nil {
			return err
		}
		d.deadline, d.nextTick = d.findDeadline(), tick+tickInterval
	}
	return nil
}

func (d *Device) deliverDownlink(tick media.Instant) {
	count := 0
	for ; count < len(d.downlink) && d.downlink[count].arrival <= tick; count++ {
		p := d.downlink[count]
		if modem := d.loop.modems[p.address]; modem != nil {
			port, _ := modem.findPort(p.address)
			d.handlePacket(tick, modem.index, port, p.packet)
		}
		d.loop.freeBuffer(p.data)
	}
	d.downlink = slices.Delete(d.downlink, 0, count)
}
