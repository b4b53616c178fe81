package bucket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes keeps the reads of a request's body in step with the link. The kernel would otherwise accept most of
// a part at once, and transport would see no progress while it is sent.
const maxUnsentBytes = 128 << 10

func limitUnsentBytes(_, _ string, connection syscall.RawConn) error {
	return connection.Control(func(descriptor uintptr) {
		// A kernel without the option only reports progress in larger steps.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}
