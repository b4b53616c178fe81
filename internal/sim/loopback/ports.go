// Package loopback allocates the ports of the servers that tests and the simulator start.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// Ports lie below Linux's ephemeral range, so that no connection takes one while its node is down.
// Some hosts start that range at 16384.
const (
	minPort         = 10240
	maxPort         = 16384
	maxDrawAttempts = 100
)

// DrawSubnet returns the address before the first host of a random 127.x.y.0/24. Two callers can get the same one.
func DrawSubnet() netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(256)), 0})
}

// PortAllocator draws distinct ports that are free for TCP and UDP.
type PortAllocator struct {
	reservations []net.Listener
	// Err is set once DrawPort has failed.
	Err error
}

// DrawPort reserves a port on address until ReleasePorts.
func (a *PortAllocator) DrawPort(address netip.Addr) netip.AddrPort {
	var err error
	for range maxDrawAttempts {
		candidate := netip.AddrPortFrom(address, uint16(minPort+rand.IntN(maxPort-minPort)))
		if err = a.reservePort(candidate); err == nil {
			return candidate
		}
	}
	a.Err = fmt.Errorf("find a free port on %s: %w", address, err)
	return netip.AddrPortFrom(address, 0)
}

// reservePort keeps the machine's other clusters from drawing address before its node binds it, or while that node is down.
func (a *PortAllocator) reservePort(address netip.AddrPort) error {
	reservation, err := net.Listen("unix", "@fieldcam-port-"+address.String())
	if err != nil {
		return err
	}
	a.reservations = append(a.reservations, reservation)
	return checkPortFree(address)
}

// ReleasePorts ends all reservations.
func (a *PortAllocator) ReleasePorts() {
	for _, reservation := range a.reservations {
		reservation.Close()
	}
}

func checkPortFree(address netip.AddrPort) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.ListenPacket("udp", address.String())
	if err != nil {
		return err
	}
	return socket.Close()
}
