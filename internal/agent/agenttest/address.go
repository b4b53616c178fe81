package agenttest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
)

var addressCount atomic.Uint32

// AllocateAddress returns a loopback address for a TCP or UDP socket that is opened later. Its host is this process's own, and
// its port is below the ephemeral range, so no other socket takes it meanwhile.
func AllocateAddress() string {
	const firstPort = 11_000
	pid := os.Getpid()
	return fmt.Sprintf("127.%d.%d.%d:%d", 128+pid>>16, pid>>8&0xff, pid&0xff, firstPort+addressCount.Add(1))
}

// IsUDPBound reports whether a UDP socket is bound to the IPv4 address.
func IsUDPBound(address string) bool {
	parsed := netip.MustParseAddrPort(address)
	// /proc/net describes the main thread, which stays in another network namespace if a test has called setns on it.
	sockets, _ := os.ReadFile("/proc/thread-self/net/udp") // The caller's wait fails without it.
	return bytes.Contains(sockets, fmt.Appendf(nil, ": %08X:%04X ", binary.NativeEndian.Uint32(parsed.Addr().AsSlice()), parsed.Port()))
}
