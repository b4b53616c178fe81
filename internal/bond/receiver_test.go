package bond

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func encodeFragment(header codec.FragmentHeader, data []byte) []byte {
	return slices.Concat(header.Append(codec.UplinkHeader{}.Append(nil)), []byte{byte(len(data) >> 8), byte(len(data))}, data)
}

func TestReceiverRejectsMalformedPackets(t *testing.T) {
	otherFrame := (&media.Frame{Sequence: firstSequence + 1}).Append(nil)
	valid := codec.FragmentHeader{Sequence: firstSequence, FrameSize: len(otherFrame)}
	for name, payload := range map[string][]byte{
		"empty":                     nil,
		"truncated data":            encodeFragment(valid, otherFrame)[:20],
		"data beyond the frame":     encodeFragment(codec.FragmentHeader{Sequence: firstSequence, FrameSize: 50, Offset: 20}, otherFrame),
		"frame above the limit":     encodeFragment(codec.FragmentHeader{Sequence: firstSequence, FrameSize: codec.MaxFrameSize + 1}, otherFrame),
		"frame shorter than header": encodeFragment(codec.FragmentHeader{Sequence: firstSequence, FrameSize: 1}, []byte{1}),
		"floor in another series": encodeFragment(codec.FragmentHeader{
			Sequence: firstSequence + media.SeriesLow.Sequences().Start, IsLive: true, LiveFloor: firstSequence, FrameSize: 100,
		}, otherFrame),
		"symbol index out of range": append(codec.SymbolHeader{Index: 200}.Append(codec.UplinkHeader{IsSymbol: true}.Append(nil)), 0),
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPair(t, 64<<20)
			p.startSession(Session{})
			require.Error(t, p.receiver.HandlePacket(p.now, wire.Packet{Number: 100, Payload: payload}))
			assert.Empty(t, p.deliveries)
			assert.Zero(t, p.budget.Used())
		})
	}
}

func TestPausedBackfillLeavesLiveFramesAlone(t *testing.T) {
	p := newTestPair(t, 1<<20)
	p.spoolFrame(100, 0)
	p.startSession(Session{})
	p.receiver.SetBackfillPaused(true)
	p.streamGOP(25)
	assert.Equal(t, listRange(1, 26), p.listCounters(true))
	assert.Empty(t, p.listCounters(false))
	p.receiver.SetBackfillPaused(false)
	p.advanceUntilDurable(time.Second)
}

// exhaustLiveCredit makes other receivers take all but a tenth of the memory that unwatched cameras may use.
func (p *testPair) exhaustLiveCredit() (releaseMemory func()) {
	var others []*receiver.Receiver
	fragment := encodeFragment(codec.FragmentHeader{Sequence: firstSequence, FrameSize: 10_000}, []byte{0})
	for refusalCount := p.budget.Refusals(); p.budget.Refusals() == refusalCount; {
		other := receiver.New(0, receiver.Config{Budget: p.budget})
		require.NoError(p.t, other.HandlePacket(0, wire.Packet{Payload: fragment}))
		others = append(others, other)
	}
	closeReceivers := func(receivers []*receiver.Receiver) {
		for _, other := range receivers {
			other.Close()
		}
	}
	closeReceivers(others[:len(others)/10])
	return func() { closeReceivers(others) }
}

func TestShedCameraSendsNoVideoAndLaterUploadsAll(t *testing.T) {
	p := newConnectedPair(t)
	p.receiver.SetDemand(0)
	releaseMemory := p.exhaustLiveCredit()
	p.receiver.SetBackfillPaused(true)
	p.advance(time.Second)
	p.streamGOP(25)
	assert.Empty(t, append(p.listCounters(true), p.listCounters(false)...))
	for _, stats := range p.sender.AppendPathStats(nil) {
		assert.Equal(t, PathActive, stats.State)
	}
	p.receiver.SetDemand(media.DemandWatched)
	p.advance(time.Second)
	p.streamGOP(25)
	assert.Equal(t, listRange(25, 50), p.listCounters(true))
	releaseMemory()
	p.receiver.SetBackfillPaused(false)
	p.advanceUntilDurable(5 * time.Second)
}

func TestFrameLargerThanTheBudgetIsUploaded(t *testing.T) {
	p := newTestPair(t, 100_000)
	p.spoolFrame(500_000, 0)
	p.startSession(Session{})
	p.advanceUntilDurable(5 * time.Second)
}

