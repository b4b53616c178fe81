package source

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/bits"

	"github.com/asticode/go-astits"

	"example.com/fieldcam/internal/media"
)

// A section of a program association table or a program map (ITU-T H.222.0 section 2.4.4).
//
//	0          1        3                5         6                 8
//	| table ID | length | program number | version | section numbers | entries | CRC |
const (
	sectionLengthEnd  = 3
	sectionHeaderSize = 8
	associationPID    = 0
	associationTable  = 0
	programMapTable   = 2
	pidMask           = 0x1fff
	lengthMask        = 0x0fff
)

var videoStreamTypes = map[astits.StreamType]media.VideoCodec{astits.StreamTypeH264Video: media.CodecH264, astits.StreamTypeH265Video: media.CodecH265}

// g711StreamTypes has the private stream types under which surveillance cameras send G.711.
var g711StreamTypes = map[astits.StreamType]media.AudioCodec{0x90: media.CodecALaw, 0x91: media.CodecMuLaw}

// tsProgram is the tracks that are read from a program. The PID of an absent track is zero.
type tsProgram struct {
	videoPID, audioPID uint16
	videoCodec         media.VideoCodec
	audioType          astits.StreamType
	opusChannelCount   int
	unsupportedAudio   string
}

// programTables follows the tables of a transport stream, which may change at any time. It reads only the fields
// that select tracks, whereas go-astits refuses a program map for a fault in any descriptor.
type programTables struct {
	// sections has the incomplete section of each PID that carries a program map, and of associationPID.
	sections    map[uint16][]byte
	association []byte
	// unread has the numbers of the programs whose map has not been read.
	unread map[uint16]bool
	// selected is the number of the program that is read, or zero.
	selected      uint16
	selectedCodec media.VideoCodec
	// err says why the programs that have been read are unusable.
	err error
}

func (t *programTables) isTablePID(pid uint16) bool {
	_, isKnown := t.sections[pid]
	return isKnown || pid == associationPID
}

// addPacket returns the selected program if packet completes its map, and an error once no program has video that can be recorded.
func (t *programTables) addPacket(packet *tsPacket) (program tsProgram, err error) {
	if t.sections == nil {
		t.sections = map[uint16][]byte{}
	}
	data, payload := t.sections[packet.pid()], packet.payload()
	if packet.startsPayloadUnit() && len(payload) > 0 {
		data, payload = nil, payload[min(1+int(payload[0]), len(payload)):]
	} else if len(data) == 0 {
		return tsProgram{}, nil
	}
	for data = append(data, payload...); len(data) >= sectionLengthEnd; {
		size := sectionLengthEnd + int(binary.BigEndian.Uint16(data[1:])&lengthMask)
		if size > len(data) {
			break
		}
		if size >= sectionHeaderSize+crc32.Size && hasValidChecksum(data[:size]) {
			program = cmp.Or(t.addSection(data[:size-crc32.Size]), program)
		}
		data = data[size:]
	}
	if t.sections[packet.pid()] = data; t.selected == 0 && len(t.unread) == 0 {
		return tsProgram{}, t.err
	}
	return program, nil
}

// hasValidChecksum checks CRC-32/MPEG-2, which is the IEEE CRC with the opposite bit order.
func hasValidChecksum(section []byte) bool {
	reversed := make([]byte, len(section))
	for index, b := range section {
		reversed[index] = bits.Reverse8(b)
	}
	return crc32.ChecksumIEEE(reversed) == math.MaxUint32
}

func (t *programTables) addSection(section []byte) tsProgram {
	number, entries := binary.BigEndian.Uint16(section[sectionLengthEnd:]), section[sectionHeaderSize:]
	if section[0] == associationTable && !bytes.Equal(entries, t.association) {
		*t = programTables{sections: map[uint16][]byte{}, association: entries, unread: map[uint16]bool{}, selected: t.selected, selectedCodec: t.selectedCodec}
		for ; len(entries) >= 4; entries = entries[4:] {
			if number := binary.BigEndian.Uint16(entries); number != 0 {
				t.unread[number] = true
				t.sections[binary.BigEndian.Uint16(entries[2:])&pidMask] = nil
			}
		}
		if !t.unread[t.selected] {
			t.selected = 0
		}
	}
	if section[0] != programMapTable {
		return tsProgram{}
	}
	isFirstMap := t.unread[number]
	delete(t.unread, number)
	program, err := parseProgramMap(entries)
	// A program with H.264 is preferred to one with H.265.
	if t.selected != 0 && t.selected != number && (!isFirstMap || err != nil || program.videoCodec >= t.selectedCodec) {
		return tsProgram{}
	}
	if t.selected, t.selectedCodec = number, program.videoCodec; err != nil {
		t.selected = 0
	}
	if t.err == nil || !errors.Is(err, errNoVideo) {
		t.err = err
	}
	return program
}

// cutDescriptors splits data after the descriptors whose length is at lengthOffset.
func cutDescriptors(data []byte, lengthOffset int) (descriptors, rest []byte) {
	start := lengthOffset + 2
	if len(data) < start {
		return nil, nil
	}
	end := min(start+int(binary.BigEndian.Uint16(data[lengthOffset:])&lengthMask), len(data))
	return data[start:end], data[end:]
}

// parseProgramMap chooses the first H.264 track, or else the first H.265 track, and the first audio track that can be recorded.
//
//	| PCR PID (2) | length (2) | descriptors |, then for each track | type (1) | PID (2) | length (2) | descriptors |
func parseProgramMap(data []byte) (program tsProgram, err error) {
	const trackHeaderSize, opusRegistration, opusExtension = 5, "\x05\x04Opus", "\x7f\x02\x80"
	err = errNoVideo
	for _, data = cutDescriptors(data, 2); len(data) >= trackHeaderSize; {
		streamType, pid := astits.StreamType(data[0]), binary.BigEndian.Uint16(data[1:])&pidMask
		var descriptors []byte
		descriptors, data = cutDescriptors(data, 3)
		isOpus := streamType == astits.StreamTypePrivateData && bytes.Contains(descriptors, []byte(opusRegistration))
		isAAC := streamType == astits.StreamTypeAACAudio || streamType == astits.StreamTypeAACLATMAudio
		switch codec, isRecordable := videoStreamTypes[streamType]; {
		case isRecordable:
			if program.videoPID == 0 || codec < program.videoCodec {
				program.videoPID, program.videoCodec = pid, codec
			}
		case streamType.IsVideo():
			err = CodecError{streamType.String()}
		case program.audioPID == 0 && (isAAC || isOpus || g711StreamTypes[streamType] != 0):
			program.audioPID, program.audioType = pid, streamType
			if _, channels, _ := bytes.Cut(descriptors, []byte(opusExtension)); len(channels) > 0 {
				program.opusChannelCount = int(channels[0])
			}
		case streamType.IsAudio():
			program.unsupportedAudio = streamType.String()
		}
	}
	if program.videoPID == 0 {
		return tsProgram{}, err
	}
	return program, nil
}
