package link

import (
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	// HeaderSize is the number of IP and UDP header bytes that a link counts for each packet.
	HeaderSize = 28

	reorderDelay = 20 * time.Millisecond
	// maxQueueDelay bounds the search for a departure time on a link with almost no capacity.
	maxQueueDelay = time.Hour
)

// Transit is what a path does with one packet.
type Transit struct {
	// Copies is 0 for a lost packet and 2 for a duplicated one.
	Copies  int
	Arrival media.Instant
}

// Path carries packets under a Profile. The whole schedule of a profile is known in advance, so outside
// a cell a packet's Transit is decided when it is sent. The now of successive calls must not decrease.
type Path struct {
	spec             scenario.Path
	jitter           time.Duration
	conditions       conditionsCursor
	capacity         *Capacity
	uplink, downlink direction
	policer          *tokenBucket // nil without policer_kb
	cellQueue        *cellQueue   // nil outside a cell; else it replaces queue

	queue       []queuedPacket // Entries from queueHead on are in the modem queue.
	queueHead   int
	queuedBytes int
	busyUntil   media.Instant
}

type queuedPacket struct {
	departure media.Instant
	size      int
}

// direction is the loss and order state of the uplink or the downlink.
type direction struct {
	random      *rand.Rand
	conditions  conditionsCursor
	isLosing    bool
	lastArrival media.Instant
}

// NewPath returns a path with an empty queue, outside any cell.
func NewPath(profile *Profile) *Path {
	cursor := conditionsCursor{profile: profile}
	path := &Path{
		spec:       profile.spec,
		jitter:     scenario.Milliseconds(profile.spec.JitterMs),
		conditions: cursor,
		capacity:   NewCapacity(profile),
		uplink:     direction{random: profile.seed.NewRandom("uplink"), conditions: cursor},
		downlink:   direction{random: profile.seed.NewRandom("downlink"), conditions: cursor},
	}
	if sizeKB := profile.spec.PolicerKB; sizeKB != nil {
		path.policer = &tokenBucket{capacity: path.capacity, size: *sizeKB * 1000, tokens: *sizeKB * 1000}
	}
	return path
}

// NewPath returns a path with an empty queue, in the cell that profile names, if any. The now of
// successive calls must not decrease across all paths of a cell.
func (c Cells) NewPath(profile *Profile) *Path {
	path := NewPath(profile)
	if cell := c[profile.Cell()]; cell != nil {
		path.cellQueue = &cellQueue{cell: cell, path: path}
	}
	return path
}

// Cell returns the path's cell, or nil.
func (p *Path) Cell() *Cell {
	if p.cellQueue == nil {
		return nil
	}
	return p.cellQueue.cell
}

// AddressCount returns how often the path has returned from an outage with a new source address.
func (p *Path) AddressCount(now media.Instant) int { return p.conditions.seek(now).AddressCount }

// QueuedBytes returns the depth of the modem queue.
func (p *Path) QueuedBytes(now media.Instant) int {
	if p.cellQueue != nil {
		p.cellQueue.cell.Advance(now)
		return p.cellQueue.queuedBytes
	}
	for ; p.queueHead < len(p.queue) && p.queue[p.queueHead].departure <= now; p.queueHead++ {
		p.queuedBytes -= p.queue[p.queueHead].size
	}
	if p.queueHead > len(p.queue)/2 {
		p.queue, p.queueHead = append(p.queue[:0], p.queue[p.queueHead:]...), 0
	}
	return p.queuedBytes
}

// EnqueueUplink passes a UDP payload of payloadSize bytes from the camera to the modem, and calls
// onTransit once. In a cell, that call comes when the packet leaves the modem: from Cell.Advance, or
// from a later call on any path of the cell. onTransit must not call the cell or its paths.
func (p *Path) EnqueueUplink(now media.Instant, payloadSize int, onTransit func(Transit)) {
	size := payloadSize + HeaderSize
	if p.cellQueue == nil {
		onTransit(p.SendUplink(now, payloadSize))
	} else if outageStart, isAdmitted := p.admitPacket(now, size); isAdmitted {
		p.cellQueue.addPacket(now, cellPacket{size, outageStart, onTransit})
	} else {
		onTransit(Transit{})
	}
}

