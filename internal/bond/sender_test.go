package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestFramesOfEverySizeArriveOnceAndLive(t *testing.T) {
	p := newConnectedPair(t)
	for _, size := range []int{0, 1, 1140, 1150, 1160, 100_000, media.MaxPayloadSize} {
		p.submitFrame(size, media.FlagKeyframe)
		p.advanceUntilDurable(time.Minute)
	}
	assert.Equal(t, listRange(0, len(p.frames)), p.listCounters(true))
	assert.Empty(t, p.listCounters(false))
}

func TestDeadPathIsStalledReboundAndUsedAgain(t *testing.T) {
	p := newConnectedPair(t)
	var highestPorts [testPathCount]PortIndex
	p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
		highestPorts[packet.Path] = max(highestPorts[packet.Path], p.sender.GetPort(packet.Path))
		if packet.Path == 0 {
			return nil
		}
		return routeAll(packet, isUplink)
	}
	p.streamGOP(12)
	assert.Equal(t, listRange(0, 12), p.listCounters(true))
	assert.NotZero(t, highestPorts[0])
	assert.Zero(t, highestPorts[1])
	stats := p.sender.AppendPathStats(nil)
	assert.Equal(t, []PathState{PathDown, PathActive}, []PathState{stats[0].State, stats[1].State})
	assert.Zero(t, stats[0].RTT)
	assert.InDelta(t, 2*testDelay, stats[1].RTT, float64(testStep))

	p.route = routeAll
	p.advance(200 * time.Millisecond)
	assert.Equal(t, PathActive, p.sender.AppendPathStats(nil)[0].State)
}

func TestReturningPathNeverReusesAPacketNumber(t *testing.T) {
	p := newTestPair(t, 1<<20)
	var numbers []int
	p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
		if isUplink && packet.Path == 0 {
			numbers = append(numbers, int(packet.Number))
		}
		return routeAll(packet, isUplink)
	}
	p.startSession(Session{})
	for range 2 {
		p.sender.AddPath(p.now, 0, NewModem(ModemConfig{}))
		p.streamGOP(10)
		p.sender.RemovePath(p.now, 0)
	}
	require.NotEmpty(t, numbers)
	assert.Equal(t, listRange(0, len(numbers)), numbers)
}

func TestNewSessionResumesAfterLastLive(t *testing.T) {
	p := newConnectedPair(t)
	p.onDeliver = func(media.SequenceRange) {}
	p.streamGOP(20)
	// The failed owner acknowledged the packets of all 20 frames, but its replica has only 10.
	p.lastLive[media.SeriesMain] = firstSequence + 9
	p.deliveries = nil
	p.startSession(Session{Held: media.SequenceSet{{Start: firstSequence + 5, End: firstSequence + 10}}})
	p.advance(time.Second)
	assert.Equal(t, listRange(10, 20), p.listCounters(true))
	assert.ElementsMatch(t, listRange(0, 5), p.listCounters(false))
}

func TestFailoverSkipsNoLateFrameIfTheNextGOPStaysOnTime(t *testing.T) {
	p := newConnectedPair(t)
	p.streamGOP(50)
	p.route = routeNone
	p.submitFrame(3000, 0)
	p.advance(400 * time.Millisecond)
	p.streamGOP(30)
	p.route = routeAll
	p.startSession(Session{})
	p.advanceUntilDurable(5 * time.Second)
	assert.Equal(t, listRange(0, 81), p.listCounters(true))
}

func TestFirstSessionStampsTheCurrentGOP(t *testing.T) {
	p := newTestPair(t, 1<<20)
	for index, flags := range []media.Flags{media.FlagKeyframe, 0, 0} {
		frame := *p.spoolFrame(100, flags)
		frame.Sequence = 0
		p.sender.Submit(p.now, LiveFrame{Frame: frame, Index: uint64(index)})
	}
	_, isDue := p.sender.NextPacket(p.now, nil)
	require.False(t, isDue)
	p.startSession(Session{Stamp: func(index uint64, frame *media.Frame) { frame.Sequence = p.frames[index].Sequence }})
	p.advanceUntilDurable(time.Second)
	assert.Equal(t, listRange(0, 3), p.listCounters(true))
}

