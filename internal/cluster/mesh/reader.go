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
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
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
	session := p.acceptInbound(opening.NeedsLink)
	if session == nil {
		return fmt.Errorf("preface %+v belongs to a closed link", opening)
	}
	socket := eventloop.FindConn(conn)
	ctx, cancel := context.WithCancel(session.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })

	// The lane's previous reader ends first, which keeps messages in order across connections.
	p.replaceInbound(opening.Lane, cancel)
	p.readerMutexes[opening.Lane].Lock()
	defer p.readerMutexes[opening.Lane].Unlock()
	defer wait.Notify(m.changed)
	defer p.countDisconnect()

	cipher, err := runHandshake(conn, false)
	if err != nil {
		return fmt.Errorf("answer preface: %w", err)
	}
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	if err := socket.Attach(m.config.Loop, eventloop.BufferSize); err != nil {
		return err
	}
	decryptor := &recordReader{cipher: cipher, readInPlace: socket.ReadInPlace}
	return socket.RunReader(lanes[opening.Lane].readPhase, func() error {
		return readMessages(decryptor, func(kind Kind, message []byte) { m.dispatchMessage(p, opening.From, kind, message) })
	})
}

func (m *Mesh) dispatchMessage(p *peer, from Member, kind Kind, message []byte) {
	switch handler := m.handlers[kind].Load(); {
	case kind == kindHeartbeat:
		m.handleHeartbeat(p, from.Process, message)
	case kind == kindNodeReport:
		m.handleNodeReport(p, message)
	case kind == kindLoadProbe:
		p.queues[laneBulk].push(kindLoadProbeEcho, message)
	case handler != nil:
		if kind == KindFanout {
			resetTicks(&p.fanoutTicks)
		}
		(*handler)(from, message)
	}
}

// readMessages calls dispatch for each message of a known kind until reader fails.
func readMessages(reader io.Reader, dispatch func(Kind, []byte)) error {
	header := make([]byte, messageHeaderSize)
	var reused []byte
	for {
		if _, err := io.ReadFull(reader, header); err != nil {
			return err
		}
		kind, size := Kind(header[0]), int(binary.BigEndian.Uint32(header)&(1<<24-1))
		if size > MaxMessageSize {
			return fmt.Errorf("message size %d exceeds the limit of %d", size, MaxMessageSize)
		}
		var message []byte
		if kind.carriesDatagrams() {
			reused = slices.Grow(reused[:0], size)
			message = reused[:size]
		} else {
			message = media.AllocateBytes(size)
			prefetch.Pages(message)
		}
		if _, err := io.ReadFull(reader, message); err != nil {
			return err
		}
		if kind < kindCount {
			dispatch(kind, message)
		}
	}
}
