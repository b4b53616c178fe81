package codec

import (
	"time"

	"example.com/fieldcam/internal/wire"
)

// Sizes, in bytes, and times on which the sender and the receiver agree.
const (
	// LinkOverhead is what a link carries per packet beside the plaintext, with IPv4 and UDP headers.
	LinkOverhead = wire.PacketOverhead + 28
	// MinPacketSize is the plaintext that fits the smallest supported MTU.
	MinPacketSize = 500 - LinkOverhead
	// ProbeSize is the link bytes of a probe.
	ProbeSize = UplinkHeaderSize + LinkOverhead
	// ProbeInterval is the period of the probes that track a usable path's base delay and liveness.
	ProbeInterval = 300 * time.Millisecond
	// MaxPacketsInFlight limits the packets of a path after the highest acknowledged one.
	MaxPacketsInFlight = 4096
	// FrameOverhead is the memory charged for a frame beside its bytes.
	FrameOverhead = 192
)

// LiveDeadline is the age at which a frame is too late for a live viewer.
const LiveDeadline = 1500 * time.Millisecond
