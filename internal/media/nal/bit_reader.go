package nal

import (
	"bytes"
	"encoding/binary"
	"errors"
	mathbits "math/bits"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

var errSyntax = errors.New("a syntax element is out of range")

// BitReader reads the fields of an RBSP. After the first error, every field is zero.
type BitReader struct {
	Data []byte
	// Position counts bits.
	Position int
	Err      error
}

// ReadBits reads up to 32 bits.
func (r *BitReader) ReadBits(count int) uint32 {
	// The entropy readers call this for every few bits.
	if rest := r.Data[r.Position/8:]; len(rest) >= 8 && r.Err == nil {
		word := binary.BigEndian.Uint64(rest) << (r.Position % 8)
		r.Position += count
		return uint32(word >> (64 - count))
	}
	var value uint64
	if r.Err == nil && count > 0 {
		value, r.Err = bits.ReadBits(r.Data, &r.Position, count)
	}
	return uint32(value)
}

// ReadFlag reads one bit.
func (r *BitReader) ReadFlag() bool { return r.ReadBits(1) == 1 }

// ReadGolomb reads an unsigned Exp-Golomb code.
func (r *BitReader) ReadGolomb() (value uint32) {
	if r.Err == nil {
		value, r.Err = bits.ReadGolombUnsigned(r.Data, &r.Position)
	}
	return value
}

// SkipGolombs skips count Exp-Golomb codes, signed or unsigned.
func (r *BitReader) SkipGolombs(count int) {
	for range count {
		r.ReadGolomb()
	}
}

// ReadSignedGolomb reads a signed Exp-Golomb code.
func (r *BitReader) ReadSignedGolomb() int {
	code := r.ReadGolomb()
	return int(code/2+code%2) * (2*int(code%2) - 1)
}

// SkipToByte skips the rest of the current byte, and byteCount more.
func (r *BitReader) SkipToByte(byteCount int) {
	end := (r.Position+7)/8 + byteCount
	r.CheckSyntax(end <= len(r.Data))
	r.Position = 8 * min(end, len(r.Data))
}

// HasMoreData reports whether a field remains before the stop bit.
func (r *BitReader) HasMoreData() bool {
	data := bytes.TrimRight(r.Data, "\x00")
	return len(data) > 0 && r.Position < 8*len(data)-1-mathbits.TrailingZeros8(data[len(data)-1])
}

// CheckSyntax sets Err unless isValid is set.
func (r *BitReader) CheckSyntax(isValid bool) {
	if !isValid {
		r.Err = errSyntax
	}
}

// CountFlag returns 1 if isSet, and otherwise 0: the number of fields whose presence isSet decides.
func CountFlag(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}