func TestWatchedCameraGetsMemoryThatOthersAreRefused(t *testing.T) {
	for _, demand := range []media.Demand{media.DemandWatched, 0} {
		p := newTestPair(t, 1_000_000)
		other := receiver.New(0, receiver.Config{Budget: p.budget})
		fragment := encodeFragment(codec.FragmentHeader{Sequence: firstSequence, FrameSize: 900_000}, []byte{0})
		require.NoError(t, other.HandlePacket(0, wire.Packet{Payload: fragment}))
		p.startSession(Session{})
		p.receiver.SetDemand(demand)
		p.streamGOP(25)
		assert.Equal(t, demand != 0, len(p.deliveries) > 0)
		other.Close()
		p.advanceUntilDurable(2 * time.Second)
	}
}

func TestIncompleteFramesOfAnOfflineCameraExpire(t *testing.T) {
	p := newConnectedPair(t)
	p.submitFrame(500_000, media.FlagKeyframe)
	p.advance(testStep)
	p.route = routeNone
	p.advance(time.Second)
	require.Greater(t, p.budget.Used(), int64(500_000))
	p.advance(2 * receiver.ExpiryInterval)
	assert.Zero(t, p.budget.Used())
	p.route = routeAll
	p.advanceUntilDurable(5 * time.Second)
}

func TestNewestMessageArrivesOnceInEachDirection(t *testing.T) {
	p := newConnectedPair(t)
	largest := make([]byte, codec.MaxMessageSize)
	for _, message := range [][]byte{[]byte("old"), largest} {
		p.sender.SendMessage(message)
		p.receiver.SendMessage(message)
	}
	p.advance(2 * testDelay)
	assert.Equal(t, [][]byte{largest, nil}, [][]byte{p.sender.Message(), p.sender.Message()})
	assert.Equal(t, [][]byte{largest, nil}, [][]byte{p.receiver.Message(), p.receiver.Message()})
}

func TestKeyframeStaysLiveWhenTheFloorMovesPastIt(t *testing.T) {
	p := newConnectedPair(t)
	for _, flags := range []media.Flags{media.FlagKeyframe, 0, 0, media.FlagKeyframe, 0, 0} {
		p.spoolFrame(10, flags)
	}
	// Frame 1 is skipped, and the ack for frame 0 reaches the sender only after it has sent frame 4.
	for _, step := range []struct{ counter, floor media.Sequence }{{0, 0}, {2, 0}, {3, 0}, {4, 0}, {5, 5}} {
		encoded := append(codec.AppendFrameHeader(nil, &p.frames[step.counter]), p.frames[step.counter].Payload...)
		header := codec.FragmentHeader{Sequence: firstSequence + step.counter, IsLive: true, LiveFloor: firstSequence + step.floor, FrameSize: len(encoded)}
		require.NoError(t, p.receiver.HandlePacket(p.now, wire.Packet{Number: wire.PacketNumber(100 + step.counter), Payload: encodeFragment(header, encoded)}))
	}
	assert.Equal(t, []int{0, 3, 4, 5}, p.listCounters(true))
	assert.Equal(t, []int{2}, p.listCounters(false))
}

func TestSkippedFramesCannotTakeOneCameraPastItsLimit(t *testing.T) {
	p := newConnectedPair(t)
	for counter := range media.Sequence(40) {
		header := codec.FragmentHeader{Sequence: firstSequence + counter, IsLive: true, LiveFloor: firstSequence + counter, FrameSize: codec.MaxFrameSize}
		require.NoError(t, p.receiver.HandlePacket(p.now, wire.Packet{Number: wire.PacketNumber(100 + counter), Payload: encodeFragment(header, []byte{0})}))
	}
	assert.LessOrEqual(t, p.budget.Peak(), int64(codec.MaxCredit+codec.MaxFrameSize+codec.FrameOverhead))
	assert.Zero(t, p.budget.Refusals())
}

func TestParityRecoversALossBurst(t *testing.T) {
	p := newConnectedPair(t)
	p.sender.tuning.ParityMargin = time.Hour
	// No path may stall.
	for _, path := range p.sender.paths {
		path.lateAllowance = time.Hour
	}
	dataCount := 0
	p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
		isData := isUplink && len(packet.Payload) > codec.UplinkHeaderSize
		if isData {
			dataCount++
		}
		// Without acks the sender resends nothing.
		if !isUplink || isData && dataCount > 2 && dataCount <= 2+minParitySymbols {
			return nil
		}
		return routeAll(packet, isUplink)
	}
	p.streamGOP(5)
	p.advance(time.Second)
	assert.Equal(t, listRange(0, 5), p.listCounters(true))
}

