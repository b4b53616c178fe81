package h264

import (
	"iter"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// Types of SEI messages (H.264 section D.1.1).
const (
	seiRecoveryPoint      = 6
	seiDisplayOrientation = 47
)

// findMessages yields a reader for each SEI message of units that has the given type.
func findMessages(units [][]byte, expectedType int) iter.Seq[*bitReader] {
	return func(yield func(*bitReader) bool) {
		for _, unit := range units {
			if getUnitType(unit) != codec.NALUTypeSEI {
				continue
			}
			for rest := codec.EmulationPreventionRemove(unit[1:]); len(rest) > 1; {
				var messageType, size int
				messageType, rest = cutMessageField(rest)
				size, rest = cutMessageField(rest)
				size = min(size, len(rest))
				if messageType == expectedType && !yield(&bitReader{data: rest[:size]}) {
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

// buildMessageUnit returns an SEI unit with one message, which consists of the low bitCount bits of fields.
func buildMessageUnit(messageType byte, fields uint64, bitCount int) []byte {
	size := (bitCount + 7) / 8
	if padding := 8*size - bitCount; padding > 0 {
		fields = fields<<padding | 1<<(padding-1)
	}
	var w bitWriter
	w.writeBits(uint64(messageType), 8)
	w.writeBits(uint64(size), 8)
	w.writeBits(fields, 8*size)
	return w.finishUnit(byte(codec.NALUTypeSEI))
}
