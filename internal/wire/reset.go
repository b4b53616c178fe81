package wire

import "encoding/binary"

// resetSize is below the size of every datagram that a Reset answers.
const resetSize = HeaderSize + 1 + tokenSize

// ResetReason says why a node could not use a datagram.
type ResetReason uint8

const (
	// ResetUnknownSession answers a data packet. The agent starts a handshake with the Reset's token.
	ResetUnknownSession ResetReason = iota
	// ResetStaleToken answers a Hello. The agent builds a new Hello with the Reset's token.
	ResetStaleToken
	// ResetUnknownKey answers a Hello that was not encrypted to this cluster's key.
	ResetUnknownKey
	// ResetPartitioned answers a data packet on a node that reaches no peer, or on a degraded edge. The agent looks for another node.
	ResetPartitioned
	// ResetOwnerLate answers a data packet on a replica whose owner has missed heartbeats. An agent that gets no acks
	// starts a handshake with the Reset's token, so that its Hello is already waiting when the replica takes over.
	ResetOwnerLate
	// ResetStandby answers a standby query on the node that would take over. The agent keeps its token for that case.
	ResetStandby
)

// Reset is an unauthenticated hint. An agent acts on it only if Session is that of its current
// session or handshake, and keeps its session until a new handshake succeeds.
//
//	0        12       13      21
//	| header | reason | token |
type Reset struct {
	// Header repeats the path, session, camera and number of the datagram that is answered.
	Header
	Reason ResetReason
	Token  Token
}

// AppendReset appends the Reset that answers the datagram with the given header.
func AppendReset(buffer []byte, answered Header, reason ResetReason, token Token) []byte {
	answered.Type = TypeReset
	return binary.BigEndian.AppendUint64(append(answered.append(buffer), byte(reason)), uint64(token))
}

// ParseReset decodes a datagram of TypeReset.
func ParseReset(datagram []byte) (Reset, error) {
	header, err := parseHeaderOfType(datagram, TypeReset)
	if err != nil {
		return Reset{}, err
	}
	return Reset{header, ResetReason(datagram[HeaderSize]), Token(binary.BigEndian.Uint64(datagram[HeaderSize+1:]))}, nil
}
