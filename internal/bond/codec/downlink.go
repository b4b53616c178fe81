package codec

import (
	"encoding/binary"
	"math"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// TimeUnit is the resolution of the times in an ack.
	TimeUnit     = 250 * time.Microsecond
	maxTimeUnits = int64(maxSessionTime / TimeUnit)
	creditUnit   = 1 << 10
	// MaxCredit admits a frame of any size.
	MaxCredit = 2 * media.MaxPayloadSize
	// MaxAckSize lets an ack pass the smallest supported MTU.
	MaxAckSize = MinPacketSize
	// MaxOutcomesPerAck leaves room for arrival blocks even when every outcome has its largest size.
	MaxOutcomesPerAck = 16
)

// AckHeader starts an ack. Outcomes follow, then one arrival block per path until the packet ends.
// A packet whose flags have MessageFlag carries a message instead of all other fields.
//
//	| flags (8) | time | live credit | backfill credit | first outcome index (16) | outcome count (8) |
type AckHeader struct {
	// Demand is the low bits of the flags. IsWatched is derived from it.
	Demand    media.Demand
	IsWatched bool
	// SentAt is in session time, which starts when the receiver is created.
	SentAt time.Duration
	// The credits are the bytes of reorder memory that a new frame of each class could reserve.
	LiveCredit, BackfillCredit int
	FirstOutcomeIndex          uint16
	OutcomeCount               int
}

// Append appends the encoding of h.
func (h *AckHeader) Append(buffer []byte) []byte {
	flags := byte(h.Demand & media.AllDemands)
	buffer = binary.AppendUvarint(append(buffer, flags), uint64(h.SentAt/TimeUnit))
	buffer = binary.AppendUvarint(buffer, uint64(h.LiveCredit/creditUnit))
	buffer = binary.AppendUvarint(buffer, uint64(h.BackfillCredit/creditUnit))
	return append(binary.BigEndian.AppendUint16(buffer, h.FirstOutcomeIndex), byte(h.OutcomeCount))
}

// ReadAckHeader is the inverse of AckHeader.Append.
func (d *Decoder) ReadAckHeader() AckHeader {
	demand := media.Demand(d.readUint8()) & media.AllDemands
	return AckHeader{
		Demand:            demand,
		IsWatched:         demand.Has(media.DemandWatched),
		SentAt:            time.Duration(d.readUvarint(uint64(maxTimeUnits))) * TimeUnit,
		LiveCredit:        int(d.readUvarint(MaxCredit/creditUnit)) * creditUnit,
		BackfillCredit:    int(d.readUvarint(MaxCredit/creditUnit)) * creditUnit,
		FirstOutcomeIndex: d.readUint16(),
		OutcomeCount:      int(d.readUint8()),
	}
}

// OutcomeKind is OutcomeDurable, OutcomeDropped, or OutcomeDropped plus a media.FrameRefusal.
type OutcomeKind uint8

// Kinds of outcome.
const (
	OutcomeDurable OutcomeKind = iota
	// OutcomeDropped asks for a resend.
	OutcomeDropped
	OutcomeKindCount = OutcomeDropped + OutcomeKind(media.MaxFrameRefusal) + 1
)

// NewRefusedKind returns the kind that reports a refusal for reason.
func NewRefusedKind(reason media.FrameRefusal) OutcomeKind {
	return OutcomeDropped + OutcomeKind(reason)
}

// Refusal returns zero unless k is a refusal.
func (k OutcomeKind) Refusal() media.FrameRefusal {
	return media.FrameRefusal(max(k, OutcomeDropped) - OutcomeDropped)
}

// Outcome says what became of a range of frames.
//
//	| incarnation | counter | length * number of kinds + kind |
type Outcome struct {
	Sequences media.SequenceRange
	Kind      OutcomeKind
}

// Append appends the encoding of o.
func (o Outcome) Append(buffer []byte) []byte {
	return binary.AppendUvarint(appendSequence(buffer, o.Sequences.Start), o.Sequences.Len()*uint64(OutcomeKindCount)+uint64(o.Kind))
}

// ReadOutcome is the inverse of Outcome.Append.
func (d *Decoder) ReadOutcome() Outcome {
	start := d.readSequence()
	value, kindCount := d.readUvarint(math.MaxUint64), uint64(OutcomeKindCount)
	return Outcome{media.SequenceRange{Start: start, End: start + media.Sequence(value/kindCount)}, OutcomeKind(value % kindCount)}
}

// ArrivalStatus says what became of one packet.
type ArrivalStatus uint8

// Statuses of an arrival.
const (
	StatusMissing ArrivalStatus = iota
	StatusReceived
	// StatusReordered marks a packet that arrived after one with a higher number.
	StatusReordered
	// StatusRefused marks a packet that arrived, but with a fragment for which no memory was free.
	StatusRefused

	statusBits = 2
)

// Arrival is one entry of an arrival block. Its time is session time in TimeUnit.
type Arrival struct {
	Status ArrivalStatus
	Time   int64
}

// An arrival block describes consecutive packet numbers of one path. Each arrival is one signed
// varint, delta*4+status, where delta counts from the previous arrival or else from the ack's time.
//
//	| path (8) | first packet number | arrival count (8) | arrivals |
const (
	maxArrivalsPerBlock = math.MaxUint8
	MaxBlockHeaderSize  = 2 + binary.MaxVarintLen32
)

// AppendArrivalBlock appends as many of arrivals as keep the buffer within sizeLimit, and returns
// their count.
func AppendArrivalBlock(buffer []byte, sizeLimit int, block BlockHeader, previousTime int64, arrivals []Arrival) ([]byte, int) {
	buffer = append(binary.AppendUvarint(append(buffer, byte(block.Path)), uint64(block.First)), 0)
	countIndex := len(buffer) - 1
	for _, entry := range arrivals[:min(len(arrivals), maxArrivalsPerBlock)] {
		var value int64
		if entry.Status != StatusMissing {
			value = (entry.Time-previousTime)<<statusBits | int64(entry.Status)
			previousTime = entry.Time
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

// BlockHeader names the first packet of an arrival block.
type BlockHeader struct {
	Path  wire.PathID
	First wire.PacketNumber
}

// ReadBlockHeader starts an arrival block. arrivalCount calls of ReadArrival follow.
func (d *Decoder) ReadBlockHeader() (block BlockHeader, arrivalCount int) {
	block.Path = wire.PathID(d.readUvarint(wire.MaxPaths - 1))
	block.First = wire.PacketNumber(d.readUvarint(math.MaxUint32))
	return block, int(d.readUint8())
}

// ReadArrival reads the arrival after the one at previousTime.
func (d *Decoder) ReadArrival(previousTime int64) Arrival {
	value := d.readVarint(maxTimeUnits << statusBits)
	entry := Arrival{ArrivalStatus(value & (1<<statusBits - 1)), previousTime + value>>statusBits}
	if entry.Time < 0 || entry.Time > maxTimeUnits {
		d.setFailed()
	}
	return entry
}
