package nal

import (
	"math/bits"
	"slices"
)

// BitWriter writes the fields of an RBSP.
type BitWriter struct {
	data     []byte
	position int
}

// WriteBits writes the low count bits of value.
func (w *BitWriter) WriteBits(value uint64, count int) {
	for shift := count - 1; shift >= 0; shift-- {
		if w.position%8 == 0 {
			w.data = append(w.data, 0)
		}
		w.data[w.position/8] |= byte(value>>shift&1) << (7 - w.position%8)
		w.position++
	}
}

// WriteGolombs writes unsigned Exp-Golomb codes.
func (w *BitWriter) WriteGolombs(values ...uint32) {
	for _, value := range values {
		code := uint64(value) + 1
		w.WriteBits(code, 2*bits.Len64(code)-1)
	}
}

// FinishUnit adds the stop bit, and returns a NAL unit that starts with header, whose last byte is not zero.
func (w *BitWriter) FinishUnit(header ...byte) []byte {
	const emulationPrevention = 3
	w.WriteBits(1, 1)
	unit := slices.Clone(header)
	for _, b := range w.data {
		if b <= emulationPrevention && unit[len(unit)-1] == 0 && unit[len(unit)-2] == 0 {
			unit = append(unit, emulationPrevention)
		}
		unit = append(unit, b)
	}
	return unit
}
