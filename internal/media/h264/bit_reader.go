package h264

import "github.com/bluenviron/mediacommon/v2/pkg/bits"

// bitReader reads the fields of an RBSP. After the first error, every field is zero.
type bitReader struct {
	data     []byte
	position int
	err      error
}

func (r *bitReader) readBits(count int) uint32 {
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
