package directory

import (
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// An index node decodes over 100,000 parts a second, so the fields of the frequent ones have a fixed layout. Integers are big-endian.
//
//	0       1      9         17         21      25
//	| flags | Time | Process | Sequence | Epoch | LastVideo, Spool, Run | Position | Modems | CBOR of partBody |
//	                                             with hasSession, 3 x 8   each with a uvarint length   the rest, if any
const (
	partHeaderSize = 25
	sessionSize    = 24

	flagConnected   = 1 << 0
	flagProvisional = 1 << 1
	flagHasSession  = 1 << 2
)

// partBody has the fields of a part that have no fixed layout.
type partBody struct {
	Agent   *wire.AgentStatus  `cbor:"1,keyasint,omitempty"`
	Details *wire.AgentDetails `cbor:"2,keyasint,omitempty"`
	Report  *Report            `cbor:"3,keyasint,omitempty"`
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *part) MarshalBinary() ([]byte, error) {
	data := make([]byte, 1, partHeaderSize+sessionSize+2+len(p.Position)+len(p.Modems))
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(p.Time)), uint64(p.Process))
	data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, p.Sequence), uint32(p.Epoch))
	if p.Connected {
		data[0] |= flagConnected
	}
	if p.Provisional {
		data[0] |= flagProvisional
	}
	if p.LastVideo != 0 || p.Spool != 0 || p.Run != 0 {
		data[0] |= flagHasSession
		for _, value := range []uint64{uint64(p.LastVideo), uint64(p.Spool), uint64(p.Run)} {
			data = binary.BigEndian.AppendUint64(data, value)
		}
	}
	for _, field := range [][]byte{p.Position, p.Modems} {
		data = append(binary.AppendUvarint(data, uint64(len(field))), field...)
	}
	if p.partBody == (partBody{}) {
		return data, nil
	}
	body, err := cbor.Marshal(p.partBody)
	return append(data, body...), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *part) UnmarshalBinary(data []byte) error {
	if len(data) < partHeaderSize || data[0]&flagHasSession != 0 && len(data) < partHeaderSize+sessionSize {
		return fmt.Errorf("parse a part of a status: %d bytes are fewer than its header", len(data))
	}
	flags, rest := data[0], data[partHeaderSize:]
	*p = part{
		Time: media.Timestamp(binary.BigEndian.Uint64(data[1:])), Process: mesh.ProcessID(binary.BigEndian.Uint64(data[9:])),
		Sequence: binary.BigEndian.Uint32(data[17:]), Epoch: media.Epoch(binary.BigEndian.Uint32(data[21:])),
		Connected: flags&flagConnected != 0, Provisional: flags&flagProvisional != 0,
	}
	if flags&flagHasSession != 0 {
		p.LastVideo, p.Spool = media.Timestamp(binary.BigEndian.Uint64(rest)), media.SpoolID(binary.BigEndian.Uint64(rest[8:]))
		p.Run, rest = media.RunID(binary.BigEndian.Uint64(rest[16:])), rest[sessionSize:]
	}
	for _, field := range []*[]byte{&p.Position, &p.Modems} {
		length, lengthSize := binary.Uvarint(rest)
		if lengthSize <= 0 || length > uint64(len(rest)-lengthSize) {
			return fmt.Errorf("parse a part of a status: a field exceeds the remaining %d bytes", len(rest))
		}
		*field, rest = append([]byte(nil), rest[lengthSize:lengthSize+int(length)]...), rest[lengthSize+int(length):]
	}
	if len(rest) == 0 {
		return nil
	}
	return rpc.Decoding.Unmarshal(rest, &p.partBody)
}
