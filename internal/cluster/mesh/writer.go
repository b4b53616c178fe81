package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/bufconn"
	"example.com/fieldcam/internal/chunkqueue"
	"example.com/fieldcam/internal/wait"
)

const redialInterval = 100 * time.Millisecond

var writeBuffers = bufconn.NewPool(socketBufferSize)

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
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()

	address := m.getAddresses()[p.node]
	dialer := newDialer(m.config.Listener)
	dialer.Control = setLaneTimeout
	tcpConn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { tcpConn.Close() })
	socket := &bufconn.Conn{Conn: tcpConn}
	conn, err := m.openLane(socket, address, preface{m.config.Self, p.node, l})
	if err != nil {
		return err
	}
	group.Go(func() {
		// The acceptor sends nothing more, so Read returns when the connection ends.
		_, _ = conn.Read(make([]byte, 1))
		cancel()
	})

	p.setOutbound(l, cancel)
	wait.Notify(m.changed)
	defer wait.Notify(m.changed)
	defer p.setOutbound(l, nil)

	var buffer chunkqueue.Queue
	defer p.queues[l].release(&buffer)
	writeBuffer := func() error {
		for _, chunk := range buffer.Chunks() {
			if _, err := conn.Write(chunk); err != nil {
				return err
			}
		}
		return nil
	}
	for {
		select {
		case <-ctx.Done():
			return net.ErrClosed
		case <-p.queues[l].ready:
		}
		p.queues[l].swap(&buffer)
		// The failure detector closes the connection of a peer that stops reading.
		if err := socket.WriteBatch(writeBuffers, writeBuffer); err != nil {
			return err
		}
		m.metrics.sentBytes[l].Add(float64(buffer.Len()))
		p.recentSentBytes.Add(int64(buffer.Len()))
		p.queues[l].release(&buffer)
	}
}

// openLane runs the TLS handshake and exchanges the preface.
func (m *Mesh) openLane(socket net.Conn, address string, opening preface) (*tls.Conn, error) {
	config := m.config.ClientTLS.Clone()
	config.NextProtos = supportedProtocols
	config.DynamicRecordSizingDisabled = true
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	conn := tls.Client(socket, config)
	if err := conn.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return nil, err
	}
	if err := binary.Write(conn, binary.BigEndian, opening); err != nil {
		return nil, fmt.Errorf("write preface to %s: %w", address, explainHandshakeError(err))
	}
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("read answer to preface from %s: %w", address, err)
	}
	return conn, conn.SetDeadline(time.Time{})
}
