package whip

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// A minimum covers between one and two of clockWindow. Clocks drift by a few milliseconds in that time.
	clockWindow = 15 * time.Second
	// firstReportTimeout is the longest interval between sender reports that RFC 3550 section 6.3.1 gives a small session.
	firstReportTimeout = 7500 * time.Millisecond
	// maxReportLead is the longest queue that a sender is believed to have. A report that implies more has a wrong timestamp.
	maxReportLead = 10 * time.Second
)

// windowedMinimum is the least of the recent samples.
type windowedMinimum struct {
	current, previous minimumWindow
}

type minimumWindow struct {
	start    media.Instant
	value    time.Duration
	hasValue bool
}

func (m *windowedMinimum) addSample(now media.Instant, value time.Duration) {
	if !m.current.hasValue || now.Sub(m.current.start) >= clockWindow {
		m.previous, m.current = m.current, minimumWindow{start: now, value: value, hasValue: true}
	}
	m.current.value = min(m.current.value, value)
}

func (m *windowedMinimum) getMinimum(now media.Instant) (value time.Duration, isKnown bool) {
	for _, window := range []minimumWindow{m.current, m.previous} {
		if window.hasValue && now.Sub(window.start) < 2*clockWindow && (!isKnown || window.value < value) {
			value, isKnown = window.value, true
		}
	}
	return value, isKnown
}

// senderClock maps the RTP timestamps of one track to this process's clock. It trusts no wall clock, and does no I/O.
//
// A transit time is an arrival time minus a timestamp: the offset of the two clocks, plus the wait in the sender, plus the
// delay of the network. A sender report has the timestamp of the instant at which it was sent, so it has no wait in the
// sender. The least delay of the network is at most the least round trip. The offset thus lies between the least transit
// time less the least round trip, and the least transit time, however long the queues are now.
type senderClock struct {
	clockRate int64
	// ticks is the latest timestamp, unwrapped.
	ticks int64
	// packetTransit has the transit times of packets, and reportTransit those of sender reports.
	packetTransit, reportTransit windowedMinimum
	firstArrival                 media.Instant
}

// convertTimestamp returns the time on the sender's clock that is nearest to the latest packet's.
func (c *senderClock) convertTimestamp(timestamp uint32) (ticks int64, senderTime time.Duration) {
	ticks = c.ticks + int64(int32(timestamp-uint32(c.ticks)))
	return ticks, time.Duration(ticks/c.clockRate)*time.Second + time.Duration(ticks%c.clockRate)*time.Second/time.Duration(c.clockRate)
}

func (c *senderClock) addPacket(now media.Instant, timestamp uint32) {
	if !c.packetTransit.current.hasValue {
		c.firstArrival = now
	}
	ticks, senderTime := c.convertTimestamp(timestamp)
	c.ticks = ticks
	c.packetTransit.addSample(now, now.Sub(0)-senderTime)
}

func (c *senderClock) addSenderReport(now media.Instant, timestamp uint32) {
	_, senderTime := c.convertTimestamp(timestamp)
	if packetTransit, hasPackets := c.packetTransit.getMinimum(now); hasPackets && (packetTransit-(now.Sub(0)-senderTime)).Abs() <= maxReportLead {
		c.reportTransit.addSample(now, now.Sub(0)-senderTime)
	}
}

// mapTimestamp returns the latest time at which a packet of addPacket can have been captured. If hasReports is set, the
// earliest is the least round trip before that.
func (c *senderClock) mapTimestamp(now media.Instant, timestamp uint32) (latestCapture media.Instant, hasReports bool) {
	_, senderTime := c.convertTimestamp(timestamp)
	transit, _ := c.packetTransit.getMinimum(now)
	reportTransit, hasReports := c.reportTransit.getMinimum(now)
	if hasReports {
		transit = min(transit, reportTransit)
	}
	return min(media.Instant(senderTime+transit), now), hasReports || now.Sub(c.firstArrival) < firstReportTimeout
}