func TestEveryArrivalOfAFastPathIsAcknowledged(t *testing.T) {
	// Full packets at this interval are about 400 Mbit/s.
	const packetCount, batchSize, packetInterval = 10_000, 25, 25 * time.Microsecond
	owner := receiver.New(0, receiver.Config{Budget: receiver.NewBudget(1 << 20)})
	probe := codec.UplinkHeader{AckDelay: DefaultTuning().AckDelay}.Append(nil)
	var ackedEnd wire.PacketNumber
	for number := range wire.PacketNumber(packetCount) {
		now := media.Instant(time.Duration(number) * packetInterval)
		require.NoError(t, owner.HandlePacket(now, wire.Packet{Number: number, Payload: probe}))
		if number%batchSize != 0 {
			continue
		}
		if ack, isDue := owner.NextPacket(now, nil); isDue {
			input := codec.Decoder{Data: ack.Payload}
			input.ReadAckHeader()
			block, count := input.ReadBlockHeader()
			require.LessOrEqual(t, block.First, ackedEnd)
			ackedEnd = block.First + wire.PacketNumber(count)
		}
	}
	assert.InDelta(t, packetCount, int(ackedEnd), 100)
}

// An arrival's encoding grows with its distance from the previous one, as in the queue of a node that lacks CPU.
func TestAcksReportEveryArrivalAndEndAtAnyArrivalInterval(t *testing.T) {
	const packetCount = 300
	fragment := encodeFragment(codec.FragmentHeader{Sequence: firstSequence, FrameSize: 10_000}, []byte{0})
	for _, interval := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 600 * time.Millisecond, time.Hour} {
		for _, pathCount := range []wire.PathID{1, 3, wire.MaxPaths} {
			r, now := receiver.New(0, receiver.Config{Budget: receiver.NewBudget(1 << 20)}), media.Instant(0)
			for number := range wire.PacketNumber(packetCount) {
				now = now.Add(interval)
				r.MarkDurable(now, (firstSequence + 2*media.Sequence(number)).ToRange())
				for path := range pathCount {
					require.NoError(t, r.HandlePacket(now, wire.Packet{Path: path, Number: number, Payload: fragment}))
				}
			}
			reported := map[codec.BlockHeader]bool{}
			requireFiniteOutput(t, now, func(now media.Instant, buffer []byte) (wire.Packet, bool) {
				packet, isDue := r.NextPacket(now, buffer)
				input := codec.Decoder{Data: packet.Payload}
				for range input.ReadAckHeader().OutcomeCount {
					input.ReadOutcome()
				}
				for len(input.Data) > 0 {
					block, count := input.ReadBlockHeader()
					for arrivalTime := int64(now.Sub(0) / codec.TimeUnit); count > 0; count-- {
						arrivalTime, reported[block] = input.ReadArrival(arrivalTime).Time, true
						block.First++
					}
				}
				return packet, isDue
			})
			assert.Len(t, reported, packetCount*int(pathCount), "interval %v, %d paths", interval, pathCount)
		}
	}
}

func TestAckRateIsBoundedForEveryRequestedDelay(t *testing.T) {
	// The largest delay that the header can encode.
	const maxAckDelay = 126 * time.Millisecond
	ackCounts := map[time.Duration]int{}
	for ackDelay := time.Duration(0); ackDelay <= maxAckDelay; ackDelay += 2 * time.Millisecond {
		owner := receiver.New(0, receiver.Config{Budget: receiver.NewBudget(1 << 20)})
		probe := codec.UplinkHeader{AckDelay: ackDelay}.Append(nil)
		// For one second, a packet arrives each millisecond, and the one before it is lost.
		for index := range 1000 {
			now := media.Instant(time.Duration(index) * time.Millisecond)
			require.NoError(t, owner.HandlePacket(now, wire.Packet{Number: wire.PacketNumber(2 * index), Payload: probe}))
			if _, isDue := owner.NextPacket(now, nil); isDue {
				ackCounts[ackDelay]++
			}
		}
		assert.LessOrEqual(t, ackCounts[ackDelay], 250, "AckDelay %v", ackDelay)
	}
	assert.InDelta(t, 250, ackCounts[DefaultTuning().LossyAckDelay], 1)
	assert.LessOrEqual(t, ackCounts[DefaultTuning().AckDelay], 100)
	assert.LessOrEqual(t, ackCounts[0], 100, "AckDelay 0, as in the probes of a stalled path")
}
