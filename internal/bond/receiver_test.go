package bond

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func encodeFragment(header fragmentHeader, data []byte) []byte {
	return slices.Concat(header.append(uplinkHeader{}.append(nil)), []byte{byte(len(data) >> 8), byte(len(data))}, data)
}

func TestReceiverRejectsMalformedPackets(t *testing.T) {
	otherFrame := (&media.Frame{Sequence: firstSequence + 1}).Append(nil)
	valid := fragmentHeader{sequence: firstSequence, frameSize: len(otherFrame)}
	for name, payload := range map[string][]byte{
		"empty":                     nil,
		"truncated data":            encodeFragment(valid, otherFrame)[:20],
		"data beyond the frame":     encodeFragment(fragmentHeader{sequence: firstSequence, frameSize: 50, offset: 20}, otherFrame),
		"frame above the limit":     encodeFragment(fragmentHeader{sequence: firstSequence, frameSize: maxFrameSize + 1}, otherFrame),
		"frame shorter than header": encodeFragment(fragmentHeader{sequence: firstSequence, frameSize: 1}, []byte{1}),
		"two sequences":             encodeFragment(valid, otherFrame),
		"floor in another series": encodeFragment(fragmentHeader{
			sequence: firstSequence + media.SeriesLow.Sequences().Start, isLive: true, liveFloor: firstSequence, frameSize: 100,
		}, otherFrame),
		"shard index out of range": append(shardHeader{index: 200}.append(uplinkHeader{isShard: true}.append(nil)), 0),
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPair(t, 64<<20)
			p.format = FormatInitial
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

func TestShedCameraSendsNoVideoAndLaterUploadsAll(t *testing.T) {
	p := newConnectedPair(t)
	p.receiver.SetDemand(0)
	p.receiver.SetLivePaused(true)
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
		p.budget.used.Store(900_000)
		p.startSession(Session{})
		p.receiver.SetDemand(demand)
		p.streamGOP(25)
		assert.Equal(t, demand != 0, len(p.deliveries) > 0)
		p.budget.release(900_000)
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
	p.advance(2 * expiryInterval)
	assert.Zero(t, p.budget.Used())
	p.route = routeAll
	p.advanceUntilDurable(5 * time.Second)
}

func TestNewestMessageArrivesOnceInEachDirection(t *testing.T) {
	p := newConnectedPair(t)
	largest := make([]byte, MaxMessageSize)
	for _, message := range [][]byte{[]byte("old"), largest} {
		p.sender.SendMessage(message)
		p.receiver.SendMessage(message)
	}
	p.advance(2 * testDelay)
	assert.Equal(t, [][]byte{largest, nil}, [][]byte{p.sender.Message(), p.sender.Message()})
	assert.Equal(t, [][]byte{largest, nil}, [][]byte{p.receiver.Message(), p.receiver.Message()})
}

func TestParityRecoversALossBurst(t *testing.T) {
	var encoder parityEncoder
	recovery := parityDecoder{budget: NewBudget(1 << 20)}
	var lost, recovered [][]byte
	for index := range 20 {
		shard := []byte{byte(index + 1), 2, 3}
		encoder.addDataShard(0, shard, 0)
		if index >= 5 && index < 5+minParityShards {
			lost = append(lost, shard)
			continue
		}
		_, err := recovery.addShard(0, shardHeader{index: index}, shard)
		require.NoError(t, err)
	}
	encoder.closeBlockIfDue(media.Instant(parityBlockDuration), 0)
	for _, shard := range encoder.ready.items() {
		input := decoder{data: shard.encoded}
		header := input.readShardHeader()
		shards, err := recovery.addShard(0, header, input.data)
		require.NoError(t, err)
		recovered = append(recovered, shards...)
	}
	assert.Equal(t, lost, recovered)
	assert.Zero(t, recovery.budget.Used())
}

func TestKeyframeStaysLiveWhenTheFloorMovesPastIt(t *testing.T) {
	p := newConnectedPair(t)
	for _, flags := range []media.Flags{media.FlagKeyframe, 0, 0, media.FlagKeyframe, 0, 0} {
		p.spoolFrame(10, flags)
	}
	// Frame 1 is skipped, and the ack for frame 0 reaches the sender only after it has sent frame 4.
	for _, step := range []struct{ counter, floor media.Sequence }{{0, 0}, {2, 0}, {3, 0}, {4, 0}, {5, 5}} {
		encoded := append(p.format.appendFrameHeader(nil, &p.frames[step.counter]), p.frames[step.counter].Payload...)
		header := fragmentHeader{sequence: firstSequence + step.counter, isLive: true, liveFloor: firstSequence + step.floor, frameSize: len(encoded)}
		require.NoError(t, p.receiver.HandlePacket(p.now, wire.Packet{Number: wire.PacketNumber(100 + step.counter), Payload: encodeFragment(header, encoded)}))
	}
	assert.Equal(t, []int{0, 3, 4, 5}, p.listCounters(true))
	assert.Equal(t, []int{2}, p.listCounters(false))
}

func TestSkippedFramesCannotTakeOneCameraPastItsLimit(t *testing.T) {
	p := newConnectedPair(t)
	for counter := range media.Sequence(40) {
		header := fragmentHeader{sequence: firstSequence + counter, isLive: true, liveFloor: firstSequence + counter, frameSize: maxFrameSize}
		require.NoError(t, p.receiver.HandlePacket(p.now, wire.Packet{Number: wire.PacketNumber(100 + counter), Payload: encodeFragment(header, []byte{0})}))
	}
	assert.LessOrEqual(t, p.budget.Peak(), int64(maxCredit+maxFrameSize+frameOverhead))
	assert.Zero(t, p.budget.Refusals())
}
