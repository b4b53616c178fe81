package source

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"golang.org/x/sys/unix"
)

// rtspControl adapts the control connection of gortsplib's client to cameras that it would fail on. Only the client's
// goroutine calls its methods.
type rtspControl struct {
	tlsConfig     *tls.Config
	authenticator digestAuthenticator
	checkAddress  func(netip.Addr) error
	// deliveryTimeout, unless it is zero, closes a connection whose data is not acknowledged for that long.
	deliveryTimeout time.Duration
	connection      *rtspConnection
	dialCount       int
	// method is that of the latest request.
	method base.Method
	// keepalive is the latest keepalive, until it has been repeated.
	keepalive *base.Request
	// repetitionCount is the number of requests that gortsplib has not numbered.
	repetitionCount int
}

func (c *rtspControl) dialCamera(ctx context.Context, network, address string, usesTLS bool) (net.Conn, error) {
	if c.dialCount++; c.dialCount > 1+maxRedirects {
		return nil, trustedError{fmt.Errorf("the camera redirected more than %d times", maxRedirects)}
	}
	connection, err := (&net.Dialer{Control: c.checkSocket}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if usesTLS {
		config := c.tlsConfig.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // The dialer has parsed it.
		connection = tls.Client(connection, config)
	}
	c.connection = &rtspConnection{Conn: connection, reader: bufio.NewReader(connection)}
	return c.connection, nil
}

// checkSocket sees the IP address after its lookup, so a name cannot lead past checkAddress.
func (c *rtspControl) checkSocket(_, address string, socket syscall.RawConn) error {
	if c.deliveryTimeout > 0 {
		_ = socket.Control(func(descriptor uintptr) { // Neither call fails on a new TCP socket.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(c.deliveryTimeout.Milliseconds()))
		})
	}
	if c.checkAddress == nil {
		return nil
	}
	target, err := netip.ParseAddrPort(address)
	if err == nil {
		err = c.checkAddress(target.Addr().Unmap())
	}
	if err != nil {
		return trustedError{err}
	}
	return nil
}

// prepareRequest is called before each request is sent.
func (c *rtspControl) prepareRequest(request *base.Request) {
	c.method, c.keepalive = request.Method, nil
	if c.connection.isPlaying.Load() && (request.Method == base.Options || request.Method == base.GetParameter) {
		c.keepalive = request
	}
	// gortsplib waits for no response after PLAY, so the requests that follow a repetition can be renumbered.
	sequence, _ := strconv.Atoi(request.Header["CSeq"][0]) // gortsplib wrote it.
	request.Header["CSeq"] = base.HeaderValue{strconv.Itoa(sequence + c.repetitionCount)}
	c.authenticator.authorizeRequest(request)
	if request.Method == base.Play {
		c.connection.isPlaying.Store(true)
	}
}

// adaptResponse is called before gortsplib evaluates a response.
func (c *rtspControl) adaptResponse(response *base.Response) {
	c.authenticator.readChallenge(response)
	switch code := response.StatusCode; {
	case code == base.StatusUnauthorized && c.keepalive != nil:
		c.repeatKeepalive()
	case c.method == base.Options && (code == base.StatusMethodNotAllowed || code == base.StatusNotImplemented):
		// gortsplib requires OPTIONS, whose response only selects the method of its keepalives.
		response.StatusCode, response.Header["Public"] = base.StatusOK, base.HeaderValue{string(base.GetParameter)}
	}
}

// repeatKeepalive answers a new challenge. gortsplib sends its next keepalive only after the session has expired.
func (c *rtspControl) repeatKeepalive() {
	request := c.keepalive
	sequence, _ := strconv.Atoi(request.Header["CSeq"][0]) // prepareRequest wrote it.
	request.Header["CSeq"] = base.HeaderValue{strconv.Itoa(sequence + 1)}
	c.keepalive, c.repetitionCount = nil, c.repetitionCount+1
	c.authenticator.authorizeRequest(request)
	_ = conn.NewConn(nil, c.connection).WriteRequest(request) // The reader reports a broken connection.
}

// rtspConnection discards the interleaved frames that arrive before PLAY, for which gortsplib would end the session.
type rtspConnection struct {
	net.Conn
	reader *bufio.Reader
	// unread is the rest of a message that was parsed to find its end.
	unread    bytes.Buffer
	isPlaying atomic.Bool
}

func (c *rtspConnection) Read(buffer []byte) (int, error) {
	for c.unread.Len() == 0 {
		if _, err := c.reader.Peek(1); err != nil {
			return 0, err
		}
		if c.isPlaying.Load() {
			return c.reader.Read(buffer)
		}
		messages := conn.NewConn(c.reader, &c.unread)
		message, err := messages.Read()
		if err != nil {
			return 0, err
		}
		switch message := message.(type) {
		case *base.Request:
			_ = messages.WriteRequest(message) // A bytes.Buffer does not fail.
		case *base.Response:
			_ = messages.WriteResponse(message)
		}
	}
	return c.unread.Read(buffer)
}
