package source

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
)

// tsVideo divides the video track's PES packets into access units. A timestamp usually has one packet and one picture,
// but may have several of either.
type tsVideo struct {
	stream  *stream
	packets pesAssembler

	// data is the byte stream of the current timestamp.
	data                         []byte
	isTruncated                  bool
	decodeTime, presentationTime time.Duration
	// dividesPictures is set once a timestamp has had several packets, so that a whole packet need not end a picture.
	dividesPictures bool
	// timestampStep is the latest increase of decodeTime.
	timestampStep time.Duration
}

func (v *tsVideo) startPES(packet pesPacket) {
	if !packet.hasTime || packet.presentationTime == v.presentationTime && len(v.data) > 0 {
		return
	}
	if step := packet.decodeTime - v.decodeTime; step > 0 && step <= maxLiveTimestampJump {
		v.timestampStep = step
	}
	v.flushPictures(true)
	if v.stream.pictureArrival == nil || packet.presentationTime != v.presentationTime {
		v.stream.pictureArrival = new(v.stream.config.Now())
	}
	v.decodeTime, v.presentationTime = packet.decodeTime, packet.presentationTime
}

func (v *tsVideo) addPES(packet pesPacket) {
	v.startPES(packet) // The header may have been longer than the first transport packet.
	v.dividesPictures = v.dividesPictures || len(v.data) > 0
	v.data = append(v.data, packet.data...)
	v.isTruncated = v.isTruncated || !packet.isComplete
	if len(v.data) > maxUnparsedBytes {
		v.markLoss()
	}
}

func (v *tsVideo) markLoss() {
	v.flushPictures(false)
	v.stream.reportVideoLoss(errPacketLoss)
}

// flushPictures outputs the pictures of the current timestamp. hasEnded is set if no packet is missing after them.
func (v *tsVideo) flushPictures(hasEnded bool) {
	isComplete := !v.isTruncated && (hasEnded || !v.dividesPictures)
	accessUnits := v.stream.normalizer.SplitAccessUnits(h264.SplitAnnexB(v.data))
	for index, units := range accessUnits {
		offset := v.timestampStep * time.Duration(index) / time.Duration(len(accessUnits))
		v.stream.writeAccessUnit(units, isComplete, v.decodeTime+offset, v.presentationTime+offset)
	}
	v.data, v.isTruncated = nil, false
}

// tsAudio divides the audio track's PES packets into audio packets.
type tsAudio struct {
	stream       *stream
	packets      pesAssembler
	streamType   astits.StreamType
	channelCount int

	latm latmDecoder
	// unparsed is the start of an audio packet that continues in the next PES packet, and nextTime is its timestamp.
	unparsed []byte
	nextTime time.Duration
}

func (a *tsAudio) markLoss() { a.unparsed = nil }

func (a *tsAudio) addPES(packet pesPacket) {
	for a.unparsed = append(a.unparsed, packet.data...); len(a.unparsed) > 0; {
		// The timestamp is that of the first audio packet that starts in the PES packet.
		if packet.hasTime && len(a.unparsed) <= len(packet.data) {
			a.nextTime, packet.hasTime = packet.presentationTime, false
		}
		packets, size, err := a.parsePackets(a.unparsed)
		if errors.Is(err, io.ErrUnexpectedEOF) && packet.isComplete {
			return
		}
		if err != nil {
			a.stream.reportAudioError(err)
			a.markLoss()
			return
		}
		a.nextTime = a.stream.writeAudio(packets, a.nextTime)
		a.unparsed = a.unparsed[size:]
	}
}

// parsePackets parses the first unit of the track's framing, and returns its size.
func (a *tsAudio) parsePackets(data []byte) (packets []media.AudioPacket, size int, err error) {
	switch a.streamType {
	case astits.StreamTypeAACAudio:
		return parseADTSFrame(data)
	case astits.StreamTypeAACLATMAudio:
		// | 0x2b7 (11 bits) | size of the AudioMuxElement (13 bits) |
		const headerSize = 3
		if len(data) < headerSize {
			return nil, 0, io.ErrUnexpectedEOF
		}
		if binary.BigEndian.Uint16(data)>>5 != 0x2b7 {
			return nil, 0, errors.New("a LATM frame has no sync word")
		}
		if size = headerSize + int(binary.BigEndian.Uint16(data[1:])&0x1fff); size > len(data) {
			return nil, 0, io.ErrUnexpectedEOF
		}
		a.latm.element.MuxConfigPresent = true
		packets, err = a.latm.decodeElement(data[headerSize:size])
		return packets, size, err
	case astits.StreamTypePrivateData:
		var unit substructs.OpusAccessUnit
		size, err = unit.Unmarshal(data)
		format, formatError := newAudioFormat(media.CodecOpus, a.channelCount, opusSampleRate)
		return buildPackets(format, unit.Packet), size, errors.Join(err, formatError)
	default:
		format, err := newAudioFormat(g711StreamTypes[a.streamType], 1, g711SampleRate)
		return buildPackets(format, data), len(data), err
	}
}

// parseADTSFrame parses the frame at the start of data (ISO/IEC 14496-3 section 1.A.2), and returns its size.
func parseADTSFrame(data []byte) (packets []media.AudioPacket, size int, err error) {
	const headerSize, checksumSize, protectionAbsent = 7, 2, 1
	if len(data) < headerSize {
		return nil, 0, io.ErrUnexpectedEOF
	}
	size, dataStart := int(binary.BigEndian.Uint32(data[2:])>>5&0x1fff), headerSize
	if data[1]&protectionAbsent == 0 { // mediacommon refuses such frames.
		dataStart += checksumSize
	}
	if binary.BigEndian.Uint16(data)>>4 != 0xfff || size < dataStart || size > dataStart+mpeg4audio.MaxAccessUnitSize {
		return nil, 0, errors.New("an ADTS header is malformed")
	}
	if size > len(data) {
		return nil, 0, io.ErrUnexpectedEOF
	}
	fields := binary.BigEndian.Uint16(data[2:])
	objectType, rateIndex, channelConfig := fields>>14+1, fields>>10&0xf, fields>>6&7
	format, err := parseAACFormat(binary.BigEndian.AppendUint16(nil, objectType<<11|rateIndex<<7|channelConfig<<3))
	return buildPackets(format, data[dataStart:size]), size, err
}
