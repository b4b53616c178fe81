package bond

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	testCamera    media.CameraID = 7
	testPathCount                = 2
	testDelay                    = 20 * time.Millisecond
	testStep                     = 5 * time.Millisecond
)

var firstSequence = media.NewSequence(media.NewIncarnation(1, 0), 0)

type packetInTransit struct {
	wire.Packet
	port      PortIndex
	isUplink  bool
	arrivesAt media.Instant
}

// testPair connects a sender to a receiver over paths of unlimited capacity.
type testPair struct {
	t        require.TestingT
	now      media.Instant
	sender   *Sender
	receiver *receiver.Receiver
	budget   *receiver.Budget
	// route returns the delay of each copy of a packet that is to arrive.
	route     func(packet wire.Packet, isUplink bool) []time.Duration
	inTransit []packetInTransit
	// isEdgeDead, if set, selects the source ports whose packets are lost.
	isEdgeDead func(wire.PathID, PortIndex) bool
	// replyPorts holds the source port of the latest packet that arrived on each path.
	replyPorts [wire.MaxPaths]PortIndex
	// onDeliver decides a delivered frame's outcome.
	onDeliver   func(media.SequenceRange)
	isReadReady func() bool

	// frames holds the main series, and otherFrames the others.
	frames                 []media.Frame
	otherFrames            [media.SeriesCount][]media.Frame
	refusals               map[media.Sequence]media.FrameRefusal
	deliveries             []media.Delivery
	undecided              []media.SequenceRange
	lastLive               media.SeriesSequences
	unacknowledged, stored media.SequenceSet
	keyframeRequestCount   int
}

func routeAll(wire.Packet, bool) []time.Duration  { return []time.Duration{testDelay} }
func routeNone(wire.Packet, bool) []time.Duration { return nil }

func newTestPair(t require.TestingT, budgetBytes int64) *testPair {
	p := &testPair{t: t, budget: receiver.NewBudget(budgetBytes), route: routeAll, isReadReady: func() bool { return true }}
	p.onDeliver = p.storeFrames
	p.refusals = map[media.Sequence]media.FrameRefusal{}
	p.sender = NewSender(SenderConfig{
		ReadFrame: func(sequence media.Sequence) (media.Frame, error) {
			if !p.isReadReady() {
				return media.Frame{}, ErrFramePending
			}
			return (*p.selectFrames(sequence.Series()))[sequence.Counter()], nil
		},
		OnDurable: func(sequences media.SequenceRange) {
			require.Equal(t, sequences.Len(), p.stored.Intersect(sequences).Count(), "durable ack for %v", sequences)
			p.unacknowledged.Remove(sequences)
		},
		OnRefused: func(sequences media.SequenceRange, reason media.FrameRefusal) {
			for sequence := sequences.Start; sequence < sequences.End; sequence++ {
				p.refusals[sequence] = reason
			}
			p.unacknowledged.Remove(sequences)
		},
		OnKeyframeRequest: func() { p.keyframeRequestCount++ },
	})
	for path := range wire.PathID(testPathCount) {
		p.sender.AddPath(0, path, NewModem(ModemConfig{}))
	}
	return p
}

func newConnectedPair(t testing.TB) *testPair {
	p := newTestPair(t, 64<<20)
	p.startSession(Session{})
	p.advance(time.Second)
	return p
}

func (p *testPair) storeFrames(sequences media.SequenceRange) {
	p.stored.Add(sequences)
	p.receiver.MarkDurable(p.now, sequences)
}

// startSession replaces the receiver, and completes session with the pair's state.
func (p *testPair) startSession(session Session) {
	if p.receiver != nil {
		p.receiver.Close()
	}
	p.inTransit = nil
	p.receiver = receiver.New(p.now.Add(-testDelay), receiver.Config{
		Camera:      testCamera,
		Budget:      p.budget,
		ResumeAfter: p.lastLive,
		Deliver:     p.checkDelivery,
	})
	p.receiver.SetDemand(media.DemandWatched | media.DemandEitherRate)
	session.ResumeAfter = p.lastLive
	session.Unacknowledged = p.unacknowledged
	p.sender.StartSession(p.now, session)
}

