package mesh

import (
	"net"
	"time"
)

// connectTimeout limits dialing, the TLS handshake and the preface.
const connectTimeout = 2 * time.Second

// preface opens a message connection, in big-endian. The Noise handshake follows. From then on
// only the dialer writes.
type preface struct {
	From Member
	To   NodeID
	Lane lane
	// NeedsLink opens a closed link. Without it the dialer only answers the acceptor's lanes.
	NeedsLink bool
}

// newDialer dials from the IP address of listener, if it has one, so that peers and firewalls know a
// node by one address.
func newDialer(listener net.Listener) *net.Dialer {
	dialer := &net.Dialer{Timeout: connectTimeout}
	if address, ok := listener.Addr().(*net.TCPAddr); ok && !address.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: address.IP}
	}
	return dialer
}
