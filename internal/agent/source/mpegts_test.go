package source

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/asticode/go-astits"
	"github.com/stretchr/testify/require"
)

// muxKeyframes returns a transport stream of three keyframes, each filled with its number from 1.
func muxKeyframes(t testing.TB, pictureSize int) []byte {
	const pid = 256
	var output bytes.Buffer
	muxer := astits.NewMuxer(t.Context(), &output)
	require.NoError(t, muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: pid, StreamType: astits.StreamTypeH264Video}))
	muxer.SetPCRPID(pid)
	for number := byte(1); number <= 3; number++ {
		header := &astits.PESOptionalHeader{MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: &astits.ClockReference{Base: 3000 * int64(number)}}
		data := append([]byte("\x00\x00\x01\x67\x42\x00\x1e\x80\x00\x00\x01\x68\x80\x00\x00\x01\x65\x88"), bytes.Repeat([]byte{number}, pictureSize)...)
		_, err := muxer.WriteData(&astits.MuxerData{PID: pid, PES: &astits.PESData{Header: &astits.PESHeader{OptionalHeader: header}, Data: data}})
		require.NoError(t, err)
	}
	return output.Bytes()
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