func TestOutageResumesAtTheNewestKeyframeAndBackfillsTheRest(t *testing.T) {
	p := newConnectedPair(t)
	p.route = routeNone
	p.streamGOP(100)
	p.streamGOP(10)
	p.route = routeAll
	p.advanceUntilDurable(5 * time.Second)
	assert.Equal(t, listRange(100, 110), p.listCounters(true))
	assert.ElementsMatch(t, listRange(0, 100), p.listCounters(false))
	assert.True(t, p.deliveries[0].Live)
}

func TestStreamWithoutKeyframeIsRecordedAndRequestsOne(t *testing.T) {
	p := newConnectedPair(t)
	p.submitFrame(100, 0)
	position := p.spoolFrame(12, 0)
	position.Track = media.TrackPosition
	p.sender.Submit(p.now, LiveFrame{Frame: *position, CapturedAt: p.now})
	p.submitFrame(100, 0)
	p.advanceUntilDurable(time.Second)
	assert.Equal(t, listRange(0, 3), p.listCounters(false))
	assert.Equal(t, 1, p.keyframeRequestCount)
}

func TestSenderMemoryIsBoundedOfflineWithoutKeyframes(t *testing.T) {
	sender := NewSender(SenderConfig{})
	payload := make([]byte, 100_000)
	for index := range 10_000 {
		now := media.Instant(time.Duration(index) * 40 * time.Millisecond)
		sender.Submit(now, LiveFrame{Frame: media.Frame{Payload: payload}, CapturedAt: now})
		require.LessOrEqual(t, sender.live[media.SeriesMain].recent.Len()*len(payload), maxLiveQueueSize)
	}
}

func TestFrameWithoutDurableAckIsResent(t *testing.T) {
	for name, test := range map[string]struct {
		isReported bool
		timeout    time.Duration
	}{"reported drop": {true, time.Second}, "silent loss": {false, 2 * durableTimeout}} {
		t.Run(name, func(t *testing.T) {
			p := newConnectedPair(t)
			p.onDeliver = func(sequences media.SequenceRange) {
				if p.onDeliver = p.storeFrames; test.isReported {
					p.receiver.MarkDropped(p.now, sequences)
				}
			}
			p.streamGOP(1)
			p.advanceUntilDurable(test.timeout)
			assert.Equal(t, []int{0}, p.listCounters(true))
			assert.Equal(t, []int{0}, p.listCounters(false))
		})
	}
}

func TestBitrateTargetIsMinimalInAShortOutageAndUnlimitedInALongOne(t *testing.T) {
	p := newConnectedPair(t)
	p.streamGOP(25)
	assert.Greater(t, p.sender.BitrateTarget(), 2_000_000)
	p.route = routeNone
	p.streamGOP(25)
	assert.Equal(t, minBitrateTarget, p.sender.BitrateTarget())
	p.advance(shortOutageDuration)
	p.streamGOP(1)
	assert.Zero(t, p.sender.BitrateTarget())
}

func TestAgeBoundHoldsUnderClockDrift(t *testing.T) {
	for _, drift := range []float64{-400e-6, 400e-6} {
		toSessionTime := func(elapsed time.Duration) time.Duration { return time.Duration(float64(elapsed) * (1 + drift)) }
		clock := sessionClock{origin: media.Instant(testDelay)}
		for elapsed := time.Second; elapsed < time.Hour; elapsed += time.Second {
			clock.observeAck(media.Instant(elapsed+testDelay), toSessionTime(elapsed))
			slack := toSessionTime(elapsed) - clock.toEarliestSessionTime(media.Instant(elapsed))
			require.True(t, slack >= 0 && slack < testDelay+time.Millisecond, "slack %v after %v", slack, elapsed)
		}
	}
}
