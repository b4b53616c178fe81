package eventloop_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/eventloop/eventlooptest"
)

func connectPair(t *testing.T) (attached *eventloop.Conn, remote net.Conn) {
	loop := eventlooptest.StartLoop(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	remote, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := eventloop.Listener{Listener: listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = remote.Close(), accepted.Close() })
	attached = eventloop.FindConn(accepted)
	require.NoError(t, attached.Attach(loop, eventloop.BufferSize))
	return attached, remote
}

// writeUntilBlocked returns the bytes that conn accepted.
func writeUntilBlocked(t *testing.T, conn *eventloop.Conn) []byte {
	var sent bytes.Buffer
	source := rand.NewChaCha8([32]byte{})
	for isBlocked := false; !isBlocked; {
		var err error
		isBlocked, err = conn.WriteBatch(func() error {
			_, err := io.CopyN(io.MultiWriter(conn, &sent), source, 100_000)
			return err
		})
		require.NoError(t, err)
	}
	return sent.Bytes()
}

func TestBacklogIsSentInOrderOnceTheRemoteEndReads(t *testing.T) {
	conn, remote := connectPair(t)
	expected := append(writeUntilBlocked(t, conn), "last"...)
	_, err := io.WriteString(conn, "last")
	require.NoError(t, err)
	received := make(chan []byte)
	go func() {
		data, err := io.ReadAll(remote)
		assert.NoError(t, err)
		received <- data
	}()
	require.Eventually(t, func() bool {
		isBlocked, err := conn.WriteBatch(func() error { return nil })
		return assert.NoError(t, err) && !isBlocked
	}, time.Minute, time.Millisecond)
	require.NoError(t, conn.Close())
	require.True(t, bytes.Equal(expected, <-received))
	_, err = io.WriteString(conn, "after Close")
	require.Error(t, err)
}

func TestBacklogIsLimited(t *testing.T) {
	conn, _ := connectPair(t)
	writeUntilBlocked(t, conn)
	_, err := conn.Write(make([]byte, eventloop.BufferSize))
	require.ErrorContains(t, err, "exceeds the limit of 262144")
}

func TestReaderGetsAllInputBeforeTheEnd(t *testing.T) {
	expected := make([]byte, 3*eventloop.BufferSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for _, phase := range []eventloop.Phase{eventloop.PhaseUrgentRead, eventloop.PhaseViewerRead, eventloop.PhaseBatchRead} {
		conn, remote := connectPair(t)
		go func() {
			defer remote.Close()
			_, _ = remote.Write(expected)
		}()
		var received bytes.Buffer
		require.NoError(t, conn.RunReader(phase, func() error {
			_, err := received.ReadFrom(conn)
			return err
		}))
		require.True(t, bytes.Equal(expected, received.Bytes()), "phase %d", phase)
	}
}

func TestCloseEndsAWaitingReader(t *testing.T) {
	conn, _ := connectPair(t)
	require.ErrorIs(t, conn.RunReader(eventloop.PhaseUrgentRead, func() error {
		go conn.Close()
		_, err := conn.Read(make([]byte, 1))
		return err
	}), net.ErrClosed)
}
