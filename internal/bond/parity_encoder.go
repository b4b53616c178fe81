package bond

import (
	"bytes"
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// lossDetectionTime is how long the next packets of a path take to expose a loss burst.
	lossDetectionTime   = 100 * time.Millisecond
	parityBlockDuration = 250 * time.Millisecond
	// parityLifetime is how long a parity shard may wait for idle capacity.
	parityLifetime = LiveDeadline / 3
	// minParityShards covers an ordinary loss burst.
	minParityShards = 4
)

type parityShard struct {
	encoded   []byte
	expiresAt media.Instant
}

// parityEncoder collects the data shards of the current block and queues the parity of earlier ones.
type parityEncoder struct {
	blockNumber uint16
	closesAt    media.Instant
	dataShards  [][]byte
	// expectedLossCount is the sum of the loss ratios of the data shards' paths.
	expectedLossCount float64
	ready             queue[parityShard]
}

// needsParity reports whether the round trip is so long that the resend of a packet lost on p would
// miss the live deadline even for a frame captured now. Otherwise a resend is cheaper and as good.
func (s *Sender) needsParity(now media.Instant, p *path) bool {
	detectedAt := now.Add(p.baseDelay() + 2*p.jitter + lossDetectionTime + s.clock.ackLag)
	return s.feedback.isWatched &&
		detectedAt.Add(s.findFastestPath().baseDelay()) > s.toMappedDeadline(now.Add(LiveDeadline-s.tuning.ParityMargin))
}

func (e *parityEncoder) appendDataHeader(buffer []byte) []byte {
	return shardHeader{blockNumber: e.blockNumber, index: len(e.dataShards)}.append(buffer)
}

func (e *parityEncoder) addDataShard(now media.Instant, shard []byte, lossRatio float64) {
	if len(e.dataShards) == 0 {
		e.closesAt = now.Add(parityBlockDuration)
	}
	e.dataShards = append(e.dataShards, bytes.Clone(shard))
	e.expectedLossCount += lossRatio
}

// closeBlockIfDue queues the parity of the current block once that is full or old enough.
func (e *parityEncoder) closeBlockIfDue(now media.Instant, ratio float64) {
	dataCount := len(e.dataShards)
	if dataCount == 0 || dataCount < maxDataShards && now < e.closesAt {
		return
	}
	parityCount := int(math.Ceil(float64(dataCount)*ratio + 2*e.expectedLossCount))
	parityCount = min(max(parityCount, minParityShards), dataCount)
	shards := e.dataShards
	for range parityCount {
		shards = append(shards, []byte{})
	}
	padShards(shards)
	// Neither call fails for these counts and sizes, and a block without parity is still resent.
	if codec, err := newParityCodec(dataCount, parityCount); err == nil && codec.Encode(shards) == nil {
		for index := dataCount; index < len(shards); index++ {
			header := shardHeader{e.blockNumber, index, dataCount}
			e.ready.push(parityShard{append(header.append(nil), shards[index]...), now.Add(parityLifetime)})
		}
	}
	e.blockNumber, e.dataShards, e.expectedLossCount = e.blockNumber+1, nil, 0
}

// scheduleParity returns a parity shard and the path with the earliest arrival, if that has room.
func (s *Sender) scheduleParity(now media.Instant) (*path, []byte) {
	for ready := &s.parity.ready; ready.len() > 0; ready.dropFirst(1) {
		shard := ready.items()[0]
		var selected *path
		for _, p := range s.paths {
			isUsable := !p.isStalled && uplinkHeaderSize+len(shard.encoded) <= p.mtu.packetSize()
			if isUsable && (selected == nil || p.predictArrival(now) < selected.predictArrival(now)) {
				selected = p
			}
		}
		if selected == nil || now > shard.expiresAt {
			continue
		}
		if sendTime := selected.findSendTime(now, s.tuning.QueueTarget); sendTime > now {
			s.lowerDeadline(sendTime)
			break
		}
		ready.dropFirst(1)
		return selected, shard.encoded
	}
	return nil, nil
}
