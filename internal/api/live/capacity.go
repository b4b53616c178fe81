package live

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// sampleDuration is how long a connection must be saturated for its throughput to count as its capacity.
	// On a long link that is sampleRoundTrips, so that one retransmission is not taken for a low capacity.
	sampleDuration   = 250 * time.Millisecond
	sampleRoundTrips = 4
	// slowStartRoundTrips is the time in which TCP's window grows from 10 packets to megabytes. Throughput before then is no capacity.
	slowStartRoundTrips = 10
	// probeInterval is the time without a sample after which padding saturates a connection on the low rate.
	probeInterval = 4 * time.Second
	// maxProbeQueueDelay is the queueing delay at which a probe adds no more padding.
	maxProbeQueueDelay = 100 * time.Millisecond
	// probeGrowth is how many bytes a probe may send for each one that is acknowledged.
	probeGrowth = 2
	paddingSize = 4 << 10
)

// transfer is what a viewer read between two acks.
type transfer struct {
	byteCount int64
	duration  time.Duration
	// isSaturated is set if the connection had data to carry for the whole duration.
	isSaturated bool
}

// capacityMeter measures a connection's throughput while it is saturated. Low-rate feeds do not saturate
// it, so the meter then probes with padding: trying the main video instead would show as flapping.
type capacityMeter struct {
	// total sums consecutive saturated transfers without the longest, which may be a pause of the viewer.
	total, longest transfer
	// startedAt is when the connection got its first feed.
	startedAt media.Instant
	// capacity is the last sample, in bytes per second.
	capacity    float64
	nextProbeAt media.Instant
	// A probe covers the window's offsets from probeStart to probeEnd. probeEnd is zero without a probe.
	probeStart, probeEnd int64
}

// addTransfer reports whether added, which ends at the last ack of w, completes a sample.
func (m *capacityMeter) addTransfer(now media.Instant, added transfer, w *window) bool {
	if added.isSaturated && now.Sub(m.startedAt) >= slowStartRoundTrips*w.getRoundTrip() {
		if added.duration > m.longest.duration {
			added, m.longest = m.longest, added
		}
		m.total.byteCount += added.byteCount
		m.total.duration += added.duration
	} else {
		m.total, m.longest = transfer{}, transfer{}
	}
	endsProbe := m.probeEnd != 0 && w.ackedBytes >= m.probeEnd
	if endsProbe {
		m.probeEnd = 0
	}
	if m.total.byteCount == 0 || m.total.duration < getSampleDuration(w) && !endsProbe {
		return false
	}
	capacity := float64(m.total.byteCount) / max(m.total.duration, time.Millisecond).Seconds()
	*m = capacityMeter{startedAt: m.startedAt, capacity: capacity, nextProbeAt: now.Add(probeInterval)}
	return true
}

func getSampleDuration(w *window) time.Duration {
	return max(sampleDuration, sampleRoundTrips*w.getRoundTrip())
}

func (m *capacityMeter) isProbeDue(now media.Instant) bool {
	return m.probeEnd == 0 && now >= m.nextProbeAt
}

// startProbe starts a probe that is large enough to confirm capacity, in bytes per second.
func (m *capacityMeter) startProbe(now media.Instant, w *window, capacity float64) {
	m.nextProbeAt = now.Add(probeInterval)
	m.probeStart, m.probeEnd = w.sentBytes, w.sentBytes+minWindowSize+int64(capacity*getSampleDuration(w).Seconds())
}

func (m *capacityMeter) isProbing(w *window) bool { return w.sentBytes < m.probeEnd }

// needsPadding paces a probe like a slow start from the last capacity. The window's size is no guide, because
// it keeps growing on a connection that is not saturated.
func (m *capacityMeter) needsPadding(now media.Instant, w *window) bool {
	if !m.isProbing(w) || w.queueDelay(now) > maxProbeQueueDelay {
		return false
	}
	initialBytes := 2*paddingSize + int64(m.capacity*w.getRoundTrip().Seconds())
	return w.sentBytes-m.probeStart < initialBytes+probeGrowth*max(w.ackedBytes-m.probeStart, 0)
}
