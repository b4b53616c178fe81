package rtpfeed

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestLargeOpusPacketIsSentFrameByFrame(t *testing.T) {
	const toc = 0xfc // 20 ms, stereo
	first, second, short := bytes.Repeat([]byte{1}, 900), bytes.Repeat([]byte{2}, 900), []byte{3, 3}
	for name, test := range map[string]struct {
		header, padding []byte
		frames          [][]byte
	}{
		"two equal frames":   {header: []byte{toc | 1}, frames: [][]byte{first, second}},
		"two unequal frames": {header: []byte{toc | 2, 252, 162}, frames: [][]byte{first, second[:700]}},
		"constant rate":      {header: []byte{toc | 3, 0x43, 255, 6}, frames: [][]byte{first, second, first}, padding: make([]byte, 260)},
		"variable rate":      {header: []byte{toc | 3, 0x83, 2, 252, 162}, frames: [][]byte{short, first, second}},
	} {
		_, encode, err := createAudioEncoder(media.AudioPacket{Codec: media.CodecOpus, ChannelCount: 2})
		require.NoError(t, err)
		packets, err := encode(slices.Concat(test.header, slices.Concat(test.frames...), test.padding))
		require.NoError(t, err)
		require.Equal(t, len(test.frames), len(packets), name)
		for index, packet := range packets {
			require.Equal(t, append([]byte{toc}, test.frames[index]...), packet.Payload, name)
			require.EqualValues(t, 960*index, packet.Timestamp, name)
		}
	}
}

func FuzzOpusPacketsFitInRTP(f *testing.F) {
	f.Add([]byte{0xff, 0xc3, 255, 1, 252, 9}, uint16(2000))
	f.Fuzz(func(t *testing.T, header []byte, size uint16) {
		_, encode, err := createAudioEncoder(media.AudioPacket{Codec: media.CodecOpus, ChannelCount: 2})
		require.NoError(t, err)
		packets, err := encode(slices.Concat(header, make([]byte, size)))
		require.NoError(t, err)
		for _, packet := range packets {
			require.Less(t, packet.MarshalSize(), 1400)
		}
	})
}
