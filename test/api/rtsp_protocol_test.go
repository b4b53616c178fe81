package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/pion/rtcp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// dialTCP returns a connection whose deadline precedes the node's own timeouts.
func dialTCP(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(9*time.Second)))
	return connection
}

// checkRTSPSession checks what readers other than ffmpeg depend on.
func checkRTSPSession(t *testing.T, address, token string) {
	socket := dialTCP(t, address)
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	reader, sessionHeader := conn.NewConn(bufio.NewReader(socket), socket), ""
	sendRequest := func(method, url, header string) base.Header {
		fmt.Fprintf(socket, "%s %s RTSP/1.0\r\nCSeq: 1\r\n%s%s\r\n", method, url, sessionHeader, header)
		response, err := reader.ReadResponse()
		require.NoError(t, err, method)
		assert.Equal(t, base.StatusOK, response.StatusCode, method)
		return response.Header
	}
	baseURL := sendRequest("DESCRIBE", "rtsp://"+address+"/cameras/1?token="+token, "")["Content-Base"][0]
	assert.NotContains(t, baseURL, "?", "readers disagree on how to append a track to a URL with a query")
	for track := range 2 {
		transport := fmt.Sprintf("Transport: RTP/AVP/TCP;unicast;interleaved=%d-%d\r\n", 2*track, 2*track+1)
		session, _, _ := strings.Cut(sendRequest("SETUP", fmt.Sprint(baseURL, "trackID=", track), transport)["Session"][0], ";")
		sessionHeader = "Session: " + session + "\r\n"
	}
	sendRequest("SET_PARAMETER", baseURL, "")
	require.Equal(t, 2, strings.Count(sendRequest("PLAY", baseURL, "")["RTP-Info"][0], "rtptime="))
	names := map[int]string{}
	for len(names) < 2 {
		frame, err := reader.ReadInterleavedFrame()
		require.NoError(t, err)
		if frame.Channel%2 == 1 {
			var report rtcp.CompoundPacket
			require.NoError(t, report.Unmarshal(frame.Payload))
			names[frame.Channel], _ = report.CNAME() // Unmarshal requires one.
		}
	}
	assert.Equal(t, names[1], names[3])
}

func checkEndlessHeaderIsRefused(t *testing.T, address string) {
	_, err := io.Copy(dialTCP(t, address), io.MultiReader(strings.NewReader("GET /"), bytes.NewReader(bytes.Repeat([]byte{'a'}, 32<<20))))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

// setUpTrack sends a SETUP request on a new connection.
func setUpTrack(t *testing.T, address, token string, track int, header string) (net.Conn, *base.Response) {
	socket := dialTCP(t, address)
	fmt.Fprintf(socket, "SETUP rtsp://%s/cameras/1?token=%s/trackID=%d RTSP/1.0\r\nCSeq: 1\r\nTransport: RTP/AVP/TCP;unicast\r\n%s\r\n",
		address, token, track, header)
	response, err := conn.NewConn(bufio.NewReader(socket), socket).ReadResponse()
	require.NoError(t, err)
	return socket, response
}
