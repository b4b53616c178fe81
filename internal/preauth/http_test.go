package preauth

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestChargeCoversAParsedHeaderOfManyFields(t *testing.T) {
	text := "GET / HTTP/1.1\nHost: node\n"
	for index := range int64(6000) {
		text += strconv.FormatInt(index, 36) + ":\n"
	}
	text += "\n"
	initialBytes := measureLiveHeap()
	request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
	parsedBytes := measureLiveHeap() - initialBytes
	runtime.KeepAlive(request)
	require.NoError(t, err)

	chargedBytes := make(chan int, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		c := FindRequestConn(r)
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		chargedBytes <- c.chargedBytes
	}))
	server.Listener, server.Config.MaxHeaderBytes = NewListener(server.Listener, MinBudgetBytes), 32<<10
	ConfigureServer(server.Config)
	ChargeParsedHeaders(server.Config)
	server.Start()
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprint(connection, text)
	require.GreaterOrEqual(t, <-chargedBytes, parsedBytes)
}
