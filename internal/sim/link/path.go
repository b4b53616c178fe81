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

// Path carries packets under a Profile. The whole schedule of a profile is known in advance, so a
// packet's Transit is decided when it is sent. The now of successive calls must not decrease.
type Path struct {
	spec             scenario.Path
	jitter           time.Duration
	conditions       conditionsCursor
	capacity         *Capacity
	uplink, downlink direction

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

// NewPath returns a path with an empty queue.
func NewPath(profile *Profile) *Path {
	cursor := conditionsCursor{profile: profile}
	return &Path{
		spec:       profile.spec,
		jitter:     scenario.Milliseconds(profile.spec.JitterMs),
		conditions: cursor,
		capacity:   NewCapacity(profile),
		uplink:     direction{random: profile.seed.NewRandom("uplink"), conditions: cursor},
		downlink:   direction{random: profile.seed.NewRandom("downlink"), conditions: cursor},
	}
}

// AddressCount returns how often the path has returned from an outage with a new source address.
func (p *Path) AddressCount(now media.Instant) int { return p.conditions.seek(now).AddressCount }

// QueuedBytes returns the depth of the modem queue.
func (p *Path) QueuedBytes(now media.Instant) int {
	for ; p.queueHead < len(p.queue) && p.queue[p.queueHead].departure <= now; p.queueHead++ {
		p.queuedBytes -= p.queue[p.queueHead].size
	}
	if p.queueHead > len(p.queue)/2 {
		p.queue, p.queueHead = append(p.queue[:0], p.queue[p.queueHead:]...), 0
	}
	return p.queuedBytes
}

// SendUplink passes a UDP payload of payloadSize bytes from the camera to the modem.
func (p *Path) SendUplink(now media.Instant, payloadSize int) Transit {
	size := payloadSize + HeaderSize
	outageStart := p.conditions.seek(now).OutageStart
	if now >= outageStart || size > p.spec.MTU || float64(p.QueuedBytes(now)+size) > p.spec.QueueKB*1000 {
		return Transit{}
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
