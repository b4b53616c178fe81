package preauth

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func sendRequest(connection net.Conn, path string) error {
	fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: node\r\n\r\n", path)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestOnlyUnauthenticatedConnectionsAreLimited(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/sign-in" {
			FindRequestConn(r).LiftLimits()
		}
	}))
	server.Listener, server.Config.MaxHeaderBytes = NewListener(server.Listener, MinBudgetBytes), 8*maxInputBytes
	ConfigureServer(server.Config)
	server.Start()
	defer server.Close()
	dialServer := func() net.Conn {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	longPath := "/" + strings.Repeat("a", 2*maxInputBytes)
	authenticated, public := dialServer(), dialServer()
	require.NoError(t, sendRequest(authenticated, "/sign-in"))
	for range 200 {
		require.NoError(t, sendRequest(public, longPath[:maxInputBytes/16]), "completed requests add up")
	}
	require.Error(t, sendRequest(dialServer(), longPath))

	for range MinBudgetBytes / connectionBytes {
		dialServer()
	}
	require.NoError(t, sendRequest(dialServer(), "/"))
	require.Error(t, sendRequest(public, "/"), "the oldest connection is still open")
	require.NoError(t, sendRequest(authenticated, longPath))
}
