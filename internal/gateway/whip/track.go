package whip

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/media"
)

const (
	// gapPollInterval is how often a track with a missing packet looks for retransmissions, which pion returns only from a new read.
	gapPollInterval = 10 * time.Millisecond
	// audioGapTimeout covers reordering.
	audioGapTimeout = 40 * time.Millisecond
	probeInterval   = 3 * time.Second
)

type roundTripProbe struct {
	isPending      bool
	sequenceNumber uint16
	sentAt         media.Instant
}

// track receives the video or the audio of a session.
type track struct {
	session *session
	remote  *webrtc.TrackRemote
	kind    media.Track
	reorder reorderBuffer
	probe   roundTripProbe
	// isDelayKnown is what the camera was last told.
	isDelayKnown bool

	mutex sync.Mutex
	clock senderClock
}

// readPackets passes the track's packets to the session in order, until the connection closes or ctx ends.
func (t *track) readPackets(ctx context.Context) {
	for hadGap := false; ctx.Err() == nil; {
		packet, attributes, err := t.remote.ReadRTP()
		if isClosed(err) {
			return
		}
		now, path := media.Now(), t.session.getPath()
		if packet != nil {
			if t.kind == media.TrackVideo {
				t.probeRoundTrip(now, packet, attributes.Get(webrtc.AttributeRtxSsrc) != nil, path)
			}
			if len(packet.Payload) > 0 { // The timestamp of padding is arbitrary.
				t.mutex.Lock()
				t.clock.addPacket(now, packet.Timestamp)
				t.mutex.Unlock()
			}
			ordered, lostCount := t.reorder.addPacket(now, packet)
			t.forwardPackets(ctx, ordered, lostCount, path)
		}
		if t.reorder.hasGap() {
			t.handleGaps(ctx, now, path)
		}
		if hasGap := t.reorder.hasGap(); hasGap {
			_ = t.remote.SetReadDeadline(time.Now().Add(gapPollInterval)) // It fails only after the connection has closed.
			hadGap = true
		} else if hadGap {
			_ = t.remote.SetReadDeadline(time.Time{})
			hadGap = false
		}
	}
}

// handleGaps requests only video, since browsers retransmit no audio.
func (t *track) handleGaps(ctx context.Context, now media.Instant, path pathState) {
	timeout := audioGapTimeout
	if t.kind == media.TrackVideo {
		timeout = computeGapTimeout(path.latestRoundTrip)
	}
	ordered, lostCount := t.reorder.releasePackets(now.Add(-timeout))
	if t.forwardPackets(ctx, ordered, lostCount, path); t.kind == media.TrackVideo {
		t.requestPackets(t.reorder.takeRequests(now, path.latestRoundTrip))
	}
}

// probeRoundTrip times the retransmission of a packet that has arrived, for a sender such as ffmpeg that answers no keepalive.
func (t *track) probeRoundTrip(now media.Instant, packet *rtp.Packet, isRetransmission bool, path pathState) {
	if isRetransmission && t.probe.isPending && packet.SequenceNumber == t.probe.sequenceNumber {
		t.probe.isPending = false
		t.session.addRoundTrip(now, now.Sub(t.probe.sentAt))
	} else if !isRetransmission && !t.reorder.hasGap() && now.Sub(max(path.answeredAt, t.probe.sentAt)) > probeInterval {
		t.probe = roundTripProbe{isPending: true, sequenceNumber: packet.SequenceNumber, sentAt: now}
		t.requestPackets([]uint16{packet.SequenceNumber})
	}
}

func (t *track) forwardPackets(ctx context.Context, packets []*rtp.Packet, lostCount int, path pathState) {
	t.session.counters.lostPackets.Add(uint64(lostCount))
	for _, packet := range packets {
		t.mutex.Lock()
		latestCapture, hasReports := t.clock.mapTimestamp(media.Now(), packet.Timestamp)
		t.mutex.Unlock()
		if isKnown := hasReports && path.isMeasured; t.kind == media.TrackVideo && isKnown != t.isDelayKnown {
			t.isDelayKnown = isKnown
			t.session.camera.SetDelayKnown(isKnown)
		}
		select {
		case t.session.packets <- source.RTPPacket{Packet: packet, Track: t.kind, Captured: latestCapture.Add(-path.minRoundTrip)}:
		case <-ctx.Done():
			return
		}
	}
}

func (t *track) requestPackets(sequenceNumbers []uint16) {
	// One request of the largest size fits into a datagram.
	const maxPairCount = 250
	if len(sequenceNumbers) > 0 {
		pairs := rtcp.NackPairsFromSequenceNumbers(sequenceNumbers)
		t.session.counters.requestedPackets.Add(uint64(len(sequenceNumbers)))
		t.session.sendFeedback(&rtcp.TransportLayerNack{MediaSSRC: uint32(t.remote.SSRC()), Nacks: pairs[:min(len(pairs), maxPairCount)]})
	}
}

// readReports takes the track's sender reports until the connection closes.
func (t *track) readReports(ctx context.Context, receiver *webrtc.RTPReceiver) {
	for ctx.Err() == nil {
		packets, _, err := receiver.ReadRTCP()
		if isClosed(err) {
			return
		}
		for _, packet := range packets {
			if report, isReport := packet.(*rtcp.SenderReport); isReport && report.SSRC == uint32(t.remote.SSRC()) {
				t.mutex.Lock()
				t.clock.addSenderReport(media.Now(), report.RTPTime)
				t.mutex.Unlock()
			}
		}
	}
}

// isClosed tells the end of a connection from a timeout or a malformed packet.
func isClosed(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) }
