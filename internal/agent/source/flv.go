package source

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
)

// The packet types of audio and video tags. FLV 10.1 (annex E.4) has the first two, and Enhanced RTMP all.
const (
	flvSequenceStart = 0
	flvCodedFrames   = 1
	// flvCodedFramesX is video without a composition time.
	flvCodedFramesX = 3
)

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
	return &flvDemuxer{stream: s, pictures: pictureAssembler{stream: s}, lengthSize: h264.LengthSize}
}

// addVideoTag fails only for another codec. It skips a malformed tag; if that was a picture, the next frame_num shows it.
//
//	| frame type, codec ID       | packet type | composition time                       | data |
//	| 1, frame type, packet type | FourCC      | composition time, for flvCodedFrames   | data |
func (d *flvDemuxer) addVideoTag(tag []byte, decodeTime time.Duration) error {
	const enhancedFlag, commandFrameType, codecH264, codecH265, timeSize = 0x80, 5, 7, 12, 3
	if len(tag) < enhancedHeaderSize || tag[0]>>4&7 == commandFrameType {
		return nil
	}
	packetType, dataStart := tag[1], 2+timeSize
	switch lowBits := tag[0] & 0x0f; {
	case tag[0]&enhancedFlag != 0:
		if fourCC := string(tag[1:enhancedHeaderSize]); lowBits <= flvCodedFramesX && fourCC != "avc1" {
			return newSampleEntryError(fourCC)
		}
		if packetType, dataStart = lowBits, enhancedHeaderSize; packetType == flvCodedFrames {
			dataStart = min(dataStart+timeSize, len(tag))
		}
	case lowBits == codecH265:
		return CodecError{nameH265}
	case lowBits != codecH264:
		return CodecError{fmt.Sprint("FLV codec ", lowBits)}
	}
	switch data := tag[dataStart:]; packetType {
	case flvSequenceStart:
		config := &mp4.AVCDecoderConfiguration{AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvcC()}}
		if _, err := mp4.Unmarshal(bytes.NewReader(data), uint64(len(data)), config, mp4.Context{}); err != nil {
			d.stream.reportDamage(fmt.Errorf("parse the H.264 configuration: %w", err))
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
