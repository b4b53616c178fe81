package controller

import (
	"encoding/binary"
	"fmt"
	"math"
)

// MarshalBinary makes the samples one CBOR byte string of varints. The library would decode each element of an array by reflection.
func (d delaySamples) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, 2*len(d))
	for _, sample := range d {
		data = binary.AppendUvarint(data, uint64(sample))
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *delaySamples) UnmarshalBinary(data []byte) error {
	samples := make(delaySamples, 0, len(data))
	for len(data) > 0 {
		sample, size := binary.Uvarint(data)
		if size <= 0 || sample > math.MaxUint16 {
			return fmt.Errorf("delay sample %d is not a varint of at most %d", len(samples), math.MaxUint16)
		}
		samples, data = append(samples, uint16(sample)), data[size:]
	}
	*d = samples
	return nil
}
