package h264

import (
	"bytes"
	"encoding/binary"
	"errors"
	mathbits "math/bits"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

var errSyntax = errors.New("a syntax element is out of range")

// bitReader reads the fields of an RBSP. After the first error, every field is zero.
type bitReader struct {
	data     []byte
	position int
	err      error
}

func (r *bitReader) readBits(count int) uint32 {
	// The entropy readers call this for every few bits.
	if rest := r.data[r.position/8:]; len(rest) >= 8 && r.err == nil {
		word := binary.BigEndian.Uint64(rest) << (r.position % 8)
		r.position += count
		return uint32(word >> (64 - count))
	}
	var value uint64
	if r.err == nil {
		value, r.err = bits.ReadBits(r.data, &r.position, count)
	}
	return uint32(value)
}

func (r *bitReader) readFlag() bool { return r.readBits(1) == 1 }

func (r *bitReader) readGolomb() (value uint32) {
	if r.err == nil {
		value, r.err = bits.ReadGolombUnsigned(r.data, &r.position)
	}
	return value
}

// skipGolombs skips count Exp-Golomb codes, signed or unsigned.
func (r *bitReader) skipGolombs(count int) {
	for range count {
		r.readGolomb()
	}
}

func (r *bitReader) readSignedGolomb() int {
	code := r.readGolomb()
	return int(code/2+code%2) * (2*int(code%2) - 1)
}

// skipToByte skips the rest of the current byte, and byteCount more.
func (r *bitReader) skipToByte(byteCount int) {
	end := (r.position+7)/8 + byteCount
	r.checkSyntax(end <= len(r.data))
	r.position = 8 * min(end, len(r.data))
}

// hasMoreData reports whether a field remains before the stop bit.
func (r *bitReader) hasMoreData() bool {
	data := bytes.TrimRight(r.data, "\x00")
	return len(data) > 0 && r.position < 8*len(data)-1-mathbits.TrailingZeros8(data[len(data)-1])
}

func (r *bitReader) checkSyntax(isValid bool) {
	if !isValid {
		r.err = errSyntax
	}
}
