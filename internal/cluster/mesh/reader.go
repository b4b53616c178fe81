package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/wait"
)

// readConnection accepts one inbound lane and dispatches its messages until it fails.
func (m *Mesh) readConnection(conn *tls.Conn) error {
	if err := conn.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return err
	}
	var opening preface
	if err := binary.Read(conn, binary.BigEndian, &opening); err != nil {
		return fmt.Errorf("read preface: %w", err)
	}
	p := m.getPeer(opening.From.Node)
	if p == nil || opening.To != m.config.Self.Node || opening.Lane >= laneCount {
		return fmt.Errorf("preface %+v names an unknown node or lane", opening)
	}
	socket := eventloop.FindConn(conn)
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })

	// The lane's previous reader ends first, which keeps messages in order across connections.
	p.replaceInbound(opening.Lane, cancel)
	p.readerMutexes[opening.Lane].Lock()
	defer p.readerMutexes[opening.Lane].Unlock()
	defer wait.Notify(m.changed)
	defer p.countDisconnect()

	if _, err := conn.Write([]byte{0}); err != nil {
		return err
	}
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	readLoop := func() error {
		return readMessages(conn, func(kind Kind, message []byte) { m.dispatchMessage(p, opening.From, kind, message) })
	}
	if opening.Lane == laneControl {
		return readLoop()
	}
	if err := socket.Attach(m.config.Loop, eventloop.BufferSize); err != nil {
		return err
	}
	return socket.RunReader(lanes[opening.Lane].readPhase, readLoop)
}

func (m *Mesh) dispatchMessage(p *peer, from Member, kind Kind, message []byte) {
	switch handler := m.handlers[kind].Load(); {
	case kind == kindHeartbeat:
		m.handleHeartbeat(p, from.Process, message)
	case kind == kindLoadProbe:
		p.queues[laneBulk].push(kindLoadProbeEcho, message)
	case handler != nil:
		(*handler)(from, message)
	}
}

// readMessages calls dispatch for each message of a known kind until reader fails.
func readMessages(reader io.Reader, dispatch func(Kind, []byte)) error {
	header := make([]byte, messageHeaderSize)
	var message []byte
	for {
		if _, err := io.ReadFull(reader, header); err != nil {
			return err
		}
		kind, size := Kind(header[0]), int(binary.BigEndian.Uint32(header)&(1<<24-1))
		if size > MaxMessageSize {
			return fmt.Errorf("message size %d exceeds the limit of %d", size, MaxMessageSize)
		}
		message = slices.Grow(message[:0], size)[:size]
		if _, err := io.ReadFull(reader, message); err != nil {
			return err
		}
		if kind < kindCount {
			dispatch(kind, message)
		}
	}
}
