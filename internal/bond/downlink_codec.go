package bond

import (
	"encoding/binary"
	"math"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// timeUnit is the resolution of the times in an ack.
	timeUnit     = 250 * time.Microsecond
	maxTimeUnits = int64(maxSessionTime / timeUnit)
	creditUnit   = 1 << 10
	// maxCredit admits a frame of any size.
	maxCredit = 2 * media.MaxPayloadSize
	// maxAckSize lets an ack pass the smallest supported MTU.
	maxAckSize = minPacketSize
	// maxOutcomesPerAck leaves room for arrival blocks even when every outcome has its largest size.
	maxOutcomesPerAck = 16
)

// ackHeader starts an ack. Outcomes follow, then one arrival block per path until the packet ends.
// A packet whose flags have messageFlag carries a message instead of all other fields.
//
//	| flags (8) | time | live credit | backfill credit | first outcome index (16) | outcome count (8) |
type ackHeader struct {
	// demand is the low bits of the flags. isWatched is derived from it.
	demand    media.Demand
	isWatched bool
	// sentAt is in session time, which starts when the receiver is created.
	sentAt time.Duration
	// The credits are the bytes of reorder memory that a new frame of each class could reserve.
	liveCredit, backfillCredit int
	firstOutcomeIndex          uint16
	outcomeCount               int
}

func (h *ackHeader) append(buffer []byte) []byte {
	flags := byte(h.demand & media.AllDemands)
	buffer = binary.AppendUvarint(append(buffer, flags), uint64(h.sentAt/timeUnit))
	buffer = binary.AppendUvarint(buffer, uint64(h.liveCredit/creditUnit))
	buffer = binary.AppendUvarint(buffer, uint64(h.backfillCredit/creditUnit))
	return append(binary.BigEndian.AppendUint16(buffer, h.firstOutcomeIndex), byte(h.outcomeCount))
}

func (d *decoder) readAckHeader() ackHeader {
	demand := media.Demand(d.readUint8()) & media.AllDemands
	return ackHeader{
		demand:            demand,
		isWatched:         demand.Has(media.DemandWatched),
		sentAt:            time.Duration(d.readUvarint(uint64(maxTimeUnits))) * timeUnit,
		liveCredit:        int(d.readUvarint(maxCredit/creditUnit)) * creditUnit,
		backfillCredit:    int(d.readUvarint(maxCredit/creditUnit)) * creditUnit,
		firstOutcomeIndex: d.readUint16(),
		outcomeCount:      int(d.readUint8()),
	}
}

// outcomeKind is outcomeDurable, outcomeDropped, or outcomeDropped plus a media.FrameRefusal.
type outcomeKind uint8

const (
	outcomeDurable outcomeKind = iota
	// outcomeDropped asks for a resend.
	outcomeDropped
	outcomeKindCount = outcomeDropped + outcomeKind(media.MaxFrameRefusal) + 1
)

func newRefusedKind(reason media.FrameRefusal) outcomeKind {
	return outcomeDropped + outcomeKind(reason)
}

// refusal returns zero unless k is a refusal.
func (k outcomeKind) refusal() media.FrameRefusal {
	return media.FrameRefusal(max(k, outcomeDropped) - outcomeDropped)
}

// countOutcomeKinds returns how many of the first kinds f can encode.
func (f Format) countOutcomeKinds() uint64 {
	if f == FormatInitial {
		return uint64(outcomeDropped) + 1
	}
	return uint64(outcomeKindCount)
}

// outcome says what became of a range of frames.
//
//	| incarnation | counter | length * number of kinds + kind |
type outcome struct {
	sequences media.SequenceRange
	kind      outcomeKind
}

func (o outcome) append(buffer []byte, format Format) []byte {
	return binary.AppendUvarint(appendSequence(buffer, o.sequences.Start), o.sequences.Len()*format.countOutcomeKinds()+uint64(o.kind))
}

func (d *decoder) readOutcome() outcome {
	start := d.readSequence()
	value, kindCount := d.readUvarint(math.MaxUint64), d.format.countOutcomeKinds()
	return outcome{media.SequenceRange{Start: start, End: start + media.Sequence(value/kindCount)}, outcomeKind(value % kindCount)}
}

// arrivalStatus says what became of one packet.
type arrivalStatus uint8

const (
	statusMissing arrivalStatus = iota
	statusReceived
	// statusReordered marks a packet that arrived after one with a higher number.
	statusReordered
	// statusRefused marks a packet that arrived, but with a fragment for which no memory was free.
	statusRefused

	statusBits = 2
)

// arrival is one entry of an arrival block. Its time is session time in timeUnit.
type arrival struct {
	status arrivalStatus
	time   int64
}

// An arrival block describes consecutive packet numbers of one path. Each arrival is one signed
// varint, delta*4+status, where delta counts from the previous arrival or else from the ack's time.
//
//	| path (8) | first packet number | arrival count (8) | arrivals |
const (
	maxArrivalsPerBlock = math.MaxUint8
	maxBlockHeaderSize  = 2 + binary.MaxVarintLen32
)

// appendArrivalBlock appends as many of arrivals as keep the buffer within sizeLimit, and returns
// their count.
func appendArrivalBlock(buffer []byte, sizeLimit int, block blockHeader, previousTime int64, arrivals []arrival) ([]byte, int) {
	buffer = append(binary.AppendUvarint(append(buffer, byte(block.path)), uint64(block.first)), 0)
	countIndex := len(buffer) - 1
	for _, entry := range arrivals[:min(len(arrivals), maxArrivalsPerBlock)] {
		var value int64
		if entry.status != statusMissing {
			value = (entry.time-previousTime)<<statusBits | int64(entry.status)
			previousTime = entry.time
		}
		extended := binary.AppendVarint(buffer, value)
		if len(extended) > sizeLimit {
			break
		}
		buffer = extended
		buffer[countIndex]++
	}
	return buffer, int(buffer[countIndex])
}

type blockHeader struct {
	path  wire.PathID
	first wire.PacketNumber
}

func (d *decoder) readBlockHeader() (block blockHeader, arrivalCount int) {
	block.path = wire.PathID(d.readUvarint(wire.MaxPaths - 1))
	block.first = wire.PacketNumber(d.readUvarint(math.MaxUint32))
	return block, int(d.readUint8())
}

func (d *decoder) readArrival(previousTime int64) arrival {
	value := d.readVarint(maxTimeUnits << statusBits)
	entry := arrival{arrivalStatus(value & (1<<statusBits - 1)), previousTime + value>>statusBits}
	if entry.time < 0 || entry.time > maxTimeUnits {
		d.setFailed()
	}
	return entry
}
