package tcpcongestion_test

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/tcpcongestion"
)

func callWithDescriptor(t *testing.T, socket any, operation func(descriptor int) error) error {
	raw, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	return eventloop.CallWithDescriptor(raw, operation)
}

func TestAcceptedConnectionHasBBRExactlyIfTheSelectionSucceeded(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, callWithDescriptor(t, listener, func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}))
	expected := "bbr"
	if err := callWithDescriptor(t, listener, tcpcongestion.SelectBBR); err != nil {
		require.ErrorContains(t, err, "TCP_CONGESTION")
		expected = "reno"
	}
	viewer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer viewer.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, callWithDescriptor(t, accepted, func(descriptor int) error {
		algorithm, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.Equal(t, expected, algorithm)
		return err
	}))
}

func TestRestartKeepsTheAlgorithm(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, callWithDescriptor(t, conn, func(descriptor int) error {
		require.NoError(t, unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
		for expected := "reno"; ; expected = "bbr" {
			require.NoError(t, tcpcongestion.RestartBBR(descriptor))
			algorithm, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.Equal(t, expected, algorithm)
			if expected == "bbr" || tcpcongestion.SelectBBR(descriptor) != nil {
				return err
			}
		}
	}))
}
