// Package tcpcongestion selects the congestion control of TCP sockets that cross radio or satellite links.
//
// It imports no other package of this module, and starts no goroutine.
package tcpcongestion

import (
	"fmt"
	"time"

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

// RestartInterval is the time between calls of RestartBBR. It is well below the 10 s after which BBR measures the round trip again.
const RestartInterval = 6 * time.Second

// RestartBBR restarts BBR on a connection that uses it, which keeps its congestion window. Every 10 s without a new minimum of the
// round trip, BBR otherwise sends only 4 packets a round trip for 200 ms plus one round trip, which is a stall of over a second on
// a satellite link. That drains a queue which BBR has built, so the caller must limit the data in flight itself.
func RestartBBR(descriptor int) error {
	algorithm, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || algorithm != "bbr" {
		return err
	}
	// Selecting the current algorithm has no effect. Linux lets every process select reno.
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"); err != nil {
		return fmt.Errorf("set TCP_CONGESTION to reno: %w", err)
	}
	return SelectBBR(descriptor)
}

// GetRoundTrip returns the shortest round trip that the kernel has measured on a connection.
func GetRoundTrip(descriptor int) (time.Duration, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, fmt.Errorf("get TCP_INFO: %w", err)
	}
	// Min_rtt is all ones before the first sample.
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, nil
}
