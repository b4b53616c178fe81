package speech

import (
	"example.com/fieldcam/internal/media"
)

// queueLength is about 300 ms, which a busy device may take to schedule an output's goroutine.
const queueLength = 16

// Queue passes packets from the goroutine of a Player to that of one output.
type Queue chan Packet

// NewQueue returns an empty queue.
func NewQueue() Queue { return make(Queue, queueLength) }

// Push reports false, and discards packet, if the output has fallen behind.
func (q Queue) Push(packet Packet) bool {
	select {
	case q <- packet:
		return true
	default:
		return false
	}
}

// Deadline returns the instant from which an output must discard p.
func (p *Packet) Deadline() media.Instant { return p.CapturedAt.Add(media.MaxSpeechAge) }
