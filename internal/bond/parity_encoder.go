package bond

import (
	"bytes"
	"math"
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/fifo"
	"example.com/fieldcam/internal/media"
)

const (
	// lossDetectionTime is how long the next packets of a path take to expose a loss burst.
	lossDetectionTime   = 100 * time.Millisecond
	parityBlockDuration = 250 * time.Millisecond
	// parityLifetime is how long a parity symbol may wait for idle capacity.
	parityLifetime = codec.LiveDeadline / 3
	// minParitySymbols covers an ordinary loss burst.
	minParitySymbols = 4
)

type paritySymbol struct {
	encoded   []byte
	expiresAt media.Instant
}

// parityEncoder collects the data symbols of the current block and queues the parity of earlier ones.
type parityEncoder struct {
	blockNumber uint16
	closesAt    media.Instant
	dataSymbols [][]byte
	// expectedLossCount is the sum of the loss ratios of the data symbols' paths.
	expectedLossCount float64
	ready             fifo.Queue[paritySymbol]
}

// needsParity reports whether the round trip is so long that the resend of a packet lost on p would
// miss the live deadline even for a frame captured now. Otherwise a resend is cheaper and as good.
func (s *Sender) needsParity(now media.Instant, p *path) bool {
	detectedAt := now.Add(p.baseDelay() + 2*p.Jitter + lossDetectionTime + s.clock.ackLag)
	return s.feedback.IsWatched &&
		detectedAt.Add(s.findFastestPath().baseDelay()) > s.toMappedDeadline(now.Add(codec.LiveDeadline-s.tuning.ParityMargin))
}

func (e *parityEncoder) appendDataHeader(buffer []byte) []byte {
	return codec.SymbolHeader{BlockNumber: e.blockNumber, Index: len(e.dataSymbols)}.Append(buffer)
}

func (e *parityEncoder) addDataSymbol(now media.Instant, symbol []byte, lossRatio float64) {
	if len(e.dataSymbols) == 0 {
		e.closesAt = now.Add(parityBlockDuration)
	}
	e.dataSymbols = append(e.dataSymbols, bytes.Clone(symbol))
	e.expectedLossCount += lossRatio
}

// closeBlockIfDue queues the parity of the current block once that is full or old enough.
func (e *parityEncoder) closeBlockIfDue(now media.Instant, ratio float64) {
	dataCount := len(e.dataSymbols)
	if dataCount == 0 || dataCount < codec.MaxDataSymbols && now < e.closesAt {
		return
	}
	parityCount := int(math.Ceil(float64(dataCount)*ratio + 2*e.expectedLossCount))
	parityCount = min(max(parityCount, minParitySymbols), dataCount)
	symbols := e.dataSymbols
	for range parityCount {
		symbols = append(symbols, []byte{})
	}
	codec.PadSymbols(symbols)
	// Neither call fails for these counts and sizes, and a block without parity is still resent.
	if encoder, err := codec.NewParityCodec(dataCount, parityCount); err == nil && encoder.Encode(symbols) == nil {
		for index := dataCount; index < len(symbols); index++ {
			header := codec.SymbolHeader{BlockNumber: e.blockNumber, Index: index, DataCount: dataCount}
			e.ready.Push(paritySymbol{append(header.Append(nil), symbols[index]...), now.Add(parityLifetime)})
		}
	}
	e.blockNumber, e.dataSymbols, e.expectedLossCount = e.blockNumber+1, nil, 0
}

// scheduleParity returns a parity symbol and the path with the earliest arrival, if that has room.
func (s *Sender) scheduleParity(now media.Instant) (*path, []byte) {
	for ready := &s.parity.ready; ready.Len() > 0; ready.DropFirst(1) {
		symbol := ready.Items()[0]
		var selected *path
		for _, p := range s.paths {
			isUsable := !p.isStalled && codec.UplinkHeaderSize+len(symbol.encoded) <= p.mtu.PacketSize()
			if isUsable && (selected == nil || p.predictArrival(now) < selected.predictArrival(now)) {
				selected = p
			}
		}
		if selected == nil || now > symbol.expiresAt {
			continue
		}
		if sendTime := selected.findSendTime(now, s.tuning.QueueTarget); sendTime > now {
			s.lowerDeadline(sendTime)
			break
		}
		ready.DropFirst(1)
		return selected, symbol.encoded
	}
	return nil, nil
}
