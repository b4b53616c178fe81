package bufconn

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingConn struct {
	net.Conn
	writes []string
	err    error
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.writes = append(c.writes, string(data))
	return len(data), c.err
}

func TestBatchIsOneWriteAndLeavesNoStateInThePool(t *testing.T) {
	pool := NewPool(16)
	for _, writeErr := range []error{net.ErrClosed, nil} {
		recorder := &recordingConn{err: writeErr}
		conn := &Conn{Conn: recorder}
		require.Equal(t, writeErr, conn.WriteBatch(pool, func() error {
			_, _ = io.WriteString(conn, "a")
			_, err := io.WriteString(conn, "b")
			return err
		}))
		_, _ = io.WriteString(conn, "c")
		require.Equal(t, []string{"ab", "c"}, recorder.writes)
	}
}
