package source

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// drainPollInterval is the period at which gosrt delivers packets.
	drainPollInterval = 10 * time.Millisecond
	// drainMargin is added to the latency, for the case that gosrt has dropped a packet that it counts as received.
	drainMargin = time.Second
)

// srtConnection reads the packets of one SRT connection, including those that are buffered when the encoder ends it.
type srtConnection struct {
	srt.Conn
	socketID uint32
	// latency is how long gosrt holds each packet: the larger of both sides' settings.
	latency time.Duration
	// ctx ends when the agent closes the connection.
	ctx    context.Context
	cancel context.CancelFunc
	// readCount is the number of packets that gosrt has returned.
	readCount atomic.Uint64
	// isClosing is set by the first log message after gosrt has set its reason for closing.
	isClosing atomic.Bool

	// The remaining fields belong to the goroutine that reads.
	now      func() media.Instant
	expected *circular.Number
	// drained has the datagrams that were read while gosrt closed the connection.
	drained []datagram
}

func (c *srtConnection) getStatistics() (statistics srt.Statistics) {
	c.Stats(&statistics)
	return statistics
}

func (c *srtConnection) countReceivedPackets() uint64 {
	return c.getStatistics().Accumulated.PktRecvUnique
}

func (c *srtConnection) closeConnection() {
	c.cancel()
	c.Close()
}

// readDatagram returns the next packet. SRT skips those that it cannot recover in time.
func (c *srtConnection) readDatagram() (datagram, error) {
	packet, err := c.ReadPacket()
	if err != nil {
		// gosrt returns io.EOF for every closed connection, but only the peer's shutdown shows that no video is missed.
		if reason := c.CloseReason(); errors.Is(err, io.EOF) && reason != nil && !errors.Is(reason, srt.ErrPeerShutdown) {
			err = reason
		}
		return datagram{}, err
	}
	c.readCount.Add(1)
	number := packet.Header().PacketSequenceNumber
	followsLoss := c.expected != nil && !number.Equals(*c.expected)
	c.expected = new(number.Inc())
	return datagram{data: packet.Data(), followsLoss: followsLoss, arrived: new(c.now().Add(-c.latency))}, nil
}

func (c *srtConnection) receiveDatagram() (datagram, error) {
	if len(c.drained) == 0 {
		if received, err := c.readDatagram(); len(c.drained) == 0 {
			return received, err
		}
	}
	received := c.drained[0]
	c.drained = removeFirst(c.drained)
	return received, nil
}

// drainBuffer returns once every received packet has been read.
func (c *srtConnection) drainBuffer() {
	reason := c.CloseReason()
	if reason != nil && c.isClosing.Swap(true) {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.latency+drainMargin)
	defer cancel()
	// After an error of its socket, a caller closes the connection within ReadPacket, so no other goroutine reads.
	isReader := errors.Is(reason, srt.ErrClosed)
	for ctx.Err() == nil && c.readCount.Load() < c.countReceivedPackets() {
		if !isReader {
			_ = wait.Sleep(ctx, drainPollInterval) // The loop tests ctx.
			continue
		}
		_ = c.SetReadDeadline(time.Now().Add(drainPollInterval)) // It never fails.
		if received, err := c.readDatagram(); err == nil {
			c.drained = append(c.drained, received)
		}
	}
}

// srtCloseHook is the srt.Logger of a source. gosrt discards its receive buffer when a connection ends, and its log
// messages are its only calls before that, so the hook blocks them until the buffer has been read.
type srtCloseHook struct {
	srt.Logger
	current atomic.Pointer[srtConnection]
}

func newSRTCloseHook() *srtCloseHook { return &srtCloseHook{Logger: srt.NewLogger(nil)} }

func (h *srtCloseHook) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic != "control:recv:shutdown:dump" && topic != "connection:close" {
		return
	}
	if c := h.current.Load(); c != nil && c.socketID == socketID {
		c.drainBuffer()
	}
}

// watchConnection makes connection the current one.
func (h *srtCloseHook) watchConnection(ctx context.Context, connection srt.Conn, now func() media.Instant) *srtConnection {
	c := &srtConnection{Conn: connection, socketID: connection.SocketId(), now: now}
	c.latency = time.Duration(c.getStatistics().Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
	c.ctx, c.cancel = context.WithCancel(ctx)
	h.current.Store(c)
	return c
}

// readStream reads MPEG-TS, and closes the connection.
func (c *srtConnection) readStream(ctx context.Context, s *stream) error {
	s.latency = c.latency
	return s.readWithWatchdog(ctx, c.closeConnection, func() error { return readDatagrams(s, c.receiveDatagram) })
}
