//go:build knownissues

package gpsd

import (
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownIssueFirstFixOfAStallAtTheStartIsDropped(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	fixes := make(chan Fix, 5)
	go Watch(t.Context(), listener.Addr().String(), slog.New(slog.DiscardHandler), func(fix Fix) { fixes <- fix })
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, reportFormat+reportFormat, 0.0, 15.0)
	for second := 16.0; second < 19; second++ {
		time.Sleep(time.Second)
		fmt.Fprintf(connection, reportFormat, second)
	}
	require.GreaterOrEqual(t, (<-fixes).Time.Second(), 15)
}
