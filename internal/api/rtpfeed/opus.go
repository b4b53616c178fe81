package rtpfeed

import (
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpsimpleaudio"
	"github.com/pion/rtp"
	"golang.org/x/crypto/cryptobyte"

	"example.com/fieldcam/internal/media"
)

// RFC 6716 section 3.2 defines the layout of an Opus packet.
const (
	// maxOpusPayloadSize is a TOC byte and the largest frame. It fits in an RTP packet, also with SRTP.
	maxOpusPayloadSize = 1 + 1275

	opusCodeMask       = 0x03
	opusVariableFlag   = 0x80
	opusPaddingFlag    = 0x40
	opusFrameCountMask = 0x3f
)

// packetizeOpus sends each frame of a large packet as a packet of its own, because RTP cannot fragment Opus.
func packetizeOpus(encoder *rtpsimpleaudio.Encoder, data []byte) (packets []*rtp.Packet, err error) {
	payloads := [][]byte{data}
	if len(data) > maxOpusPayloadSize {
		payloads = splitOpusPacket(data)
	}
	var offset uint32
	for _, payload := range payloads {
		packet, err := encoder.Encode(payload)
		if err != nil {
			return nil, err
		}
		packet.Timestamp = offset
		offset += uint32(media.AudioPacket{Codec: media.CodecOpus, Data: payload}.SampleCount())
		packets = append(packets, packet)
	}
	return packets, nil
}

// splitOpusPacket returns one packet for each frame of packet, or none if it is malformed.
func splitOpusPacket(packet cryptobyte.String) (packets [][]byte) {
	var toc byte
	if !packet.ReadUint8(&toc) {
		return nil
	}
	// The codes 0 to 2 abbreviate three values of the byte that follows the code 3.
	layout := [...]byte{1, 2, opusVariableFlag | 2, 0}[toc&opusCodeMask]
	if layout == 0 && !packet.ReadUint8(&layout) || layout&opusPaddingFlag != 0 && !trimOpusPadding(&packet) {
		return nil
	}
	for _, size := range readOpusFrameSizes(&packet, layout) {
		var frame []byte
		if size >= maxOpusPayloadSize || !packet.ReadBytes(&frame, size) {
			return nil
		}
		packets = append(packets, append([]byte{toc &^ opusCodeMask}, frame...))
	}
	return packets
}

func trimOpusPadding(packet *cryptobyte.String) (isValid bool) {
	for length := byte(255); length == 255; {
		if !packet.ReadUint8(&length) || len(*packet) < int(min(length, 254)) {
			return false
		}
		*packet = (*packet)[:len(*packet)-int(min(length, 254))]
	}
	return true
}

func readOpusFrameSizes(packet *cryptobyte.String, layout byte) []int {
	sizes, totalSize := make([]int, layout&opusFrameCountMask), 0
	for index := range sizes {
		var low, high byte
		switch {
		case index == len(sizes)-1:
			sizes[index] = len(*packet) - totalSize
		case layout&opusVariableFlag == 0:
			sizes[index] = len(*packet) / len(sizes)
		case packet.ReadUint8(&low) && (low < 252 || packet.ReadUint8(&high)):
			sizes[index] = int(low) + 4*int(high)
		default:
			return nil
		}
		totalSize += sizes[index]
	}
	return sizes
}
