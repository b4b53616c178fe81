package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
)

// udpBufferSize lets the kernel hold a keyframe that arrives in one burst.
const udpBufferSize = 4 << 20

// newUDPReader returns the reader of MPEG-TS datagrams on a local or multicast address.
func newUDPReader(location *url.URL) (readFunc, error) {
	address, err := net.ResolveUDPAddr("udp", location.Host)
	if err != nil {
		return nil, err
	}
	if address.Port == 0 {
		return nil, errors.New("the URL has no port")
	}
	return func(ctx context.Context, s *stream) error {
		var connection *net.UDPConn
		var err error
		if address.IP.IsMulticast() {
			connection, err = net.ListenMulticastUDP("udp", nil, address)
		} else {
			connection, err = net.ListenUDP("udp", address)
		}
		if err != nil {
			return err
		}
		if err := connection.SetReadBuffer(udpBufferSize); err != nil {
			return errors.Join(err, connection.Close())
		}
		return readConnection(ctx, connection, s)
	}, nil
}

// readConnection reads MPEG-TS from connection, and closes it.
func readConnection(ctx context.Context, connection io.ReadCloser, s *stream) error {
	defer connection.Close()
	ctx, stop := s.watchFrames(ctx)
	defer stop()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if err := readMPEGTS(ctx, connection, s); ctx.Err() == nil {
		return err
	}
	return fmt.Errorf("read: %w", context.Cause(ctx))
}
