package source

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

// The packet types of audio and video tags. FLV 10.1 (annex E.4) has the first two, and Enhanced RTMP all.
const (
	flvSequenceStart = 0
	flvCodedFrames   = 1
	// flvCodedFramesX is video without a composition time.
	flvCodedFramesX = 3
)

// flvCodecIDs has the ID of FLV 10.1, and the one under which many encoders sent H.265 before Enhanced RTMP.
var flvCodecIDs = map[byte]media.VideoCodec{7: media.CodecH264, 12: media.CodecH265}

// enhancedHeaderSize is that of the flags and the FourCC.
const enhancedHeaderSize = 5

// flvDemuxer reads the data of the FLV tags in RTMP messages.
type flvDemuxer struct {
	stream      *stream
	pictures    pictureAssembler
	lengthSize  int
	audioFormat media.AudioPacket
}

func newFLVDemuxer(s *stream) *flvDemuxer {
	return &flvDemuxer{stream: s, pictures: pictureAssembler{stream: s}, lengthSize: nal.LengthSize}
}

// addVideoTag fails only for another codec. It skips a malformed tag; if that was a picture, the next one's references show it.
//
//	| frame type, codec ID       | packet type | composition time                       | data |
//	| 1, frame type, packet type | FourCC      | composition time, for flvCodedFrames   | data |
func (d *flvDemuxer) addVideoTag(tag []byte, decodeTime time.Duration) error {
	const enhancedFlag, commandFrameType, timeSize = 0x80, 5, 3
	if len(tag) > 0 && tag[0]&(enhancedFlag|0x0f) == enhancedFlag|flvMultitrack {
		tag = extractDefaultTrack(tag)
	}
	if len(tag) < enhancedHeaderSize || tag[0]>>4&7 == commandFrameType {
		return nil
	}
	packetType, dataStart := tag[1], 2+timeSize
	codec, isKnown := flvCodecIDs[tag[0]&0x0f]
	switch lowBits := tag[0] & 0x0f; {
	case tag[0]&enhancedFlag != 0:
		fourCC := string(tag[1:enhancedHeaderSize])
		if codec, isKnown = videoSampleEntries[fourCC]; lowBits <= flvCodedFramesX && !isKnown {
			return newSampleEntryError(fourCC)
		}
		if packetType, dataStart = lowBits, enhancedHeaderSize; packetType == flvCodedFrames {
			dataStart = min(dataStart+timeSize, len(tag))
		}
	case !isKnown:
		return CodecError{fmt.Sprint("FLV codec ", lowBits)}
	}
	if packetType <= flvCodedFramesX {
		d.pictures.setCodec(codec)
	}
	switch data := tag[dataStart:]; packetType {
	case flvSequenceStart:
		if config, err := parseDecoderConfig(codec, data); err != nil {
			d.stream.reportDamage(err)
		} else {
			d.lengthSize = d.pictures.addDecoderConfig(config)
		}
	case flvCodedFrames:
		offsetMillis := int32(binary.BigEndian.Uint32(tag[dataStart-4:])) << 8 >> 8
		d.pictures.addLengthPrefixed(data, d.lengthSize, decodeTime, decodeTime+time.Duration(offsetMillis)*time.Millisecond)
	case flvCodedFramesX:
		d.pictures.addLengthPrefixed(data, d.lengthSize, decodeTime, decodeTime)
	}
	return nil
}

// addAudioTag returns the reason why the tag cannot be recorded.
//
//	| sound format, rate, size, stereo flag | packet type, for AAC | data |
//	| 9, packet type                        | FourCC               | data |
func (d *flvDemuxer) addAudioTag(tag []byte, start time.Duration) (err error) {
	const formatALaw, formatMuLaw, formatEnhanced, formatAAC = 7, 8, 9, 10
	if len(tag) < 2 {
		return nil
	}
	switch soundFormat, channelCount := tag[0]>>4, 1+int(tag[0]&1); {
	case soundFormat == formatAAC:
		return d.addAudioPacket("mp4a", tag[1], tag[2:], start)
	case soundFormat == formatEnhanced && len(tag) >= enhancedHeaderSize:
		return d.addAudioPacket(string(tag[1:enhancedHeaderSize]), tag[0]&0x0f, tag[enhancedHeaderSize:], start)
	case soundFormat == formatALaw:
		d.audioFormat, err = newAudioFormat(media.CodecALaw, channelCount, g711SampleRate)
	case soundFormat == formatMuLaw:
		d.audioFormat, err = newAudioFormat(media.CodecMuLaw, channelCount, g711SampleRate)
	default:
		return newAudioCodecError(fmt.Sprint("FLV sound format ", soundFormat))
	}
	d.stream.writeAudio(buildPackets(d.audioFormat, tag[1:]), start)
	return err
}

func (d *flvDemuxer) addAudioPacket(fourCC string, packetType byte, data []byte, start time.Duration) (err error) {
	var header opus.IDHeader
	switch {
	case packetType > flvCodedFrames || len(data) == 0:
	case fourCC != "mp4a" && fourCC != "Opus":
		err = newAudioCodecError(fmt.Sprintf("%q", fourCC))
	case packetType == flvCodedFrames:
		d.stream.writeAudio(buildPackets(d.audioFormat, data), start)
	case fourCC == "mp4a":
		d.audioFormat, err = parseAACFormat(data)
	default:
		if err = header.Unmarshal(data); err == nil {
			d.audioFormat, err = newAudioFormat(media.CodecOpus, int(header.ChannelCount), opusSampleRate)
		}
	}
	return err
}
