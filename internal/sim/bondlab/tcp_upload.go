package bondlab

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
)

const (
	tcpSegmentSize = 1400 - link.HeaderSize
	// minTCPTimeout is added to twice the round-trip time, to give the retransmission timeout.
	minTCPTimeout = 200 * time.Millisecond
)

type tcpSegment struct {
	sentAt media.Instant
	// ackedAt is media.Never for a lost segment.
	ackedAt media.Instant
	// priorDeliveredCount and priorAckAt are the upload's state at sentAt, for a delivery rate sample.
	priorDeliveredCount int
	priorAckAt          media.Instant
}

// tcpUpload is an unlimited upload with selective acks, on a path outside any cell. A segment is lost
// once a later one is acked. Acks are never lost, and retransmissions count as new segments.
type tcpUpload struct {
	path       *link.Path
	controller congestionController
	ackDelay   time.Duration
	end        media.Instant

	inFlight              []tcpSegment
	deliveredCount        int
	lastAckAt, nextSendAt media.Instant
	timeoutAt             media.Instant
	roundTrip             time.Duration
}

func newTCPUpload(path *link.Path, ackDelay time.Duration, algorithm TCPAlgorithm, end media.Instant) *tcpUpload {
	return &tcpUpload{path: path, controller: algorithm.newController(), ackDelay: ackDelay, end: end, roundTrip: time.Second}
}

// findNextAck returns the index in inFlight and the time of the next ack, or media.Never.
func (u *tcpUpload) findNextAck() (index int, ackedAt media.Instant) {
	for index, segment := range u.inFlight {
		if segment.ackedAt != media.Never {
			return index, segment.ackedAt
		}
	}
	return 0, media.Never
}

func (u *tcpUpload) findSendTime() media.Instant {
	if float64(len(u.inFlight)+1) > u.controller.window() || max(u.nextSendAt, u.lastAckAt) >= u.end {
		return media.Never
	}
	return u.nextSendAt
}

func (u *tcpUpload) deadline() media.Instant {
	_, next := u.findNextAck()
	if next == media.Never && len(u.inFlight) > 0 {
		next = u.timeoutAt
	}
	return min(next, u.findSendTime())
}

func (u *tcpUpload) poll(now media.Instant) {
	for u.deadline() <= now {
		index, ackedAt := u.findNextAck()
		switch {
		case ackedAt <= now:
			u.handleAck(now, index)
		case u.findSendTime() <= now:
			u.sendSegment(now)
		default:
			u.controller.observeLoss(now, u.inFlight[0].sentAt)
			u.inFlight = nil
		}
		u.timeoutAt = now.Add(minTCPTimeout + 2*u.roundTrip)
	}
}

func (u *tcpUpload) handleAck(now media.Instant, index int) {
	segment := u.inFlight[index]
	if index > 0 {
		u.controller.observeLoss(now, u.inFlight[index-1].sentAt)
	}
	u.inFlight = u.inFlight[index+1:]
	u.deliveredCount++
	u.lastAckAt = now
	u.roundTrip = now.Sub(segment.sentAt)
	deliveryRate := float64(u.deliveredCount-segment.priorDeliveredCount) / now.Sub(segment.priorAckAt).Seconds()
	u.controller.observeAck(now, segment.sentAt, deliveryRate)
}

func (u *tcpUpload) sendSegment(now media.Instant) {
	segment := tcpSegment{sentAt: now, ackedAt: media.Never, priorDeliveredCount: u.deliveredCount, priorAckAt: u.lastAckAt}
	if transit := u.path.SendUplink(now, tcpSegmentSize); transit.Copies > 0 {
		segment.ackedAt = transit.Arrival.Add(u.ackDelay)
	}
	u.inFlight = append(u.inFlight, segment)
	u.nextSendAt = now.Add(u.controller.pacingInterval())
}
