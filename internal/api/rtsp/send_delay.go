package rtsp

import (
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
)

// writeSample says that the bytes before offset had been written to a socket at takenAt.
type writeSample struct {
	offset  uint64
	takenAt media.Instant
}

// sendDelayMeter measures how long bytes wait in a TCP socket for the reader's acknowledgement.
type sendDelayMeter struct {
	socket net.Conn
	// unackedSamples is in order of time.
	unackedSamples []writeSample
}

// measureDelay returns the age of the oldest unacknowledged byte that an earlier call found in the socket.
func (m *sendDelayMeter) measureDelay(now media.Instant) time.Duration {
	ackedBytes, unackedBytes := readSendProgress(m.socket)
	m.unackedSamples = slices.DeleteFunc(m.unackedSamples, func(sample writeSample) bool { return sample.offset <= ackedBytes || unackedBytes == 0 })
	m.unackedSamples = append(m.unackedSamples, writeSample{ackedBytes + unackedBytes, now})
	return now.Sub(m.unackedSamples[0].takenAt)
}

// readSendProgress returns zeros unless socket is an open TCP socket.
func readSendProgress(socket net.Conn) (ackedBytes, unackedBytes uint64) {
	conn, isSocket := socket.(syscall.Conn)
	if !isSocket {
		return 0, 0
	}
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			info, infoErr := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			count, countErr := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			if infoErr == nil && countErr == nil {
				ackedBytes, unackedBytes = info.Bytes_acked, uint64(count)
			}
		})
	}
	return ackedBytes, unackedBytes
}
