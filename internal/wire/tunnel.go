package wire

import (
	"encoding/binary"
	"iter"
)

// The TLS fallback is a WebSocket. Each binary message is a list of datagrams of one camera, with big-endian sizes.
//
//	0      2
//	| size | datagram | size | datagram | ...
const (
	TunnelPath     = "/api/v1/ingest"
	TunnelProtocol = "fieldcam.ingest.v1"
	// MaxTunnelMessageSize holds two full datagrams. A record is readable only once all of it has arrived, so larger ones
	// would add delay and blur the arrival times.
	MaxTunnelMessageSize = 2 * (tunnelSizeBytes + MaxDatagramSize)

	tunnelSizeBytes = 2
)

// AppendTunnelEntry appends datagram to a message of the TLS fallback.
func AppendTunnelEntry(message, datagram []byte) []byte {
	return append(binary.BigEndian.AppendUint16(message, uint16(len(datagram))), datagram...)
}

// IsTunnelMessageFull reports whether a further datagram might not fit message.
func IsTunnelMessageFull(message []byte) bool {
	return len(message)+tunnelSizeBytes+MaxDatagramSize > MaxTunnelMessageSize
}

// SplitTunnelMessage yields the datagrams of message, which alias it. It ends with ErrMalformed at a truncated one.
func SplitTunnelMessage(message []byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for len(message) > 0 {
			end := tunnelSizeBytes
			if len(message) >= tunnelSizeBytes {
				end += int(binary.BigEndian.Uint16(message))
			}
			if end > len(message) {
				yield(nil, ErrMalformed)
				return
			}
			if !yield(message[tunnelSizeBytes:end:end], nil) {
				return
			}
			message = message[end:]
		}
	}
}
