package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// minPacketSize is the plaintext that fits the smallest supported MTU.
	minPacketSize = 500 - linkOverhead
	// blackHoleEpisodes is how often large packets must vanish between small ones that arrive.
	blackHoleEpisodes = 3
	mtuProbeInterval  = 2 * time.Second

	minQueueLimit = 1500
	// maxQueueLimit bounds a burst on a fast path to what socket buffers hold by default.
	maxQueueLimit = 96 << 10
)

// packetSizes are the plaintext sizes that a path tries in turn.
var packetSizes = [...]int{
	wire.MaxPlaintextSize, 1200 - linkOverhead, 1000 - linkOverhead, 800 - linkOverhead, 576 - linkOverhead, minPacketSize,
}

// mtuDetector gives a path that drops large packets the lowest packet size, so that video resumes at once.
// It raises the size by one step whenever a larger probe arrives.
type mtuDetector struct {
	sizeIndex    int
	hasLargeLoss bool
	episodeCount int
	lastProbeAt  media.Instant
}

func (d *mtuDetector) packetSize() int { return packetSizes[d.sizeIndex] }

// isLarge reports whether the next lower packet size would have split the packet.
func (d *mtuDetector) isLarge(packet *sentPacket) bool {
	size := int(packet.size) - linkOverhead
	return d.sizeIndex+1 < len(packetSizes) && size > packetSizes[d.sizeIndex+1] && size <= d.packetSize()
}

func (d *mtuDetector) observeLoss(packet *sentPacket) {
	if d.isLarge(packet) {
		d.hasLargeLoss = true
	} else if int(packet.size)-linkOverhead <= minPacketSize {
		d.episodeCount = 0
	}
}

// observeDelivery reports whether it lowered the packet size.
func (d *mtuDetector) observeDelivery(packet *sentPacket) (isLowered bool) {
	switch {
	case int(packet.size)-linkOverhead > d.packetSize():
		*d = mtuDetector{sizeIndex: d.sizeIndex - 1, lastProbeAt: distantPast}
	case d.isLarge(packet):
		d.hasLargeLoss, d.episodeCount = false, 0
	case d.hasLargeLoss:
		d.hasLargeLoss = false
		if d.episodeCount++; d.episodeCount == blackHoleEpisodes {
			*d = mtuDetector{sizeIndex: len(packetSizes) - 1, lastProbeAt: distantPast}
			return true
		}
	}
	return false
}

// queueLimiter finds the depth of a modem queue that is shallower than the queue target. A loss
// counts as overflow only if no packet has recently passed through a queue that long.
type queueLimiter struct {
	// limit is the most bytes that may be queued ahead of a new packet.
	limit int
	// provenDepth is a decaying maximum of the bytes that delivered packets waited behind.
	provenDepth int
}

func newQueueLimiter() queueLimiter { return queueLimiter{limit: maxQueueLimit} }

func (l *queueLimiter) observeDelivery(packet *sentPacket, measuredDepth int) {
	l.provenDepth = max(l.provenDepth-l.provenDepth/512, min(measuredDepth, int(packet.queuedBytes)))
	if int(packet.queuedBytes) > l.limit/2 {
		l.limit = min(l.limit+l.limit/128, maxQueueLimit)
	}
}

func (l *queueLimiter) observeLoss(packet *sentPacket) {
	if int(packet.queuedBytes) > max(l.provenDepth*7/8, minQueueLimit) {
		l.limit = max(min(l.limit, l.provenDepth*3/4), l.limit*3/4, minQueueLimit)
	}
}
