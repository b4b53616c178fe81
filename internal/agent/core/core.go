package core

import (
	"errors"

	"example.com/fieldcam/internal/media"
)

// MaxDatagramSize is the buffer size that NextDatagram needs.
const MaxDatagramSize = 1232

// Core is one agent run.
type Core struct{}

// New opens the spool and starts a run.
func New(now media.Instant, config Config) (*Core, error) { return nil, errors.ErrUnsupported }

// Capture spools a sample and queues it for sending. It fails only for an invalid sample.
func (c *Core) Capture(now media.Instant, sample Sample) (FrameID, error) {
	return FrameID{}, errors.ErrUnsupported
}

// HandleDatagram processes a datagram that arrived on path, on its current or its previous socket.
// It may overwrite datagram and does not retain it.
func (c *Core) HandleDatagram(now media.Instant, path int, datagram []byte) {}

// NextDatagram runs due timers and returns a datagram to send now, whose payload aliases buffer.
func (c *Core) NextDatagram(now media.Instant, buffer []byte) (Datagram, bool) {
	return Datagram{}, false
}

// NextRebind returns a path that must send from a new source port from now on, because its edge
// node may be dead. The driver keeps receiving on the path's previous port until the next rebind.
func (c *Core) NextRebind(now media.Instant) (path int, ok bool) { return 0, false }

// Deadline returns the next instant at which NextDatagram or NextRebind has work.
func (c *Core) Deadline() media.Instant { return media.Never }

// BitrateTarget returns the rate in bit/s that the encoder should produce.
func (c *Core) BitrateTarget() int { return 0 }

// TakeKeyframeRequest reports, once per request, that the encoder should produce a keyframe.
func (c *Core) TakeKeyframeRequest() bool { return false }

// PendingFrames returns the number of frames, of all runs, that have no durable acknowledgement.
func (c *Core) PendingFrames() int { return 0 }

// Close writes and syncs what the spool holds in memory and releases its files. To simulate a
// crash, abandon the Core instead.
func (c *Core) Close() error { return nil }
