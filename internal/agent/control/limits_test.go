package control

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOversizedOrStalledRequestEndsItsConnection(t *testing.T) {
	t.Chdir(t.TempDir())
	startServer(t)
	for expected, headers := range map[string]string{"431": "X: " + strings.Repeat("x", 64<<10), "400": "Content-Length: 10"} {
		connection, err := net.Dial("unix", testSocket)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, connection.SetDeadline(time.Now().Add(4*requestTimeout)))
		_, _ = io.WriteString(connection, "POST "+EventsPath+" HTTP/1.1\r\nHost: agent\r\n"+headers+"\r\n\r\n") // The server may close first.
		reply, _ := io.ReadAll(connection)
		require.Contains(t, string(reply), "HTTP/1.1 "+expected)
	}
}
