package codec

import (
	"encoding/binary"
	"fmt"
	"math"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Decoder reads fields from a packet. After a truncated or out-of-range field it is empty, returns
// zeros and has failed set.
type Decoder struct {
	Data   []byte
	Failed bool
}

func (d *Decoder) setFailed() { d.Data, d.Failed = nil, true }

// ReadBytes returns the next size bytes, which alias the packet.
func (d *Decoder) ReadBytes(size int) []byte {
	if size > len(d.Data) {
		d.setFailed()
		return nil
	}
	field := d.Data[:size]
	d.Data = d.Data[size:]
	return field
}

func (d *Decoder) readUint8() uint8 {
	if field := d.ReadBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (d *Decoder) readUint16() uint16 {
	if field := d.ReadBytes(2); field != nil {
		return binary.BigEndian.Uint16(field)
	}
	return 0
}

func (d *Decoder) readUint64() uint64 {
	if field := d.ReadBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

func (d *Decoder) readUvarint(maximum uint64) uint64 {
	value, size := binary.Uvarint(d.Data)
	if size <= 0 || value > maximum {
		d.setFailed()
		return 0
	}
	d.Data = d.Data[size:]
	return value
}

func (d *Decoder) readVarint(maximumMagnitude int64) int64 {
	value, size := binary.Varint(d.Data)
	if size <= 0 || value > maximumMagnitude || value < -maximumMagnitude {
		d.setFailed()
		return 0
	}
	d.Data = d.Data[size:]
	return value
}

func (d *Decoder) readSequence() media.Sequence {
	incarnation := media.Incarnation(d.readUvarint(math.MaxUint32))
	return media.NewSequence(incarnation, uint32(d.readUvarint(math.MaxUint32)))
}

// appendSequence appends the two halves of sequence as varints, which takes 4 to 5 bytes, not 8.
func appendSequence(buffer []byte, sequence media.Sequence) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(sequence.Incarnation()))
	return binary.AppendUvarint(buffer, uint64(sequence.Counter()))
}

// NewMalformedError names the part of packet that a Decoder failed to read.
func NewMalformedError(part string, packet wire.Packet) error {
	return fmt.Errorf("parse packet %d of %d bytes on path %d: malformed %s", packet.Number, len(packet.Payload), packet.Path, part)
}
