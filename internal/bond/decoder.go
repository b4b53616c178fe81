package bond

import (
	"encoding/binary"
	"math"

	"example.com/fieldcam/internal/media"
)

// decoder reads fields from a packet. After a truncated or out-of-range field it is empty, returns
// zeros and has failed set.
type decoder struct {
	data   []byte
	format Format
	failed bool
}

func (d *decoder) setFailed() { d.data, d.failed = nil, true }

func (d *decoder) readBytes(size int) []byte {
	if size > len(d.data) {
		d.setFailed()
		return nil
	}
	field := d.data[:size]
	d.data = d.data[size:]
	return field
}

func (d *decoder) readUint8() uint8 {
	if field := d.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (d *decoder) readUint16() uint16 {
	if field := d.readBytes(2); field != nil {
		return binary.BigEndian.Uint16(field)
	}
	return 0
}

func (d *decoder) readUint64() uint64 {
	if field := d.readBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

func (d *decoder) readUvarint(maximum uint64) uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 || value > maximum {
		d.setFailed()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readVarint(maximumMagnitude int64) int64 {
	value, size := binary.Varint(d.data)
	if size <= 0 || value > maximumMagnitude || value < -maximumMagnitude {
		d.setFailed()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readSequence() media.Sequence {
	incarnation := media.Incarnation(d.readUvarint(math.MaxUint32))
	return media.NewSequence(incarnation, uint32(d.readUvarint(math.MaxUint32)))
}

// appendSequence appends the two halves of sequence as varints, which takes 4 to 5 bytes, not 8.
func appendSequence(buffer []byte, sequence media.Sequence) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(sequence.Incarnation()))
	return binary.AppendUvarint(buffer, uint64(sequence.Counter()))
}
