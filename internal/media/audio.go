package media

import (
	"fmt"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
)

// AudioCodec is the encoding of an AudioPacket. Audio is never transcoded.
type AudioCodec uint8

// The audio codecs.
const (
	// CodecAAC is one raw access unit. Its Config is the AudioSpecificConfig.
	CodecAAC AudioCodec = iota + 1
	// CodecOpus is one Opus packet. Its sample rate is 48,000.
	CodecOpus
	// CodecMuLaw and CodecALaw are G.711: one byte per sample, with the channels interleaved.
	CodecMuLaw
	CodecALaw
)

func (c AudioCodec) String() string {
	if c < CodecAAC || c > CodecALaw {
		return fmt.Sprintf("audio codec %d", uint8(c))
	}
	return [...]string{CodecAAC: "aac", CodecOpus: "opus", CodecMuLaw: "g711_mulaw", CodecALaw: "g711_alaw"}[c]
}

const audioHeaderSize = 6

// AudioPacket is the payload of a TrackAudio frame. It repeats its format, so that decoding can start anywhere.
type AudioPacket struct {
	Codec        AudioCodec
	ChannelCount uint8
	// SampleRate is in Hz, and below 2^24.
	SampleRate int
	// Config has at most 255 bytes.
	Config []byte
	Data   []byte
}

// SampleCount returns the length of p in samples per channel, at SampleRate.
func (p AudioPacket) SampleCount() int {
	switch p.Codec {
	case CodecAAC:
		const frameLength, shortFrameLength = 1024, 960
		var config mpeg4audio.AudioSpecificConfig
		if config.Unmarshal(p.Config) == nil && config.FrameLengthFlag {
			return shortFrameLength
		}
		return frameLength
	case CodecOpus:
		return int(opus.PacketDuration2(p.Data))
	default:
		return len(p.Data) / int(p.ChannelCount)
	}
}

// Duration returns the playing time of p.
func (p AudioPacket) Duration() time.Duration {
	return time.Duration(p.SampleCount()) * time.Second / time.Duration(p.SampleRate)
}

// Append appends the encoding of p. Integers are big-endian.
//
//	0       1               2             5             6
//	| codec | channel count | sample rate | config size | config | data |
func (p AudioPacket) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(p.Codec), p.ChannelCount)
	buffer = append(buffer, byte(p.SampleRate>>16), byte(p.SampleRate>>8), byte(p.SampleRate), byte(len(p.Config)))
	return append(append(buffer, p.Config...), p.Data...)
}

// ParseAudioPacket decodes the payload of a TrackAudio frame. The result aliases payload.
func ParseAudioPacket(payload []byte) (AudioPacket, error) {
	if len(payload) < audioHeaderSize || len(payload) < audioHeaderSize+int(payload[5]) {
		return AudioPacket{}, fmt.Errorf("parse audio packet: %d bytes is shorter than its header and configuration", len(payload))
	}
	dataOffset := audioHeaderSize + int(payload[5])
	packet := AudioPacket{
		Codec:        AudioCodec(payload[0]),
		ChannelCount: payload[1],
		SampleRate:   int(payload[2])<<16 | int(payload[3])<<8 | int(payload[4]),
		Config:       payload[audioHeaderSize:dataOffset],
		Data:         payload[dataOffset:],
	}
	if packet.Codec < CodecAAC || packet.Codec > CodecALaw || packet.ChannelCount == 0 || packet.SampleRate == 0 {
		return AudioPacket{}, fmt.Errorf("parse audio packet: codec %d, channel count %d or sample rate %d is invalid",
			packet.Codec, packet.ChannelCount, packet.SampleRate)
	}
	return packet, nil
}
