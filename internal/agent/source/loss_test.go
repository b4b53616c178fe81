package source

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media/h264"
)

func demuxFrames(t *testing.T, clip []byte) (frames []*timedFrame) {
	require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(clip), newTestStream(&frames)))
	return frames
}

// checkDamageMarks requires each unmarked picture to equal one of original and to have all its references. A loss must
// cost no more than the two GOPs that it can touch.
func checkDamageMarks(t *testing.T, original []Frame, received []*timedFrame, loss string) {
	previousIndex, intactCount := -1, 0
	for _, frame := range received {
		if frame.Damaged {
			continue
		}
		remaining := original[previousIndex+1:]
		skippedCount := slices.IndexFunc(remaining, func(candidate Frame) bool { return hasSameSlices(candidate.Payload, frame.Payload) })
		require.True(t, skippedCount == 0 || skippedCount > 0 && frame.Keyframe,
			"%s: the picture after %d is not marked", loss, previousIndex)
		previousIndex += 1 + skippedCount
		intactCount++
	}
	require.GreaterOrEqual(t, intactCount, len(original)/3, loss)
}

func hasSameSlices(first, second []byte) bool {
	listSlices := func(payload []byte) [][]byte {
		units, _ := h264.SplitLengthPrefixed(payload, h264.LengthSize)
		return slices.DeleteFunc(units, func(unit []byte) bool { return !h264.IsSlice(unit) })
	}
	return slices.EqualFunc(listSlices(first), listSlices(second), bytes.Equal)
}

func TestNoLossLeavesACorruptPictureUnmarked(t *testing.T) {
	t.Parallel()
	path, clip := encodeClip(t, "clip.ts", slicedClipOptions)
	original := readClipFrames(t, path)
	t.Run("RTP", func(t *testing.T) {
		for _, marksSlices := range []bool{false, true} {
			packets := slices.Concat(packetizeVideo(t, original, marksSlices)...)
			for start := range len(packets) - 10 {
				for _, count := range []int{1, 2, 9} {
					var received []*timedFrame
					video := newRTPVideo(newTestStream(&received))
					for _, packet := range slices.Concat(packets[:start], packets[start+count:]) {
						video.addPacket(packet)
					}
					video.endInput()
					checkDamageMarks(t, original, received, fmt.Sprintf("%d packets from %d, marksSlices=%t", count, start, marksSlices))
				}
			}
		}
	})
	t.Run("MPEG-TS", func(t *testing.T) {
		for start := 0; start < len(clip)-20*tsPacketSize; start += tsPacketSize {
			for _, size := range []int{50, tsPacketSize, 7 * tsPacketSize} {
				offset := start + size%tsPacketSize
				received := demuxFrames(t, slices.Concat(clip[:offset], clip[offset+size:]))
				checkDamageMarks(t, original, received, fmt.Sprintf("%d bytes from %d", size, offset))
			}
		}
	})
	t.Run("loss that only the transport reports", func(t *testing.T) {
		large := muxKeyframes(t, 10_000)
		var received []*timedFrame
		demuxer := newTSDemuxer(newTestStream(&received))
		require.NoError(t, demuxer.addDatagram(large[:70*tsPacketSize], false))
		require.NoError(t, demuxer.addDatagram(large[(70+16)*tsPacketSize:], true))
		assert.True(t, received[1].Damaged)
	})
	t.Run("picture that the encoder omits", func(t *testing.T) {
		for omitted := range original {
			var received []*timedFrame
			s := newTestStream(&received)
			for _, frame := range slices.Concat(original[:omitted], original[omitted+1:]) {
				s.writeLengthPrefixed(frame.Payload, h264.LengthSize, 0, 0)
			}
			checkDamageMarks(t, original, received, fmt.Sprint("picture ", omitted))
		}
	})
	t.Run("connection that ends within a picture", func(t *testing.T) {
		for end := len(clip); end > len(clip)/2; end -= tsPacketSize {
			var received []*timedFrame
			input := bytes.NewBuffer(clip[:end])
			require.ErrorIs(t, readDatagrams(newTestStream(&received), func() ([]byte, bool, error) {
				data := make([]byte, tsPacketSize)
				_, err := input.Read(data)
				return data, false, err
			}), io.EOF)
			checkDamageMarks(t, original, received, fmt.Sprint("end at ", end))
		}
	})
}

func TestUDPBufferOverrunIsReportedAsLoss(t *testing.T) {
	guard := socketGuard{policy: listenPolicy{address: netip.MustParseAddrPort("127.0.0.1:0")}}
	defer guard.close()
	connection, err := listenUDP(t.Context(), &guard)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetReadBuffer(16<<10))
	sender, err := net.Dial("udp", connection.LocalAddr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver := udpReceiver{connection: connection, buffer: make([]byte, maxDatagramSize)}
	var expected byte
	hasLoss := false
	for number := range byte(250) {
		_, err := sender.Write(bytes.Repeat([]byte{number}, 7*tsPacketSize))
		require.NoError(t, err)
		if number >= 100 {
			data, followsLoss, err := receiver.receiveDatagram()
			require.NoError(t, err)
			require.Equal(t, data[0] != expected, followsLoss)
			expected, hasLoss = data[0]+1, hasLoss || followsLoss
		}
	}
	assert.True(t, hasLoss)
}
