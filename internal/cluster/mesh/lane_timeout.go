package mesh

import (
	"syscall"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/eventloop"
)

// laneTimeout is how long a lane's bytes may stay unacknowledged before its connection is replaced.
// Heartbeats use one lane only, so they miss a fault that drops the packets of another connection.
const laneTimeout = reconnectAfterTicks * heartbeatInterval

func setLaneTimeout(_, _ string, conn syscall.RawConn) error {
	return eventloop.CallWithDescriptor(conn, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(laneTimeout.Milliseconds()))
	})
}
