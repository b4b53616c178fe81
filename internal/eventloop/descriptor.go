package eventloop

import (
	"errors"
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NetSocket is a socket of package net.
type NetSocket interface {
	syscall.Conn
	io.Closer
}

// DetachDescriptor takes conn out of Go's network poller, which would wake a thread for each arriving packet. It
// closes conn and returns a duplicate of its descriptor, which does not block.
func DetachDescriptor(conn NetSocket) (descriptor int, err error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = CallWithDescriptor(raw, func(original int) (err error) {
		descriptor, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	return descriptor, err
}

// CallWithDescriptor returns the error of operation on raw's descriptor.
func CallWithDescriptor(raw syscall.RawConn, operation func(descriptor int) error) error {
	var operationErr error
	err := raw.Control(func(descriptor uintptr) { operationErr = operation(int(descriptor)) })
	return errors.Join(err, operationErr)
}

// transferBytes calls recvfrom or sendto. They never block, so the Go scheduler is not notified.
func transferBytes(call uintptr, descriptor int, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
