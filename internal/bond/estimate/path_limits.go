package estimate

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Parameters of MTUDetector and QueueLimiter.
const (
	// blackHoleEpisodes is how often large packets must vanish between small ones that arrive.
	blackHoleEpisodes  = 3
	mtuProbeInterval   = 2 * time.Second
	maxMTUProbeBackoff = 8

	minQueueLimit = 1500
	// MaxQueueLimit bounds a burst on a fast path to what socket buffers hold by default.
	MaxQueueLimit = 96 << 10
)

// packetSizes are the plaintext sizes that a path tries in turn.
var packetSizes = [...]int{
	wire.MaxPlaintextSize, wire.BasePlaintextSize,
	1200 - codec.LinkOverhead, 1000 - codec.LinkOverhead, 800 - codec.LinkOverhead, 576 - codec.LinkOverhead, codec.MinPacketSize,
}

// MTUDetector gives a path that drops large packets the lowest packet size, so that video resumes at once.
// It raises the size by one step whenever a larger probe arrives.
type MTUDetector struct {
	// step is the number of sizes below wire.BasePlaintextSize, or -1 for wire.MaxPlaintextSize.
	step         int
	hasLargeLoss bool
	episodeCount int
	// backoff doubles the probe interval at wire.BasePlaintextSize, from which a path has little to gain.
	backoff     int
	nextProbeAt media.Instant
}

func (d *MTUDetector) getSize(stepOffset int) int { return packetSizes[1+d.step+stepOffset] }

func (d *MTUDetector) setStep(step int) {
	*d = MTUDetector{step: step, nextProbeAt: DistantPast}
}

// StartSession postpones the next probe, which would delay the session's first frames.
func (d *MTUDetector) StartSession(now media.Instant) {
	d.nextProbeAt = max(d.nextProbeAt, now.Add(mtuProbeInterval/2))
}

// PacketSize returns the largest plaintext that the path may send.
func (d *MTUDetector) PacketSize() int { return d.getSize(0) }

// TakeProbeSize returns the plaintext size of a probe that is due, or zero.
func (d *MTUDetector) TakeProbeSize(now media.Instant) int {
	if now < d.nextProbeAt || d.step < 0 {
		return 0
	}
	if d.nextProbeAt = now.Add(mtuProbeInterval << d.backoff); d.step == 0 {
		d.backoff = min(d.backoff+1, maxMTUProbeBackoff)
	}
	return d.getSize(-1)
}

// isLarge reports whether the next lower packet size would have split the packet.
func (d *MTUDetector) isLarge(packet *Packet) bool {
	size := int(packet.Size) - codec.LinkOverhead
	return d.PacketSize() > codec.MinPacketSize && size > d.getSize(1) && size <= d.PacketSize()
}

// ObserveLoss takes a packet that a later one has overtaken.
func (d *MTUDetector) ObserveLoss(packet *Packet) {
	if d.isLarge(packet) {
		d.hasLargeLoss = true
	} else if int(packet.Size)-codec.LinkOverhead <= codec.MinPacketSize {
		d.episodeCount = 0
	}
}

// ObserveDelivery reports whether it lowered the packet size.
func (d *MTUDetector) ObserveDelivery(packet *Packet) (isLowered bool) {
	switch {
	case int(packet.Size)-codec.LinkOverhead > d.PacketSize():
		d.setStep(d.step - 1)
	case d.isLarge(packet):
		d.hasLargeLoss, d.episodeCount = false, 0
	case d.hasLargeLoss:
		d.hasLargeLoss = false
		if d.episodeCount++; d.episodeCount == blackHoleEpisodes {
			d.setStep(len(packetSizes) - 2)
			return true
		}
	}
	return false
}

// QueueLimiter finds the depth of a modem queue that is shallower than the queue target. A loss
// counts as overflow only if no packet has recently passed through a queue that long.
type QueueLimiter struct {
	// Limit is the most bytes that may be queued ahead of a new packet.
	Limit int
	// provenDepth is a decaying maximum of the bytes that delivered packets waited behind.
	provenDepth int
}

// NewQueueLimiter returns a QueueLimiter at MaxQueueLimit.
func NewQueueLimiter() QueueLimiter { return QueueLimiter{Limit: MaxQueueLimit} }

// ObserveDelivery takes a packet that waited behind measuredDepth bytes.
func (l *QueueLimiter) ObserveDelivery(packet *Packet, measuredDepth int) {
	l.provenDepth = max(l.provenDepth-l.provenDepth/512, min(measuredDepth, int(packet.QueuedBytes)))
	if int(packet.QueuedBytes) > l.Limit/2 {
		l.Limit = min(l.Limit+l.Limit/128, MaxQueueLimit)
	}
}

// ObserveLoss lowers Limit if an overflow explains the loss of packet.
func (l *QueueLimiter) ObserveLoss(packet *Packet) {
	if int(packet.QueuedBytes) > max(l.provenDepth*7/8, minQueueLimit) {
		l.Limit = max(min(l.Limit, l.provenDepth*3/4), l.Limit*3/4, minQueueLimit)
	}
}
