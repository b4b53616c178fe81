// Package h264 converts what encoders send into the payload format of media.TrackVideo, and reads
// that format. It starts no goroutine and imports no other fieldcam package.
//
// It splits access units itself because mediacommon refuses those with more than 50 NAL units,
// which an encoder that fits each slice into one packet exceeds in every large keyframe.
package h264

import (
	"bytes"
	"fmt"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// LengthSize is the size of the length before each NAL unit of a frame's payload.
const LengthSize = 4

var startCode = []byte{0, 0, 1}

func getUnitType(unit []byte) codec.NALUType { return codec.NALUType(unit[0] & 0x1f) }

// SplitAnnexB returns the NAL units of a byte stream. They alias data.
func SplitAnnexB(data []byte) [][]byte {
	var units [][]byte
	_, data, _ = bytes.Cut(data, startCode)
	for unit := range bytes.SplitSeq(data, startCode) {
		// A NAL unit never ends in a zero byte, so those are padding or part of a long start code.
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// SplitLengthPrefixed returns the NAL units of data, each of which follows a big-endian length of
// lengthSize bytes. They alias data.
func SplitLengthPrefixed(data []byte, lengthSize int) ([][]byte, error) {
	var units [][]byte
	for len(data) > 0 {
		if len(data) < lengthSize {
			return nil, fmt.Errorf("split H.264 access unit: %d trailing bytes are shorter than a length", len(data))
		}
		var size uint64
		for _, b := range data[:lengthSize] {
			size = size<<8 | uint64(b)
		}
		if data = data[lengthSize:]; size > uint64(len(data)) {
			return nil, fmt.Errorf("split H.264 access unit: NAL unit size %d exceeds the remaining %d bytes", size, len(data))
		}
		if size > 0 {
			units = append(units, data[:size])
		}
		data = data[size:]
	}
	return units, nil
}

// hasRecoveryPoint reports whether an SEI unit has a recovery point message (H.264 section D.1.8).
func hasRecoveryPoint(unit []byte) bool {
	const recoveryPointType = 6
	messages := codec.EmulationPreventionRemove(unit[1:])
	readValue := func() int {
		value := 0
		for len(messages) > 0 {
			b := messages[0]
			value, messages = value+int(b), messages[1:]
			if b != 0xff {
				break
			}
		}
		return value
	}
	for len(messages) > 1 {
		if readValue() == recoveryPointType {
			return true
		}
		size := readValue()
		messages = messages[min(size, len(messages)):]
	}
	return false
}
