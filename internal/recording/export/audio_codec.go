package export

import (
	"bytes"
	"fmt"
	"math"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"example.com/fieldcam/internal/media"
)

// QuickTime's sample entries for G.711. ISO 14496 defines none.
var boxTypeMuLaw, boxTypeALaw = mp4.StrToBoxType("ulaw"), mp4.StrToBoxType("alaw")

func init() {
	mp4.AddAnyTypeBoxDef(&mp4.AudioSampleEntry{}, boxTypeMuLaw)
	mp4.AddAnyTypeBoxDef(&mp4.AudioSampleEntry{}, boxTypeALaw)
}

// audioCodec is what an MP4 track needs to know of an audio format.
type audioCodec struct {
	sampleEntry box
	timescale   int
	// sampleSize is 0 if each packet is one sample, and else the size of the samples of one tick each.
	sampleSize int
	// format has no Data.
	format media.AudioPacket
	// silence is a packet with no sound.
	silence []byte
}

// measurePacket returns the duration of a packet in ticks.
func (c *audioCodec) measurePacket(data []byte) int64 {
	packet := c.format
	packet.Data = data
	return int64(packet.SampleCount())
}

func newAudioSampleEntry(packet media.AudioPacket) *mp4.AudioSampleEntry {
	entry := &mp4.AudioSampleEntry{ChannelCount: uint16(packet.ChannelCount), SampleSize: 16}
	entry.DataReferenceIndex = 1
	if packet.SampleRate <= math.MaxUint16 {
		entry.SampleRate = uint32(packet.SampleRate) * fixedPointOne
	}
	return entry
}

func newAudioCodec(packet media.AudioPacket) (audioCodec, error) {
	entry := newAudioSampleEntry(packet)
	packet.Config, packet.Data = bytes.Clone(packet.Config), nil
	codec := audioCodec{sampleEntry: newBox(entry), timescale: packet.SampleRate, format: packet}
	switch packet.Codec {
	case media.CodecAAC:
		var config mpeg4audio.AudioSpecificConfig
		if err := config.Unmarshal(packet.Config); err != nil || config.SampleRate == 0 {
			return audioCodec{}, fmt.Errorf("AAC configuration %x is invalid", packet.Config)
		}
		entry.Type = mp4.BoxTypeMp4a()
		codec.sampleEntry.children = []box{buildAACDescriptor(packet.Config)}
		codec.timescale = config.SampleRate
		codec.silence = buildAACSilence(config.ChannelConfig)
	case media.CodecOpus:
		entry.Type = mp4.BoxTypeOpus()
		codec.sampleEntry.children = []box{newBox(&mp4.DOps{OutputChannelCount: packet.ChannelCount, InputSampleRate: uint32(packet.SampleRate)})}
		codec.silence = []byte{0xf8, 0xff, 0xfe} // 20 ms of CELT with the silence flag (RFC 6716, 4.3).
	case media.CodecMuLaw, media.CodecALaw:
		silentSample := byte(0xff)
		if entry.Type = boxTypeMuLaw; packet.Codec == media.CodecALaw {
			entry.Type, silentSample = boxTypeALaw, 0xd5
		}
		codec.sampleSize = int(packet.ChannelCount)
		codec.silence = bytes.Repeat([]byte{silentSample}, 64*codec.sampleSize)
	}
	return codec, nil
}

// buildAACDescriptor returns an esds box (ISO 14496-1, 7.2.6). go-mp4 gives each descriptor a header of 5 bytes.
func buildAACDescriptor(config []byte) box {
	const headerSize, streamFieldsSize, decoderFieldsSize = 5, 3, 13
	const objectTypeAudio, streamTypeAudio, predefinedForMP4 = 0x40, 5, 2
	decoderSize := uint32(decoderFieldsSize + headerSize + len(config))
	return newBox(&mp4.Esds{Descriptors: []mp4.Descriptor{
		{Tag: mp4.ESDescrTag, Size: streamFieldsSize + headerSize + decoderSize + headerSize + 1, ESDescriptor: &mp4.ESDescriptor{}},
		{Tag: mp4.DecoderConfigDescrTag, Size: decoderSize, DecoderConfigDescriptor: &mp4.DecoderConfigDescriptor{
			ObjectTypeIndication: objectTypeAudio,
			StreamType:           streamTypeAudio,
			Reserved:             true,
		}},
		{Tag: mp4.DecSpecificInfoTag, Size: uint32(len(config)), Data: bytes.Clone(config)},
		{Tag: mp4.SLConfigDescrTag, Size: 1, Data: []byte{predefinedForMP4}},
	}})
}

// buildAACSilence returns a raw_data_block (ISO 14496-3, 4.4.2) whose channels have no scale factor band.
func buildAACSilence(channelConfig uint8) []byte {
	const single, pair, lowFrequency, end = 0, 1, 3, 7
	// An empty individual_channel_stream is all zeros: global_gain, ics_info and three flags.
	const emptyChannelBits = 8 + 11 + 3
	elements := map[uint8][]uint64{
		1: {single},
		2: {pair},
		3: {single, pair},
		4: {single, pair, single},
		5: {single, pair, pair},
		6: {single, pair, pair, lowFrequency},
		7: {single, pair, pair, pair, lowFrequency},
	}
	block, bitCount := make([]byte, 32), 0
	var instanceTags [end]uint64
	for _, element := range elements[channelConfig] {
		bits.WriteBitsUnsafe(block, &bitCount, element<<4|instanceTags[element], 7)
		instanceTags[element]++
		if bitCount += emptyChannelBits; element == pair {
			bitCount += 1 + emptyChannelBits // common_window, and the second channel.
		}
	}
	bits.WriteBitsUnsafe(block, &bitCount, end, 3)
	return block[:(bitCount+7)/8]
}
