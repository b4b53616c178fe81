package bond

import (
	"encoding/binary"

	"github.com/klauspost/reedsolomon"
)

const (
	shardHeaderSize = 4
	maxDataShards   = 64
	maxParityShards = 64
)

// shardHeader makes the rest of a packet one shard of a Reed-Solomon block. A data shard holds
// ordinary fragments. A block spans frames and paths, because losses come in bursts on one path.
//
//	0              2       3            4
//	| block number | index | data count |
type shardHeader struct {
	blockNumber uint16
	index       int
	// dataCount is the number of data shards in the block, or zero in a data shard.
	dataCount int
}

func (h shardHeader) append(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, h.blockNumber), byte(h.index), byte(h.dataCount))
}

func (d *decoder) readShardHeader() shardHeader {
	h := shardHeader{blockNumber: d.readUint16(), index: int(d.readUint8()), dataCount: int(d.readUint8())}
	if len(d.data) == 0 || h.dataCount > maxDataShards || h.index < h.dataCount || h.index >= h.dataCount+maxParityShards {
		d.setFailed()
	}
	return h
}

// newParityCodec returns a codec that starts no goroutine. The rows of its Cauchy matrix do not
// depend on parityCount, so the receiver need not know how many parity shards were sent.
func newParityCodec(dataCount, parityCount int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(dataCount, parityCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// padShards extends the shards that are not nil to equal length. Zeros after fragments are padding.
func padShards(shards [][]byte) {
	size := 0
	for _, shard := range shards {
		size = max(size, len(shard))
	}
	for index, shard := range shards {
		if shard != nil {
			shards[index] = append(shard, make([]byte, size-len(shard))...)
		}
	}
}
