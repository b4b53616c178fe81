// Package rawsocket takes sockets out of Go's network poller, for owners that poll them on their own timer.
//
// It imports no other package of this module and starts no goroutine.
package rawsocket

import (
	"errors"
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// Conn is a socket of package net.
type Conn interface {
	syscall.Conn
	io.Closer
}

// Detach closes conn and returns a duplicate of its descriptor, which does not block.
func Detach(conn Conn) (descriptor int, err error) {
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
