package codec

import (
	"encoding/binary"

	"github.com/klauspost/reedsolomon"
)

// Sizes of a symbol header and of a block.
const (
	SymbolHeaderSize = 4
	MaxDataSymbols   = 64
	MaxParitySymbols = 64
)

// SymbolHeader makes the rest of a packet one symbol of a Reed-Solomon block. A data symbol holds
// ordinary fragments. A block spans frames and paths, because losses come in bursts on one path.
//
//	0              2       3            4
//	| block number | index | data count |
type SymbolHeader struct {
	BlockNumber uint16
	Index       int
	// DataCount is the number of data symbols in the block, or zero in a data symbol.
	DataCount int
}

// Append appends the encoding of h.
func (h SymbolHeader) Append(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, h.BlockNumber), byte(h.Index), byte(h.DataCount))
}

// ReadSymbolHeader is the inverse of SymbolHeader.Append.
func (d *Decoder) ReadSymbolHeader() SymbolHeader {
	h := SymbolHeader{BlockNumber: d.readUint16(), Index: int(d.readUint8()), DataCount: int(d.readUint8())}
	if len(d.Data) == 0 || h.DataCount > MaxDataSymbols || h.Index < h.DataCount || h.Index >= h.DataCount+MaxParitySymbols {
		d.setFailed()
	}
	return h
}

// NewParityCodec returns a codec that starts no goroutine. The rows of its Cauchy matrix do not
// depend on parityCount, so the receiver need not know how many parity symbols were sent.
func NewParityCodec(dataCount, parityCount int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(dataCount, parityCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// PadSymbols extends the symbols that are not nil to equal length. Zeros after fragments are padding.
func PadSymbols(symbols [][]byte) {
	size := 0
	for _, symbol := range symbols {
		size = max(size, len(symbol))
	}
	for index, symbol := range symbols {
		if symbol != nil {
			symbols[index] = append(symbol, make([]byte, size-len(symbol))...)
		}
	}
}
