package whip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func convertMilliseconds(count int) media.Instant {
	return media.Instant(time.Duration(count) * time.Millisecond)
}

func newPacket(sequenceNumber uint16) *rtp.Packet {
	return &rtp.Packet{Header: rtp.Header{SequenceNumber: sequenceNumber}}
}

func listSequenceNumbers(packets []*rtp.Packet, _ int) (numbers []uint16) {
	for _, packet := range packets {
		numbers = append(numbers, packet.SequenceNumber)
	}
	return numbers
}

func TestMissingPacketIsRequestedOncePerRoundTripUntilItsTimeout(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	var buffer reorderBuffer
	assert.Equal(t, []uint16{65534}, listSequenceNumbers(buffer.addPacket(0, newPacket(65534))))
	assert.Empty(t, listSequenceNumbers(buffer.addPacket(0, newPacket(1))))
	assert.Equal(t, []uint16{65535, 0}, buffer.takeRequests(0, roundTrip))
	assert.Equal(t, []uint16{65535}, listSequenceNumbers(buffer.addPacket(convertMilliseconds(70), newPacket(65535))))
	assert.Empty(t, buffer.takeRequests(convertMilliseconds(99), roundTrip))
	assert.Equal(t, []uint16{0}, buffer.takeRequests(convertMilliseconds(100), roundTrip))

	assert.Empty(t, listSequenceNumbers(buffer.releasePackets(convertMilliseconds(399).Add(-computeGapTimeout(roundTrip)))))
	ordered, lostCount := buffer.releasePackets(convertMilliseconds(400).Add(-computeGapTimeout(roundTrip)))
	assert.Equal(t, []uint16{1}, listSequenceNumbers(ordered, 0))
	assert.Equal(t, 1, lostCount)
	assert.Empty(t, listSequenceNumbers(buffer.addPacket(convertMilliseconds(401), newPacket(0))), "it is too late")
	assert.False(t, buffer.hasGap())
}

func TestJumpBeyondTheCapacityReleasesWhatIsHeld(t *testing.T) {
	var buffer reorderBuffer
	buffer.addPacket(0, newPacket(1))
	buffer.addPacket(0, newPacket(3))
	assert.Equal(t, []uint16{3, 5000}, listSequenceNumbers(buffer.addPacket(0, newPacket(5000))))
	assert.Equal(t, []uint16{5001}, listSequenceNumbers(buffer.addPacket(0, newPacket(5001))))
}

func TestShuffledAndDuplicatedPacketsLeaveOnceAndInOrder(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		first := uint16(random.Uint32())
		var buffer reorderBuffer
		output := listSequenceNumbers(buffer.addPacket(0, newPacket(first)))
		for batch := range 20 {
			for _, index := range random.Perm(200) {
				output = append(output, listSequenceNumbers(buffer.addPacket(0, newPacket(first+1+uint16(100*batch+index/2))))...)
			}
		}
		require.Len(t, output, 2001, "seed %d", seed)
		for index, number := range output {
			require.Equal(t, first+uint16(index), number, "seed %d", seed)
		}
	}
}

func TestKeyframeIsRequestedAfterDamageAndAfterALongInterval(t *testing.T) {
	var requester keyframeRequester
	requester.addPicture(0, true, false)
	assert.False(t, requester.takeRequest(convertMilliseconds(2400), 0))
	assert.True(t, requester.takeRequest(convertMilliseconds(2500), 100*time.Millisecond))
	assert.False(t, requester.takeRequest(convertMilliseconds(3000), 0), "the first request may still be answered")
	requester.addPicture(convertMilliseconds(3000), true, false)
	assert.False(t, requester.takeRequest(convertMilliseconds(3200), 0))
	requester.addPicture(convertMilliseconds(3200), false, true)
	assert.True(t, requester.takeRequest(convertMilliseconds(3200), 0))
}
