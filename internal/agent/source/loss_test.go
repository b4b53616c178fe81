package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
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
		skippedCount := slices.IndexFunc(remaining, func(candidate Frame) bool { return hasSameSlices(frame.Codec, candidate.Payload, frame.Payload) })
		require.True(t, skippedCount == 0 || skippedCount > 0 && frame.Keyframe,
			"%s: the picture after %d is not marked", loss, previousIndex)
		previousIndex += 1 + skippedCount
		intactCount++
	}
	require.GreaterOrEqual(t, intactCount, len(original)/3, loss)
}

func hasSameSlices(codec media.VideoCodec, first, second []byte) bool {
	listSlices := func(payload []byte) [][]byte {
		units, _ := nal.SplitLengthPrefixed(payload, nal.LengthSize)
		return slices.DeleteFunc(units, func(unit []byte) bool { return video.GetSyntax(codec).GetRole(unit) != nal.RoleSlice })
	}
	return slices.EqualFunc(listSlices(first), listSlices(second), bytes.Equal)
}

func TestNoLossLeavesACorruptPictureUnmarked(t *testing.T) {
	t.Parallel()
	checkEveryLossIsMarked(t, slicedClipOptions)
}

func checkEveryLossIsMarked(t *testing.T, encoderOptions string) {
	path, clip := encodeClip(t, "clip.ts", encoderOptions)
	original := readClipFrames(t, path)
	t.Run("RTP", func(t *testing.T) {
		for _, marksSlices := range []bool{false, true} {
			packets := slices.Concat(packetizeVideo(t, original, marksSlices)...)
			for start := range len(packets) - 10 {
				for _, count := range []int{1, 2, 9} {
					var received []*timedFrame
					video := newRTPVideo(newTestStream(&received), original[0].Codec)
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
		require.NoError(t, demuxer.addDatagram(datagram{data: large[:70*tsPacketSize]}))
		require.NoError(t, demuxer.addDatagram(datagram{data: large[(70+16)*tsPacketSize:], followsLoss: true}))
		assert.True(t, received[1].Damaged)
	})
	t.Run("picture that the encoder omits", func(t *testing.T) {
		for omitted := range original {
			var received []*timedFrame
			pictures := pictureAssembler{stream: newTestStream(&received)}
			for _, frame := range slices.Concat(original[:omitted], original[omitted+1:]) {
				pictures.addLengthPrefixed(frame.Payload, nal.LengthSize, 0, 0)
			}
			checkDamageMarks(t, original, received, fmt.Sprint("picture ", omitted))
		}
	})
	t.Run("connection that ends within a picture", func(t *testing.T) {
		for end := len(clip); end > len(clip)/2; end -= tsPacketSize {
			var received []*timedFrame
			input := bytes.NewBuffer(clip[:end])
			require.ErrorIs(t, readDatagrams(newTestStream(&received), func() (datagram, error) {
				data := make([]byte, tsPacketSize)
				_, err := input.Read(data)
				return datagram{data: data}, err
			}), io.EOF)
			checkDamageMarks(t, original, received, fmt.Sprint("end at ", end))
		}
	})
}

// listVideoPackets returns the indexes of the packets of ffmpeg's first track.
func listVideoPackets(clip []byte) (indexes []int) {
	for index := range len(clip) / tsPacketSize {
		if (*tsPacket)(clip[index*tsPacketSize:]).pid() == 256 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func demuxUnnumbered(t *testing.T, data []byte) (frames []*timedFrame) {
	demuxer := newTSDemuxer(newTestStream(&frames))
	require.NoError(t, demuxer.addDatagram(datagram{data: data, isUnnumbered: true}))
	demuxer.flushTracks(true)
	demuxer.stream.flushAudio()
	return frames
}

// The clips' keyframes have more than 16 packets, and the other pictures fewer.
func TestLossThatTheContinuityCounterHidesIsMarked(t *testing.T) {
	t.Parallel()
	const options = "-vf noise=alls=50,loop=9:10,setpts=N/25/TB -c:v libx264 -g 20 -sc_threshold 0 -qp 36 -i_qfactor 0.2 "
	for _, variant := range []string{"-bf 0", "-profile:v baseline -slices 4", "-bf 3 -x264-params b-adapt=0"} {
		_, clip := encodeClip(t, "clip.ts", options+variant)
		original, packets := demuxFrames(t, clip), listVideoPackets(clip)
		require.Greater(t, len(original[40].Payload), 18*tsPacketSize)
		for start := len(packets) * 2 / 5; start < len(packets)*3/5; start++ { // the third GOP
			for _, count := range []int{16, 48} {
				received := demuxUnnumbered(t, slices.Concat(clip[:packets[start]*tsPacketSize], clip[packets[start+count]*tsPacketSize:]))
				intact := slices.DeleteFunc(received, func(frame *timedFrame) bool { return frame.Damaged })
				require.GreaterOrEqual(t, len(intact), 59)
				for index, frame := range intact {
					hasReferences := frame.Keyframe || frame.decodeTime == intact[index-1].decodeTime+testInterval
					expected := original[(frame.decodeTime-original[0].decodeTime)/testInterval]
					require.True(t, hasReferences && bytes.Equal(expected.Payload, frame.Payload),
						"%s, %d packets from %d: the picture at %v is not marked", variant, count, start, frame.decodeTime)
				}
			}
		}
	}
}

func TestIntactUnnumberedStreamHasNoDamage(t *testing.T) {
	t.Parallel()
	const variableRate = `-vf loop=19:10,setpts=N/25/TB,select=lt(mod(n\,50)\,43)*(n-31) -fps_mode vfr -c:v libx264 -g 15 -bf `
	for _, options := range []string{
		variableRate + "0", variableRate + "3 -x264-params b-adapt=0", slicedClipOptions + ":intra-refresh=1",
		`-vf loop=5:10,setpts=N/25/TB,select=not(between(n\,30\,32)) -fps_mode vfr -c:v libx264 -g 15 -sc_threshold 0`,
		slicedClipOptions + ":open-gop=1:bframes=2", slicedClipOptions + ":nal-hrd=cbr -b:v 1M -maxrate 1M -bufsize 1M",
	} {
		_, clip := encodeClip(t, "clip.ts", options)
		received := demuxUnnumbered(t, clip)
		require.Len(t, received, len(demuxFrames(t, clip)), options)
		require.False(t, slices.ContainsFunc(received, func(frame *timedFrame) bool { return frame.Damaged }), options)
	}
}

func TestSixteenDatagramsMissingFromAKeyframeAreMarked(t *testing.T) {
	t.Parallel()
	const options = "-vf trim=end_frame=1,scale=320:240,noise=alls=40,loop=29:1,setpts=N/25/TB -c:v libx264 -g 10 -sc_threshold 0 -bf 0 -qp 24"
	path, clip := encodeClip(t, "clip.ts", options)
	original := listPayloads(readClipFrames(t, path), media.TrackVideo)
	datagrams := slices.Collect(slices.Chunk(clip, 7*tsPacketSize))
	start := slices.IndexFunc(datagrams[5:], func(data []byte) bool { return bytes.Contains(data, []byte("\x00\x00\x01\x67")) }) + 5 + 2
	require.Greater(t, len(original[10]), 20*7*tsPacketSize)
	datagrams = slices.Delete(datagrams, start, start+16)

	address := agenttest.AllocateAddress()
	sender, err := net.Dial("udp", address)
	require.NoError(t, err)
	defer sender.Close()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() {
		assert.Eventually(t, func() bool { return agenttest.IsUDPBound(address) }, sourceTestTimeout, time.Millisecond)
		pace := time.Tick(15 * time.Millisecond)
		for _, data := range datagrams {
			<-pace
			_, _ = sender.Write(data) // The source may have stopped.
		}
	})
	received := receiveFrames(t, "udp://"+address, 22)
	require.True(t, slices.EqualFunc(slices.Concat(original[:10], original[20:22]), listPayloads(received, media.TrackVideo), bytes.Equal))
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
	receiver := udpReceiver{connection: connection, stream: newTestStream(nil), buffer: make([]byte, maxDatagramSize)}
	var expected byte
	hasLoss := false
	for number := range byte(250) {
		_, err := sender.Write(bytes.Repeat([]byte{number}, 7*tsPacketSize))
		require.NoError(t, err)
		if number >= 100 {
			received, err := receiver.receiveDatagram()
			require.NoError(t, err)
			require.Equal(t, received.data[0] != expected, received.followsLoss)
			expected, hasLoss = received.data[0]+1, hasLoss || received.followsLoss
		}
	}
	assert.True(t, hasLoss)
}

func TestUDPSourceIgnoresASecondHost(t *testing.T) {
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer connection.Close()
	receiver := udpReceiver{connection: connection, stream: newTestStream(nil), buffer: make([]byte, maxDatagramSize)}
	var data []byte
	for _, host := range []byte{1, 2, 1} {
		sender, err := net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, host)}, connection.LocalAddr().(*net.UDPAddr))
		require.NoError(t, err)
		_, err = sender.Write([]byte{host})
		require.NoError(t, errors.Join(err, sender.Close()))
		received, err := receiver.receiveDatagram()
		require.NoError(t, err)
		data, receiver.stream.frameCount = append(data, received.data...), 1
	}
	assert.Equal(t, []byte{1, 1}, data)
}

func TestRepeatedRTPDatagramIsNoLoss(t *testing.T) {
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer connection.Close()
	sender, err := net.Dial("udp", connection.LocalAddr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver := udpReceiver{connection: connection, stream: newTestStream(nil), buffer: make([]byte, maxDatagramSize)}
	var size int
	for _, number := range []byte{1, 1, 2, 3, 2, 4} {
		header := []byte{0x80, mpegtsPayloadType, 0, number, 11: 0}
		_, err = sender.Write(append(header, bytes.Repeat([]byte{tsSyncByte}, tsPacketSize)...))
		require.NoError(t, err)
		received, err := receiver.receiveDatagram()
		require.NoError(t, err)
		require.False(t, received.followsLoss)
		size += len(received.data)
	}
	assert.Equal(t, 4*tsPacketSize, size)
}

func TestLastPictureOfAConnectionThatMarksEachSliceIsDamagedOnlyIfItLacksOne(t *testing.T) {
	frames, _ := encodeSlicedFrames(t)
	var units [][]byte
	for _, frame := range frames {
		split, err := nal.SplitLengthPrefixed(frame.Payload, nal.LengthSize)
		require.NoError(t, err)
		units = append(units, split...)
	}
	for omittedCount := range 3 {
		var received []*timedFrame
		pictures := pictureAssembler{stream: newTestStream(&received)}
		for _, unit := range units[:len(units)-omittedCount] {
			pictures.addUnits(pictureTimes{}, unit)
			pictures.markEnd()
		}
		pictures.endInput()
		require.Len(t, received, len(frames))
		for index, frame := range received {
			require.Equal(t, omittedCount > 0 && index == len(frames)-1, frame.Damaged, "picture %d, %d omitted", index, omittedCount)
		}
	}
}
