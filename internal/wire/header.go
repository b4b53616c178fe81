package wire

import (
	"encoding/binary"
	"errors"

	"example.com/fieldcam/internal/media"
)

const (
	// Version is the protocol version in every header.
	Version = 1
	// MaxPaths is the number of paths that one session can have.
	MaxPaths = 8
	// BaseDatagramSize is the largest UDP payload that needs no probe. It fits an MTU of 1,280 under IPv6.
	BaseDatagramSize = 1232
	// MaxDatagramSize is the largest UDP payload. It fits an MTU of 1,400 under IPv4.
	MaxDatagramSize = 1372
	// HeaderSize is the size of the clear header.
	HeaderSize = 12
	// CameraOffset is where the camera ID starts in the header.
	CameraOffset = 4
	// PacketOverhead is the number of bytes that Session.Encrypt adds to a payload.
	PacketOverhead = HeaderSize + tagSize
	// BasePlaintextSize is the largest Packet.Payload that needs no probe.
	BasePlaintextSize = BaseDatagramSize - PacketOverhead
	// MaxPlaintextSize is what remains of MaxDatagramSize for the transport.
	MaxPlaintextSize = MaxDatagramSize - PacketOverhead

	tagSize = 16
)

// Errors for datagrams that are dropped. They are constants, so that a flood allocates nothing.
var (
	ErrMalformed      = errors.New("malformed datagram")
	ErrVersion        = errors.New("unsupported protocol version")
	ErrAuthentication = errors.New("datagram failed authentication")
	ErrReplayed       = errors.New("datagram is a duplicate or older than the replay window")
)

// PathID names one modem of a session. It stays the same when the modem's address changes.
type PathID uint8

// PacketNumber counts the packets of one path and direction, from 0 in each session.
type PacketNumber uint32

// SessionID tells a camera's successive sessions apart. The agent chooses it.
type SessionID uint16

// Type says what follows the header.
type Type uint8

// Datagram types.
const (
	TypeData Type = iota
	TypeHello
	TypeWelcome
	TypeReset
	TypeOwnerQuery
	TypeOwnerReply
	TypeRouteQuery
	TypeRouteReply
	TypeStandbyQuery
)

// Header is the clear start of every datagram. Integers are big-endian.
//
//	0                       1      2         4        8        12
//	| version (4), type (4) | path | session | camera | number |
type Header struct {
	Type    Type
	Path    PathID
	Session SessionID
	Camera  media.CameraID
	Number  PacketNumber
}

// ParseHeader decodes the header of datagram, and checks the datagram's size against its type.
func ParseHeader(datagram []byte) (Header, error) {
	if len(datagram) < HeaderSize || len(datagram) > MaxDatagramSize {
		return Header{}, ErrMalformed
	}
	if datagram[0]>>4 != Version {
		return Header{}, ErrVersion
	}
	header := Header{
		Type:    Type(datagram[0] & 0x0f),
		Path:    PathID(datagram[1]),
		Session: SessionID(binary.BigEndian.Uint16(datagram[2:])),
		Camera:  media.CameraID(binary.BigEndian.Uint32(datagram[CameraOffset:])),
		Number:  PacketNumber(binary.BigEndian.Uint32(datagram[8:])),
	}
	if header.Path >= MaxPaths || !header.Type.allowsSize(len(datagram)) {
		return Header{}, ErrMalformed
	}
	return header, nil
}

func (t Type) allowsSize(size int) bool {
	switch t {
	case TypeData:
		return size >= PacketOverhead
	case TypeHello:
		return size == HelloSize
	case TypeWelcome:
		return size <= HelloSize
	case TypeReset, TypeStandbyQuery:
		return size == resetSize
	case TypeOwnerQuery, TypeOwnerReply, TypeRouteQuery, TypeRouteReply:
		return size == HeaderSize
	default:
		return false
	}
}

func parseHeaderOfType(datagram []byte, expected Type) (Header, error) {
	header, err := ParseHeader(datagram)
	if err == nil && header.Type != expected {
		return Header{}, ErrMalformed
	}
	return header, err
}

func (h Header) append(buffer []byte) []byte {
	buffer = append(buffer, Version<<4|byte(h.Type), byte(h.Path))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.Session))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(h.Camera))
	return binary.BigEndian.AppendUint32(buffer, uint32(h.Number))
}