// admitPacket applies outages, the MTU, the queue limit and the policer to a packet of size bytes.
func (p *Path) admitPacket(now media.Instant, size int) (outageStart media.Instant, isAdmitted bool) {
	outageStart = p.conditions.seek(now).OutageStart
	hasQueue := p.policer == nil || p.cellQueue != nil
	if now >= outageStart || size > p.spec.MTU || hasQueue && float64(p.QueuedBytes(now)+size) > p.spec.QueueKB*1000 {
		return outageStart, false
	}
	return outageStart, p.policer == nil || p.policer.takeTokens(now, size)
}

// SendUplink is EnqueueUplink for a path outside any cell, where the Transit is known at once.
func (p *Path) SendUplink(now media.Instant, payloadSize int) Transit {
	size := payloadSize + HeaderSize
	outageStart, isAdmitted := p.admitPacket(now, size)
	if !isAdmitted {
		return Transit{}
	}
	if p.policer != nil {
		return p.propagate(&p.uplink, now)
	}
	discardTime := min(outageStart, now.Add(maxQueueDelay))
	p.busyUntil = p.findDeparture(max(now, p.busyUntil), discardTime, size)
	p.queue = append(p.queue, queuedPacket{p.busyUntil, size})
	p.queuedBytes += size
	if p.busyUntil >= discardTime {
		return Transit{}
	}
	return p.propagate(&p.uplink, p.busyUntil)
}

// SendDownlink passes a UDP payload of payloadSize bytes toward the camera. The downlink has no
// capacity limit.
func (p *Path) SendDownlink(now media.Instant, payloadSize int) Transit {
	if payloadSize+HeaderSize > p.spec.MTU {
		return Transit{}
	}
	return p.propagate(&p.downlink, now)
}

// findDeparture returns when size bytes whose transmission begins at start have left the modem, or
// limit if that is earlier.
func (p *Path) findDeparture(start, limit media.Instant, size int) media.Instant {
	for remaining := float64(size); start < limit; {
		rate, until := p.capacity.RateAt(start)
		until = min(until, limit)
		available := rate * until.Sub(start).Seconds()
		if available >= remaining {
			return start.Add(scenario.Seconds(remaining / rate).Duration())
		}
		remaining, start = remaining-available, until
	}
	return limit
}

func (p *Path) propagate(d *direction, departure media.Instant) Transit {
	conditions := d.conditions.seek(departure)
	if d.drawLoss(conditions.Loss, p.spec.LossBurst) {
		return Transit{}
	}
	jitter := time.Duration(float64(p.jitter) * d.random.Float64())
	inOrderArrival := max(d.lastArrival, departure.Add(conditions.Delay+jitter))
	transit := Transit{Copies: 1, Arrival: inOrderArrival}
	if p.spec.Reorder > 0 && d.random.Float64() < p.spec.Reorder {
		transit.Arrival = transit.Arrival.Add(reorderDelay)
	}
	if transit.Arrival >= conditions.OutageStart {
		return Transit{}
	}
	d.lastArrival = inOrderArrival
	if p.spec.Duplicate > 0 && d.random.Float64() < p.spec.Duplicate {
		transit.Copies = 2
	}
	return transit
}

// drawLoss advances a two-state Gilbert-Elliott chain whose bad state loses every packet. A loss
// rate above meanBurst/(meanBurst+1) needs longer bursts than meanBurst; the rate then prevails.
func (d *direction) drawLoss(lossRate, meanBurst float64) bool {
	if lossRate <= 0 || lossRate >= 1 {
		d.isLosing = false
		return lossRate >= 1
	}
	recovery := min(1/meanBurst, (1-lossRate)/lossRate)
	if d.isLosing {
		d.isLosing = d.random.Float64() >= recovery
	} else {
		d.isLosing = d.random.Float64() < recovery*lossRate/(1-lossRate)
	}
	return d.isLosing
}
