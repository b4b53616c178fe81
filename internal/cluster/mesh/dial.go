package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/wait"
)

const redialInterval = 100 * time.Millisecond

// runWriter keeps one lane to p connected until p is removed.
func (m *Mesh) runWriter(p *peer, l lane) {
	incompatibility := rate.Sometimes{Interval: time.Minute}
	for p.ctx.Err() == nil {
		err := m.writeConnection(p, l)
		if l == laneControl && errors.Is(err, errNoCommonProtocol) {
			incompatibility.Do(func() { m.config.Logger.Error("peer runs an incompatible release", "peer", p.node, "error", err) })
		}
		m.config.Logger.Debug("peer connection ended", "peer", p.node, "lane", l.String(), "error", err)
		_ = wait.Sleep(p.ctx, redialInterval)
	}
}

// writeConnection dials p and writes the lane's queue until the connection fails.
func (m *Mesh) writeConnection(p *peer, l lane) error {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()

	address := m.getAddresses()[p.node]
	dialer := newDialer(m.config.Listener)
	dialer.Control = setLaneTimeout
	tcpConn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	socket := eventloop.NewConn(tcpConn)
	context.AfterFunc(ctx, func() { socket.Close() })
	encryptor, err := m.openLane(socket, address, preface{m.config.Self, p.node, l}, &p.queues[l].buffer)
	if err != nil {
		return err
	}
	if err := socket.Attach(m.config.Loop, eventloop.BufferSize); err != nil {
		return err
	}
	writer := newLaneWriter(m.config.Loop, p.queues[l], socket, func(byteCount int) {
		m.metrics.sentBytes[l].Add(float64(byteCount))
		p.recentSentBytes.Add(int64(byteCount))
	})
	defer writer.close()

	p.setOutbound(l, &queueOutput{encryptor: encryptor, startWrite: writer.startWrite, closeConnection: cancel, measureProgress: writer.measureProgress})
	wait.Notify(m.changed)
	defer wait.Notify(m.changed)
	defer p.setOutbound(l, nil)
	return socket.RunReader(eventloop.PhaseUrgentRead, func() error {
		// The acceptor sends nothing more, so Read returns when the connection ends.
		_, err := socket.Read(make([]byte, 1))
		return err
	})
}

// divertedConn sends its writes to output.
type divertedConn struct {
	net.Conn
	output io.Writer
}

func (c *divertedConn) Write(data []byte) (int, error) { return c.output.Write(data) }

// openLane runs the handshakes, and returns a writer that appends the lane's ciphertext to output.
func (m *Mesh) openLane(socket net.Conn, address string, opening preface, output *eventloop.ChunkQueue) (encryptor io.Writer, err error) {
	config := m.config.ClientTLS.Clone()
	config.NextProtos = supportedProtocols
	config.DynamicRecordSizingDisabled = true
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	transport := &divertedConn{socket, socket}
	conn := tls.Client(transport, config)
	if err := conn.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return nil, err
	}
	if err := binary.Write(conn, binary.BigEndian, opening); err != nil {
		return nil, fmt.Errorf("write preface to %s: %w", address, explainHandshakeError(err))
	}
	if conn.ConnectionState().NegotiatedProtocol == protocolTLS {
		_, err = io.ReadFull(conn, make([]byte, 1))
		encryptor, transport.output = conn, output
	} else {
		writer := &recordWriter{extendOutput: output.Extend}
		writer.cipher, err = runHandshake(conn, true)
		encryptor = writer
	}
	if err != nil {
		return nil, fmt.Errorf("read answer to preface from %s: %w", address, err)
	}
	return encryptor, conn.SetDeadline(time.Time{})
}
