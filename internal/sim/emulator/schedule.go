package emulator

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// MaxBatchDelay bounds how long before or after an event's time an Observer is called.
const MaxBatchDelay = 50 * time.Millisecond

// schedule is the part of a vehicle that orders its events.
//
// No packet passes between an agent and a node in less than batchDelay, the lowest delay of its paths.
// A wakeup can therefore run the events from that long before it to that long after it, in order, each
// at its own tick. Agents and nodes see the same times as without batching, and a vehicle's state is
// loaded into the CPU cache once for each batch.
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

// runUntil runs the vehicle's events up to and including lastTick.
func (v *vehicle) runUntil(lastTick media.Instant) error {
	if len(v.cells) > 0 {
		v.nextTick = lastTick // Its cells have advanced to the previous tick.
	}
	for event := v.findNextEvent(); event <= lastTick; event = v.findNextEvent() {
		tick := roundUpToTick(event)
		v.deliverDownlink(tick)
		if err := v.advance(tick); err != nil {
			return err
		}
		v.deadline, v.nextTick = v.findDeadline(), tick+tickInterval
	}
	return nil
}

func (v *vehicle) deliverDownlink(tick media.Instant) {
	count := 0
	for ; count < len(v.downlink) && v.downlink[count].arrival <= tick; count++ {
		p := v.downlink[count]
		if modem := v.loop.modems[p.address]; modem != nil {
			port, _ := modem.findPort(p.address)
			modem.device.handlePacket(tick, modem.index, port, p.packet)
		}
		v.loop.freeBuffer(p.data)
	}
	v.downlink = slices.Delete(v.downlink, 0, count)
}
