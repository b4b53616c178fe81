package mesh

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// laneTimeout is how long a lane's bytes may stay unacknowledged before its connection is replaced.
// Heartbeats use one lane only, so they miss a fault that drops the packets of another connection.
const laneTimeout = reconnectAfterTicks * heartbeatInterval

func setLaneTimeout(_, _ string, conn syscall.RawConn) (err error) {
	controlErr := conn.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(laneTimeout.Milliseconds()))
	})
	return cmp.Or(controlErr, err)
}
