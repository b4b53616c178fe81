package rtsp

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
)

var errUpgrade = errors.New("RTSP over WebSocket is not supported")

// upgradeFilter refuses WebSocket upgrades before gortsplib reads them. That library cannot disable its WebSocket
// tunnel, which panics after a failed upgrade and has no limit on the size of a message.
type upgradeFilter struct{ net.Listener }

func (l upgradeFilter) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &filteredConn{Conn: conn}, nil
}

type filteredConn struct {
	net.Conn
	// input is nil until the first request has passed the filter.
	input io.Reader
}

func (c *filteredConn) Read(buffer []byte) (int, error) {
	if c.input == nil {
		var consumed bytes.Buffer // The listener of package preauth bounds it.
		if err := c.checkFirstRequest(bufio.NewReader(io.TeeReader(c.Conn, &consumed))); err != nil {
			c.Close()
			return 0, err
		}
		c.input = io.MultiReader(&consumed, c.Conn)
	}
	return c.input.Read(buffer)
}

func (c *filteredConn) checkFirstRequest(input *bufio.Reader) error {
	const prefix = http.MethodGet + " "
	if start, err := input.Peek(len(prefix)); err != nil || string(start) != prefix {
		return err
	}
	request, err := http.ReadRequest(input)
	if err != nil || request.Header.Get("Upgrade") == "" {
		return err
	}
	_, _ = io.WriteString(c.Conn, "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n"+errUpgrade.Error())
	return errUpgrade
}
