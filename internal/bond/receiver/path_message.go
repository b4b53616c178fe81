package receiver

import (
	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/wire"
)

// SendMessageOnPath passes a packet with message to send, unless path has carried no packet. The payload is built in buffer[:0].
func (r *Receiver) SendMessageOnPath(path wire.PathID, message, buffer []byte, send func(wire.Packet)) {
	if r.paths[path] != nil {
		send(r.numberPacket(path, append(append(buffer[:0], codec.MessageFlag), message...)))
	}
}
