package live

import (
	"math"
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/tcpcongestion"
)

const (
	// negligibleRoundTrip is the round trip below which a connection needs nothing of this file.
	negligibleRoundTrip = 10 * time.Millisecond
	// From slowStartRoundTrip on, TCP's slow start would hold back the main video for seconds. The first feeds then have the low rate
	// for lowRateRoundTrips, which open the congestion window.
	slowStartRoundTrip = 250 * time.Millisecond
	lowRateRoundTrips  = 3
	// initialPaddingCount records fit in TCP's initial window of 10 packets.
	initialPaddingCount = 3
	// Between these round trips after the first subscription, padding raises the rate by paddingGrowth in each, up to maxPaddedRate
	// bytes per second. That is slower than slow start, so it delays no frame.
	minPaddedRoundTrips, maxPaddedRoundTrips = 1.5, 7
	paddingGrowth                            = 1.7
	initialPaddedBytes                       = 20e3
	maxPaddedRate                            = 300e3
)

// longLink is the state of a connection whose round trip is not negligible.
type longLink struct {
	// initialRoundTrip is zero unless the connection starts on the low rate.
	initialRoundTrip time.Duration
	// paddedOffset is the window's offset up to which padding may fill the connection at paddedAt.
	paddedOffset int64
	paddedAt     media.Instant
	// reportedRoundTrip is that of the last protocol.NoticeRoundTrip.
	reportedRoundTrip time.Duration
	restartAt         media.Instant
}

// prepareSlowStart uses the round trip until the first request to double the congestion window of a long link. It takes the
// kernel's round trip, which a busy viewer does not lengthen.
func (s *session) prepareSlowStart(now media.Instant) {
	var roundTrip time.Duration
	err := s.socket.CallWithDescriptor(func(descriptor int) (err error) {
		roundTrip, err = tcpcongestion.GetRoundTrip(descriptor)
		return err
	})
	if err != nil || roundTrip < slowStartRoundTrip {
		return
	}
	s.longLink.initialRoundTrip = min(roundTrip, protocol.MaxRoundTrip)
	s.writer.window.isInSlowStart = true
	for range initialPaddingCount {
		s.writer.writePadding(now)
	}
}

// getSlowStartEnd returns fanout.Subscription.SlowStartEnd.
func (s *session) getSlowStartEnd() media.Instant {
	if s.longLink.initialRoundTrip == 0 {
		return 0
	}
	return s.meter.startedAt.Add(lowRateRoundTrips * s.longLink.initialRoundTrip)
}

// padSlowStart keeps the congestion window growing while the low rate would not.
func (s *session) padSlowStart(now media.Instant) {
	link, w := &s.longLink, &s.writer.window
	if link.initialRoundTrip == 0 || s.meter.startedAt == 0 {
		return
	}
	roundTripCount := float64(now.Sub(s.meter.startedAt)) / float64(link.initialRoundTrip)
	w.isInSlowStart = roundTripCount <= maxPaddedRoundTrips
	if roundTripCount < minPaddedRoundTrips || roundTripCount > maxPaddedRoundTrips || w.queueDelay(now) > targetQueueDelay {
		link.paddedOffset, link.paddedAt = w.sentBytes, now
		return
	}
	rate := min(initialPaddedBytes*math.Pow(paddingGrowth, roundTripCount)/link.initialRoundTrip.Seconds(), maxPaddedRate)
	link.paddedOffset, link.paddedAt = link.paddedOffset+int64(rate*now.Sub(link.paddedAt).Seconds()), now
	for w.sentBytes+paddingSize <= link.paddedOffset && !s.writer.isFull() {
		s.writer.writePadding(now)
	}
}

// adaptToRoundTrip follows each ack.
func (s *session) adaptToRoundTrip(now media.Instant) {
	link, roundTrip := &s.longLink, s.writer.window.getRoundTrip()
	if (roundTrip - link.reportedRoundTrip).Abs() > max(negligibleRoundTrip, link.reportedRoundTrip/4) {
		link.reportedRoundTrip = roundTrip
		s.writer.writeNotice(protocol.Notice{Type: protocol.NoticeRoundTrip, DelayMs: roundTrip.Milliseconds()})
	}
	if link.restartAt == 0 {
		link.restartAt = now.Add(tcpcongestion.RestartInterval)
	} else if roundTrip > negligibleRoundTrip && now >= link.restartAt {
		link.restartAt = now.Add(tcpcongestion.RestartInterval)
		if err := s.socket.CallWithDescriptor(tcpcongestion.RestartBBR); err != nil {
			s.handler.config.Logger.Debug("a viewer's congestion control was not restarted", "error", err)
		}
	}
}
