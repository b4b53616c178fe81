package h264

import "math/bits"

// bitWriter writes the fields of an RBSP.
type bitWriter struct {
	data     []byte
	position int
}

// writeBits writes the low count bits of value.
func (w *bitWriter) writeBits(value uint64, count int) {
	for shift := count - 1; shift >= 0; shift-- {
		if w.position%8 == 0 {
			w.data = append(w.data, 0)
		}
		w.data[w.position/8] |= byte(value>>shift&1) << (7 - w.position%8)
		w.position++
	}
}

func (w *bitWriter) writeGolombs(values ...uint32) {
	for _, value := range values {
		code := uint64(value) + 1
		w.writeBits(code, 2*bits.Len64(code)-1)
	}
}

// finishUnit adds the stop bit, and returns a NAL unit with header as its first byte.
func (w *bitWriter) finishUnit(header byte) []byte {
	const emulationPrevention = 3
	w.writeBits(1, 1)
	unit := []byte{header}
	for _, b := range w.data {
		if b <= emulationPrevention && unit[len(unit)-1] == 0 && unit[len(unit)-2] == 0 {
			unit = append(unit, emulationPrevention)
		}
		unit = append(unit, b)
	}
	return unit
}
