package wire

import (
	"fmt"

	"example.com/fieldcam/internal/media"
)

const (
	// MaxAlternatives is the most alternatives that one ingest address has.
	MaxAlternatives = 5
	// MaxSearchedNodeCount is the most nodes behind one address among which agents search for their owner. It is the size
	// of a subcluster. Behind a load balancer of more nodes, paths are relayed.
	MaxSearchedNodeCount = 12
)

// Alternatives has, for each of a list of ingest addresses, the other addresses of the same node: UDP addresses as
// host:port, and base URLs of the TLS fallback. It may be shorter than that list.
type Alternatives [][]string

// Transport is how a path's datagrams travel.
type Transport uint8

// The transports.
const (
	TransportUDP Transport = iota
	TransportTLS
)

func (t Transport) String() string {
	if t == TransportTLS {
		return "tls"
	}
	return "udp"
}

// MarshalText implements encoding.TextMarshaler.
func (t Transport) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Transport) UnmarshalText(text []byte) error {
	for *t = TransportUDP; *t <= TransportTLS; *t++ {
		if t.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("parse transport %q: expected udp or tls", text)
}

// AppendRouteQuery appends a datagram that any node answers, without relaying it. It is only a header, and is not authenticated.
func AppendRouteQuery(buffer []byte, camera media.CameraID, path PathID, nonce uint32) []byte {
	return Header{Type: TypeRouteQuery, Path: path, Camera: camera, Number: PacketNumber(nonce)}.append(buffer)
}

// AppendRouteReply appends the answer to query. Its session is 1 if the node cannot serve the camera now, and else 0.
func AppendRouteReply(buffer []byte, query Header, canServe bool) []byte {
	if query.Type, query.Session = TypeRouteReply, 0; !canServe {
		query.Session = 1
	}
	return query.append(buffer)
}

// ParseRouteReply returns the fields of a header of TypeRouteReply.
func ParseRouteReply(reply Header) (nonce uint32, canServe bool) {
	return uint32(reply.Number), reply.Session == 0
}
