package bond

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/media"
)

const (
	maxOpenBlocks = 8
	// blockOverhead is the memory charged for a block beside its shards.
	blockOverhead = 24 * (maxDataShards + maxParityShards)
)

type parityBlock struct {
	number                   uint16
	openedAt                 media.Instant
	dataCount, receivedCount int
	reservedBytes            int
	// shards is nil before the first shard is kept, and once isFinished.
	shards     [][]byte
	isFinished bool
}

// parityDecoder keeps the shards of recent blocks, within the budget, and recovers lost ones.
type parityDecoder struct {
	budget *Budget
	blocks [maxOpenBlocks]parityBlock
}

// addShard keeps a copy of shard if memory allows, and returns the data shards that it recovers.
func (d *parityDecoder) addShard(now media.Instant, header shardHeader, shard []byte) (recovered [][]byte, err error) {
	block := &d.blocks[header.blockNumber%maxOpenBlocks]
	if block.number != header.blockNumber {
		d.resetBlock(block, parityBlock{number: header.blockNumber})
	}
	size := len(shard)
	if block.shards == nil {
		size += blockOverhead
	} else if block.shards[header.index] != nil {
		return nil, nil
	}
	if block.isFinished || !d.budget.reserve(shareUnwatched, size) {
		return nil, nil
	}
	if block.shards == nil {
		block.shards, block.openedAt = make([][]byte, maxDataShards+maxParityShards), now
	}
	block.shards[header.index] = bytes.Clone(shard)
	block.reservedBytes += size
	block.receivedCount++
	if block.dataCount = max(block.dataCount, header.dataCount); block.dataCount == 0 || block.receivedCount < block.dataCount {
		return nil, nil
	}
	defer d.resetBlock(block, parityBlock{number: block.number, isFinished: true})
	return block.recoverShards()
}

func (b *parityBlock) recoverShards() (recovered [][]byte, err error) {
	if !slices.ContainsFunc(b.shards[:b.dataCount], func(shard []byte) bool { return shard == nil }) {
		return nil, nil
	}
	shards := slices.Clone(b.shards[:b.dataCount+maxParityShards])
	padShards(shards)
	codec, err := newParityCodec(b.dataCount, maxParityShards)
	if err == nil {
		err = codec.ReconstructData(shards)
	}
	if err != nil {
		return nil, fmt.Errorf("recover block %d of %d data shards: %w", b.number, b.dataCount, err)
	}
	for index, shard := range shards[:b.dataCount] {
		if b.shards[index] == nil {
			recovered = append(recovered, shard)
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
		if block := &d.blocks[index]; block.shards != nil && block.openedAt < limit {
			d.resetBlock(block, parityBlock{number: block.number, isFinished: true})
		}
	}
}
