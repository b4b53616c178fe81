package nal

import (
	"iter"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// Types of SEI messages, which are the same in both codecs (H.264 section D.1.1, H.265 section D.2.1).
const (
	MessageRecoveryPoint = 6
	messageOrientation   = 47
)

// FindMessages yields a reader for each SEI message of expectedType. getMessages returns what follows the header of an
// SEI unit, and nil for any other unit.
func FindMessages(units [][]byte, getMessages func(unit []byte) []byte, expectedType int) iter.Seq[*BitReader] {
	return func(yield func(*BitReader) bool) {
		for _, unit := range units {
			for rest := codec.EmulationPreventionRemove(getMessages(unit)); len(rest) > 1; {
				var messageType, size int
				messageType, rest = cutMessageField(rest)
				size, rest = cutMessageField(rest)
				size = min(size, len(rest))
				if messageType == expectedType && !yield(&BitReader{Data: rest[:size]}) {
					return
				}
				rest = rest[size:]
			}
		}
	}
}

func cutMessageField(data []byte) (value int, rest []byte) {
	for index, b := range data {
		if value += int(b); b != 0xff {
			return value, data[index+1:]
		}
	}
	return value, nil
}

// BuildMessageUnit returns an SEI unit with one message, which consists of the low bitCount bits of fields.
func BuildMessageUnit(header []byte, messageType byte, fields uint64, bitCount int) []byte {
	size := (bitCount + 7) / 8
	if padding := 8*size - bitCount; padding > 0 {
		fields = fields<<padding | 1<<(padding-1)
	}
	var w BitWriter
	w.WriteBits(uint64(messageType), 8)
	w.WriteBits(uint64(size), 8)
	w.WriteBits(fields, 8*size)
	return w.FinishUnit(header...)
}
