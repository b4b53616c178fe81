package receiver

import (
	"time"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// ConvertToSessionTime returns the session time of instant, which is negative before the session.
func (r *Receiver) ConvertToSessionTime(instant media.Instant) time.Duration {
	return instant.Sub(r.start)
}

// SendUrgentMessage passes a packet with message to send for each working path that the sender uses for live data, so that the first
// copy arrives as early as any path allows. Without such a path it uses all. The payloads are built in buffer[:0].
func (r *Receiver) SendUrgentMessage(now media.Instant, message, buffer []byte, send func(wire.Packet)) {
	var known, working codec.PathMask
	for path, log := range r.paths {
		if log == nil {
			continue
		}
		if known |= 1 << path; r.ackPaths.Contains(wire.PathID(path)) && now.Sub(log.lastPacketAt) < ackPathTimeout {
			working |= 1 << path
		}
	}
	payload := append(append(buffer[:0], codec.MessageFlag), message...)
	for path := range wire.PathID(wire.MaxPaths) {
		if working.Contains(path) || working == 0 && known.Contains(path) {
			send(r.numberPacket(path, payload))
		}
	}
}
