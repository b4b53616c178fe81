package source

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"example.com/fieldcam/internal/media"
)

const (
	opusSampleRate = 48_000
	g711SampleRate = 8000
	maxSampleRate  = 192_000
	// maxAudioPacketSize is above the size of any AAC or Opus packet, and holds 4 s of stereo G.711.
	maxAudioPacketSize = 64 << 10
)

func newAudioCodecError(codec string) error {
	return fmt.Errorf("the audio codec is %s; set the encoder to AAC, Opus or G.711", codec)
}

// newAudioFormat returns an Opus or G.711 packet without data.
func newAudioFormat(codec media.AudioCodec, channelCount, sampleRate int) (media.AudioPacket, error) {
	if channelCount < 1 || channelCount > 2 || sampleRate < 1 || sampleRate > math.MaxUint16 {
		return media.AudioPacket{}, fmt.Errorf("%v with %d channels at %d Hz is not supported; set the encoder to mono or stereo",
			codec, channelCount, sampleRate)
	}
	return media.AudioPacket{Codec: codec, ChannelCount: uint8(channelCount), SampleRate: sampleRate}, nil
}

// parseAACFormat returns a packet without data for an encoded AudioSpecificConfig.
func parseAACFormat(encoded []byte) (media.AudioPacket, error) {
	var config mpeg4audio.AudioSpecificConfig
	if err := config.Unmarshal(encoded); err != nil {
		return media.AudioPacket{}, fmt.Errorf("parse the AAC configuration; set the encoder to AAC-LC: %w", err)
	}
	if config.SampleRate < 1 || config.SampleRate > maxSampleRate || len(encoded) > math.MaxUint8 {
		return media.AudioPacket{}, fmt.Errorf("an AAC configuration of %d bytes at %d Hz is not supported",
			len(encoded), config.SampleRate)
	}
	// Configuration 7 is 7.1 sound. With 0, a decoder takes the layout from the stream.
	channelCount := cmp.Or(config.ChannelConfig+config.ChannelConfig/7, 2)
	return media.AudioPacket{Codec: media.CodecAAC, ChannelCount: channelCount, SampleRate: config.SampleRate, Config: encoded}, nil
}

func newAACFormat(config *mpeg4audio.AudioSpecificConfig) (media.AudioPacket, error) {
	if config == nil {
		return media.AudioPacket{}, errors.New("the AAC track has no configuration")
	}
	encoded, err := config.Marshal()
	if err != nil {
		return media.AudioPacket{}, fmt.Errorf("encode the AAC configuration: %w", err)
	}
	return parseAACFormat(encoded)
}

// buildPackets returns a packet in the given format for each of units.
func buildPackets(format media.AudioPacket, units ...[]byte) []media.AudioPacket {
	packets := make([]media.AudioPacket, len(units))
	for index, unit := range units {
		format.Data = unit
		packets[index] = format
	}
	return packets
}

// latmDecoder extracts AAC from AudioMuxElements, which may carry their configuration (ISO/IEC 14496-3 section 1.7).
type latmDecoder struct{ element mpeg4audio.AudioMuxElement }

func (d *latmDecoder) decodeElement(data []byte) ([]media.AudioPacket, error) {
	element := d.element
	if err := element.Unmarshal(data); err != nil {
		return nil, err
	}
	d.element.StreamMuxConfig = element.StreamMuxConfig
	format, err := newAACFormat(element.StreamMuxConfig.Programs[0].Layers[0].AudioSpecificConfig)
	if err != nil {
		return nil, err
	}
	var units [][]byte
	for _, subframe := range element.Payloads {
		units = append(units, subframe[0][0])
	}
	return buildPackets(format, units...), nil
}