// checkDelivery holds every delivery to the contract of media.Delivery.
func (p *testPair) checkDelivery(delivery media.Delivery) {
	delivery.SetBuffer(nil)
	series := delivery.Sequence.Series()
	expected := (*p.selectFrames(series))[delivery.Sequence.Counter()]
	expected.Camera = testCamera
	require.Equal(p.t, expected, delivery.Frame)
	if delivery.Live {
		require.Greater(p.t, delivery.Sequence, p.lastLive[series])
		require.True(p.t, delivery.Sequence == p.lastLive[series]+1 || delivery.IsKeyframe())
		require.LessOrEqual(p.t, delivery.EarliestCapture, media.Instant(expected.CaptureTime))
		p.lastLive[series] = delivery.Sequence
	}
	p.deliveries = append(p.deliveries, delivery)
	p.undecided = append(p.undecided, media.SequenceRange{Start: delivery.Sequence, End: delivery.Sequence + 1})
}

func (p *testPair) selectFrames(series media.Series) *[]media.Frame {
	if series == media.SeriesMain {
		return &p.frames
	}
	return &p.otherFrames[series]
}

// captureFrame creates a frame without submitting it. Its CaptureTime holds the capture instant.
func (p *testPair) captureFrame(track media.Track, size int, flags media.Flags) *media.Frame {
	frames := p.selectFrames(track.Series())
	frame := media.Frame{
		Track:       track,
		Sequence:    media.NewSequence(firstSequence.Incarnation().WithSeries(track.Series()), uint32(len(*frames))),
		Flags:       flags,
		CaptureTime: media.Timestamp(p.now),
		Payload:     bytes.Repeat([]byte{byte(len(*frames)), 0, 1, 2, 3, 4, 5}, size/7+1)[:size],
	}
	*frames = append(*frames, frame)
	if track.Series().IsBackfilled() {
		p.unacknowledged.AddSequence(frame.Sequence)
	}
	return &(*frames)[len(*frames)-1]
}

// spoolFrame adds a main frame to the spool only.
func (p *testPair) spoolFrame(size int, flags media.Flags) *media.Frame {
	return p.captureFrame(media.TrackVideo, size, flags)
}

func (p *testPair) submitFrame(size int, flags media.Flags) {
	p.sender.Submit(p.now, LiveFrame{Frame: *p.spoolFrame(size, flags), CapturedAt: p.now})
}

// streamGOP submits a keyframe and its delta frames at 25 frames per second.
func (p *testPair) streamGOP(frameCount int) {
	for flags := media.FlagKeyframe; frameCount > 0; frameCount, flags = frameCount-1, 0 {
		p.submitFrame(3000, flags)
		p.advance(40 * time.Millisecond)
	}
}

func (p *testPair) advance(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; p.now = p.now.Add(testStep) {
		p.inTransit = slices.DeleteFunc(p.inTransit, func(packet packetInTransit) bool {
			if packet.arrivesAt > p.now {
				return false
			}
			if packet.isUplink {
				p.replyPorts[packet.Path] = packet.port
				require.NoError(p.t, p.receiver.HandlePacket(p.now, packet.Packet))
			} else {
				require.NoError(p.t, p.sender.HandlePacket(p.now, packet.Packet))
			}
			return true
		})
		for _, sequences := range p.undecided {
			p.onDeliver(sequences)
		}
		p.undecided = nil
		p.sendPackets(p.sender.NextPacket, true)
		p.sendPackets(p.receiver.NextPacket, false)
	}
}

func (p *testPair) sendPackets(nextPacket func(media.Instant, []byte) (wire.Packet, bool), isUplink bool) {
	for packet, isDue := nextPacket(p.now, nil); isDue; packet, isDue = nextPacket(p.now, nil) {
		require.True(p.t, len(packet.Payload) <= wire.MaxPlaintextSize)
		port := p.replyPorts[packet.Path]
		if isUplink {
			port = p.sender.GetPort(packet.Path)
		}
		if p.isEdgeDead != nil && p.isEdgeDead(packet.Path, port) {
			continue
		}
		for _, delay := range p.route(packet, isUplink) {
			p.inTransit = append(p.inTransit, packetInTransit{packet, port, isUplink, p.now.Add(delay)})
		}
	}
}

func (p *testPair) advanceUntilDurable(timeout time.Duration) {
	for end := p.now.Add(timeout); len(p.unacknowledged) > 0 && p.now < end; {
		p.advance(testStep)
	}
	require.Empty(p.t, p.unacknowledged)
}

// listCounters returns the counters of the live or the backfill deliveries of the main series, in delivery order.
func (p *testPair) listCounters(isLive bool) (counters []int) {
	for _, delivery := range p.deliveries {
		if delivery.Live == isLive && delivery.Sequence.Series() == media.SeriesMain {
			counters = append(counters, int(delivery.Sequence.Counter()))
		}
	}
	return counters
}

func listRange(start, end int) (values []int) {
	for value := start; value < end; value++ {
		values = append(values, value)
	}
	return values
}
