package source

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/asticode/go-astits"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

// muxVideo returns a transport stream with the given PES packets.
func muxVideo(t testing.TB, packets []pesPacket) []byte {
	const pid = 256
	var output bytes.Buffer
	muxer := astits.NewMuxer(t.Context(), &output)
	require.NoError(t, muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: pid, StreamType: astits.StreamTypeH264Video}))
	muxer.SetPCRPID(pid)
	for _, packet := range packets {
		header := &astits.PESHeader{OptionalHeader: &astits.PESOptionalHeader{
			MarkerBits:      2,
			PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS,
			PTS:             &astits.ClockReference{Base: int64(packet.presentationTime * videoClockRate / time.Second)},
		}}
		_, err := muxer.WriteData(&astits.MuxerData{PID: pid, PES: &astits.PESData{Header: header, Data: packet.data}})
		require.NoError(t, err)
	}
	return output.Bytes()
}

// muxKeyframes returns a transport stream of three keyframes, each filled with its number from 1.
func muxKeyframes(t testing.TB, pictureSize int) []byte {
	const headers = "\x00\x00\x01\x67\x42\x00\x1e\x80\x00\x00\x01\x68\x80\x00\x00\x01\x65\x88"
	var packets []pesPacket
	for number := byte(1); number <= 3; number++ {
		data := append([]byte(headers), bytes.Repeat([]byte{number}, pictureSize)...)
		packets = append(packets, pesPacket{data: data, presentationTime: time.Duration(number) * testInterval})
	}
	return muxVideo(t, packets)
}

func TestPicturesNeedNotCoincideWithPESPackets(t *testing.T) {
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	original := readClipFrames(t, path)
	var divided, joined, unaligned []pesPacket
	var remainder []byte
	for index, frame := range original {
		data, err := nal.AppendAnnexB(nil, frame.Payload)
		require.NoError(t, err)
		timestamp := time.Duration(index) * testInterval
		for part := range slices.Chunk(data, 200) {
			divided = append(divided, pesPacket{data: part, presentationTime: timestamp})
		}
		end := len(data) - 5*min(len(original)-1-index, 1)
		unaligned = append(unaligned, pesPacket{data: slices.Concat(remainder, data[:end]), presentationTime: timestamp})
		remainder = data[end:]
		if index%3 == 0 {
			joined = append(joined, pesPacket{presentationTime: timestamp})
		}
		joined[index/3].data = append(joined[index/3].data, data...)
	}
	for _, packets := range [][]pesPacket{divided, joined, unaligned} {
		frames := demuxFrames(t, muxVideo(t, packets))
		require.Len(t, frames, len(original))
		for index, frame := range frames {
			require.Equal(t, original[index].Payload, frame.Payload)
			require.Equal(t, time.Duration(index)*testInterval, frame.decodeTime)
			require.False(t, frame.Damaged)
		}
	}
}

// demuxPictureNumbers is the inverse of muxKeyframes. It omits damaged pictures, and requires the others to be complete.
func demuxPictureNumbers(t testing.TB, input []byte, pictureSize int) (numbers []byte) {
	var frames []*timedFrame
	require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(input), newTestStream(&frames)))
	for _, frame := range slices.DeleteFunc(frames, func(frame *timedFrame) bool { return frame.Damaged }) {
		_, picture, _ := bytes.Cut(frame.Payload, []byte{0x65, 0x88})
		require.Equal(t, pictureSize, bytes.Count(picture, picture[:1]))
		numbers = append(numbers, picture[0])
	}
	return numbers
}

func TestDamagedTransportPacketCostsOnlyItsPicture(t *testing.T) {
	const pictureSize = 2000
	intact := muxKeyframes(t, pictureSize)
	offset := bytes.Index(intact, bytes.Repeat([]byte{2}, 184)) / tsPacketSize * tsPacketSize
	flagged := slices.Clone(intact)
	flagged[offset+1] |= 0x80 // transport_error_indicator
	require.Equal(t, []byte{1, 2, 3}, demuxPictureNumbers(t, intact, pictureSize))
	require.Equal(t, []byte{1, 3}, demuxPictureNumbers(t, flagged, pictureSize))
	require.Equal(t, []byte{1, 3}, demuxPictureNumbers(t, slices.Delete(intact, offset, offset+tsPacketSize), pictureSize))
}

func TestPictureIsDatedByItsStartAndNotByTheNextPicture(t *testing.T) {
	const pictureSize = 200_000
	var frames []*timedFrame
	input, s := bytes.NewReader(muxKeyframes(t, pictureSize)), newTestStream(&frames)
	s.config.Now = func() media.Instant { return media.Instant(input.Size() - int64(input.Len())) }
	require.NoError(t, readMPEGTS(t.Context(), iotest.OneByteReader(input), s))
	require.Len(t, frames, 3)
	for index, frame := range frames {
		require.InDelta(t, index*pictureSize, int(frame.arrived), pictureSize/4)
	}
}

func BenchmarkReadMPEGTS(b *testing.B) {
	for _, pictureSize := range []int{50_000, 500_000, 4_000_000} {
		b.Run(fmt.Sprint(pictureSize), func(b *testing.B) {
			input := muxKeyframes(b, pictureSize)
			for b.Loop() {
				require.Len(b, demuxPictureNumbers(b, input, pictureSize), 3)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1000/float64(3*b.N), "ms/picture")
		})
	}
}
