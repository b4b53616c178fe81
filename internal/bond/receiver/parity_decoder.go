package receiver

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
)

const (
	maxOpenBlocks = 8
	// blockOverhead is the memory charged for a block beside its symbols.
	blockOverhead = 24 * (codec.MaxDataSymbols + codec.MaxParitySymbols)
)

type parityBlock struct {
	number                   uint16
	openedAt                 media.Instant
	dataCount, receivedCount int
	reservedBytes            int
	// symbols is nil before the first symbol is kept, and once isFinished.
	symbols    [][]byte
	isFinished bool
}

// parityDecoder keeps the symbols of recent blocks, within the budget, and recovers lost ones.
type parityDecoder struct {
	budget *Budget
	blocks [maxOpenBlocks]parityBlock
}

// addSymbol keeps a copy of symbol if memory allows, and returns the data symbols that it recovers.
func (d *parityDecoder) addSymbol(now media.Instant, header codec.SymbolHeader, symbol []byte) (recovered [][]byte, err error) {
	block := &d.blocks[header.BlockNumber%maxOpenBlocks]
	if block.number != header.BlockNumber {
		d.resetBlock(block, parityBlock{number: header.BlockNumber})
	}
	size := len(symbol)
	if block.symbols == nil {
		size += blockOverhead
	} else if block.symbols[header.Index] != nil {
		return nil, nil
	}
	if block.isFinished || !d.budget.reserve(shareUnwatched, size) {
		return nil, nil
	}
	if block.symbols == nil {
		block.symbols, block.openedAt = make([][]byte, codec.MaxDataSymbols+codec.MaxParitySymbols), now
	}
	block.symbols[header.Index] = bytes.Clone(symbol)
	block.reservedBytes += size
	block.receivedCount++
	if block.dataCount = max(block.dataCount, header.DataCount); block.dataCount == 0 || block.receivedCount < block.dataCount {
		return nil, nil
	}
	defer d.resetBlock(block, parityBlock{number: block.number, isFinished: true})
	return block.recoverSymbols()
}

func (b *parityBlock) recoverSymbols() (recovered [][]byte, err error) {
	if !slices.ContainsFunc(b.symbols[:b.dataCount], func(symbol []byte) bool { return symbol == nil }) {
		return nil, nil
	}
	symbols := slices.Clone(b.symbols[:b.dataCount+codec.MaxParitySymbols])
	codec.PadSymbols(symbols)
	decoder, err := codec.NewParityCodec(b.dataCount, codec.MaxParitySymbols)
	if err == nil {
		err = decoder.ReconstructData(symbols)
	}
	if err != nil {
		return nil, fmt.Errorf("recover block %d of %d data symbols: %w", b.number, b.dataCount, err)
	}
	for index, symbol := range symbols[:b.dataCount] {
		if b.symbols[index] == nil {
			recovered = append(recovered, symbol)
		}
	}
	return recovered, nil
}

func (d *parityDecoder) resetBlock(block *parityBlock, replacement parityBlock) {
	d.budget.release(block.reservedBytes)
	*block = replacement
}

// discardBlocks frees the blocks opened before limit.
func (d *parityDecoder) discardBlocks(limit media.Instant) {
	for index := range d.blocks {
		if block := &d.blocks[index]; block.symbols != nil && block.openedAt < limit {
			d.resetBlock(block, parityBlock{number: block.number, isFinished: true})
		}
	}
}
