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

// The interval between attempts to connect a lane doubles from minRedialInterval. The control lane has the lower maximum,
// because its connection makes the peer redial all lanes, and the peer's make this node do so.
const (
	minRedialInterval        = 100 * time.Millisecond
	maxControlRedialInterval = 400 * time.Millisecond
	maxRedialInterval        = 2 * time.Second
)

// runWriter keeps one lane to p connected until ctx ends.
func (m *Mesh) runWriter(ctx context.Context, p *peer, l lane) {
	incompatibility := rate.Sometimes{Interval: time.Minute}
	maxInterval, wasContacted := maxRedialInterval, false
	if l == laneControl {
		maxInterval = maxControlRedialInterval
	}
	for interval := minRedialInterval; ; interval = min(2*interval, maxInterval) {
		startedAt := time.Now()
		err := m.writeConnection(ctx, p, l)
		if l == laneControl && errors.Is(err, errNoCommonProtocol) {
			incompatibility.Do(func() { m.config.Logger.Error("peer runs an incompatible release", "peer", p.node, "error", err) })
		}
		m.config.Logger.Debug("peer connection ended", "peer", p.node, "lane", l.String(), "error", err)
		// A slow failure has already waited.
		if time.Since(startedAt) >= maxInterval {
			interval = minRedialInterval
		}
		// A contact ends the wait at once, but not twice in a row, so that two broken lanes cannot wake each other in a loop.
		var delay time.Duration
		if wasContacted {
			delay = minRedialInterval
		}
		if wait.Sleep(ctx, delay) != nil || ctx.Err() != nil {
			return
		}
		wasContacted = false
		select {
		case <-time.After(interval - delay):
		case <-p.contacted[l]:
			wasContacted = true
		case <-ctx.Done():
		}
	}
}

// writeConnection dials p and writes the lane's queue until the connection fails.
func (m *Mesh) writeConnection(ctx context.Context, p *peer, l lane) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var writer *laneWriter
	defer func() {
		p.setOutbound(l, nil)
		wait.Notify(m.changed)
		if writer != nil {
			writer.close()
		}
	}()

	address := m.topology.Load().addresses[p.node]
	dialer := newDialer(m.config.Listener)
	dialer.Control = setLaneTimeout
	tcpConn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	socket := eventloop.NewConn(tcpConn)
	context.AfterFunc(ctx, func() { socket.Close() })
	encryptor, err := m.openLane(socket, address, preface{m.config.Self, p.node, l, m.needsLink(p)}, &p.queues[l].buffer)
	if err != nil {
		return err
	}
	if err := socket.Attach(m.config.Loop, eventloop.BufferSize); err != nil {
		return err
	}
	writer = newLaneWriter(m.config.Loop, p.queues[l], socket, &p.isOutside, func(byteCount int) {
		m.metrics.sentBytes[l].Add(float64(byteCount))
		p.recentSentBytes.Add(int64(byteCount))
		m.sentBytes[l].Add(int64(byteCount))
	})
	p.setOutbound(l, &queueOutput{
		encryptor: encryptor, startWrite: writer.startWrite, closeConnection: cancel,
		measureProgress: writer.measureProgress, countSegments: writer.countSegments,
	})
	wait.Notify(m.changed)
	return socket.RunReader(eventloop.PhaseUrgentRead, func() error {
		// The acceptor sends nothing more, so Read returns when the connection ends.
		_, err := socket.Read(make([]byte, 1))
		return err
	})
}

// openLane runs the handshakes, and returns a writer that appends the lane's ciphertext to output.
func (m *Mesh) openLane(socket net.Conn, address string, opening preface, output *eventloop.ChunkQueue) (encryptor io.Writer, err error) {
	config := m.config.ClientTLS.Clone()
	config.NextProtos = []string{protocolVersion}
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
	writer := &recordWriter{extendOutput: output.Extend}
	if writer.cipher, err = runHandshake(conn, true); err != nil {
		return nil, fmt.Errorf("read answer to preface from %s: %w", address, err)
	}
	return writer, conn.SetDeadline(time.Time{})
}
