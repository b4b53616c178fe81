// Package nal holds what H.264 and H.265 share: the framing of NAL units, their bit fields and SEI messages, and
// Syntax, the interface to everything in which they differ. It starts no goroutine and imports no other fieldcam package.
//
// It splits access units itself because mediacommon refuses those with more than 50 NAL units,
// which an encoder that fits each slice into one packet exceeds in every large keyframe.
package nal

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// LengthSize is the size of the length before each NAL unit of a frame's payload.
const LengthSize = 4

var startCode = []byte{0, 0, 1}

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
			return nil, fmt.Errorf("split access unit: %d trailing bytes are shorter than a length", len(data))
		}
		var size uint64
		for _, b := range data[:lengthSize] {
			size = size<<8 | uint64(b)
		}
		if data = data[lengthSize:]; size > uint64(len(data)) {
			return nil, fmt.Errorf("split access unit: NAL unit size %d exceeds the remaining %d bytes", size, len(data))
		}
		if size > 0 {
			units = append(units, data[:size])
		}
		data = data[size:]
	}
	return units, nil
}

// AppendAnnexB appends the NAL units of a frame's payload to buffer as a byte stream.
func AppendAnnexB(buffer, payload []byte) ([]byte, error) {
	units, err := SplitLengthPrefixed(payload, LengthSize)
	for _, unit := range units {
		buffer = append(append(append(buffer, 0), startCode...), unit...)
	}
	return buffer, err
}

// SplitPayload returns the NAL units of a frame's payload. A malformed payload has none.
func SplitPayload(payload []byte) [][]byte {
	units, _ := SplitLengthPrefixed(payload, LengthSize)
	return units
}

// JoinLengthPrefixed returns the payload that consists of units.
func JoinLengthPrefixed(units [][]byte) []byte {
	size := 0
	for _, unit := range units {
		size += LengthSize + len(unit)
	}
	payload := make([]byte, 0, size)
	for _, unit := range units {
		payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(unit))), unit...)
	}
	return payload
}
