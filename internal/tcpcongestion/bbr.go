// Package tcpcongestion selects the congestion control of TCP sockets that cross radio or satellite links.
//
// It imports no other package of this module, and starts no goroutine.
package tcpcongestion

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// SelectBBR sets the congestion control of a TCP socket to BBR, which does not take random loss for congestion. The connections of a
// listener inherit it. It fails if the kernel lacks BBR, or reserves it for privileged processes.
func SelectBBR(descriptor int) error {
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		return fmt.Errorf("set TCP_CONGESTION to bbr: %w", err)
	}
	return nil
}
