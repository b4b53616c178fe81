package bond

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/klauspost/reedsolomon"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// A block is up to maxBlockLength live packets, across frames and paths, and their Reed-Solomon
// parity packets. Each has this header after the uplink header; data count is 0 in a data packet.
//
//	| block number (16) | shard index | data count |
const (
	shardHeaderSize = 4
	maxBlockLength  = 64
	maxParityCount  = 64
	maxOpenBlocks   = 16
)

func newParityCodec(dataCount, parityCount int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(dataCount, parityCount, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

type parityShard struct {
	encoded   []byte
	expiresAt media.Instant
}

type parityEncoder struct {
	blockNumber uint16
	closesAt    media.Instant
	shards      [][]byte
	ready       queue[parityShard]
}

func (e *parityEncoder) appendShardHeader(buffer []byte, index, dataCount int) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, e.blockNumber), byte(index), byte(dataCount))
}

func padShards(shards [][]byte, includeEmpty bool) {
	size := 0
	for _, shard := range shards {
		size = max(size, len(shard))
	}
	for index, shard := range shards {
		if includeEmpty || len(shard) > 0 {
			shards[index] = append(shard, make([]byte, size-len(shard))...)
		}
	}
}

// closeParityBlock encodes the current block if it is full or old enough.
func (s *Sender) closeParityBlock(now media.Instant) {
	e := &s.parity
	dataCount := len(e.shards)
	if dataCount == 0 || dataCount < maxBlockLength && now < e.closesAt {
		return
	}
	parityCount := min(int(math.Ceil(float64(dataCount)*s.tuning.ParityRatio)), maxParityCount)
	e.shards = append(e.shards, make([][]byte, parityCount)...)
	padShards(e.shards, true)
	if codec, err := newParityCodec(dataCount, parityCount); err == nil && codec.Encode(e.shards) == nil {
		for index := dataCount; index < len(e.shards); index++ {
			e.ready.push(parityShard{append(e.appendShardHeader(nil, index, dataCount), e.shards[index]...), now.Add(LiveDeadline / 3)})
		}
	}
	e.shards = nil
	e.blockNumber++
}

// buildParityPacket sends parity with capacity that live data leaves idle.
func (s *Sender) buildParityPacket(now media.Instant, buffer []byte) (wire.Packet, bool) {
	for ready := &s.parity.ready; ready.len() > 0; ready.dropFirst(1) {
		shard := ready.items()[0]
		p := s.selectDuplicatePath(now, &duplicate{}, media.Never)
		if p == nil || now > shard.expiresAt {
			continue
		}
		if sendTime := p.findSendTime(now, s.tuning.QueueTarget); sendTime > now {
			s.lowerDeadline(sendTime)
			break
		}
		ready.dropFirst(1)
		header := s.buildHeader(p)
		header.isShard = true
		return p.finishPacket(now, &sentPacket{}, append(header.append(buffer[:0]), shard.encoded...)), true
	}
	return wire.Packet{}, false
}

type parityBlock struct {
	number                   uint16
	dataCount, receivedCount int
	isRecovered              bool
	shards                   [maxBlockLength + maxParityCount][]byte
}

type parityDecoder struct{ blocks [maxOpenBlocks]*parityBlock }

// addShard keeps a copy of the shard in input, and consumes it if it is parity. It returns the data
// shards that this one recovers.
func (d *parityDecoder) addShard(input *decoder) (recovered [][]byte, err error) {
	number, index, dataCount := input.readUint16(), int(input.readUint8()), int(input.readUint8())
	if len(input.data) == 0 || dataCount > maxBlockLength || index >= dataCount+maxParityCount {
		return nil, fmt.Errorf("parse shard: index %d, data count %d or size %d is out of range", index, dataCount, len(input.data))
	}
	block := d.blocks[number%maxOpenBlocks]
	if block == nil || block.number != number {
		block = &parityBlock{number: number}
		d.blocks[number%maxOpenBlocks] = block
	}
	if block.shards[index] == nil {
		block.shards[index] = bytes.Clone(input.data)
		block.receivedCount++
	}
	if dataCount > 0 {
		block.dataCount, input.data = dataCount, nil
	}
	if block.isRecovered || block.dataCount == 0 || block.receivedCount < block.dataCount {
		return nil, nil
	}
	block.isRecovered = true
	shards := block.shards
	padShards(shards[:], false)
	codec, err := newParityCodec(block.dataCount, maxParityCount)
	if err == nil {
		err = codec.ReconstructData(shards[:block.dataCount+maxParityCount])
	}
	for index := range block.dataCount {
		if block.shards[index] == nil {
			recovered = append(recovered, shards[index])
		}
	}
	return recovered, err
}
