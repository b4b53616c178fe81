package source

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"example.com/fieldcam/internal/media"
)

const (
	tsPacketSize = 188
	tsSyncByte   = 0x47
	counterMask  = 0x0f
	// maxUnparsedBytes is the most input that may pass without a packet boundary, or in one picture.
	maxUnparsedBytes = 2 * media.MaxPayloadSize
)

var errPacketLoss = errors.New("MPEG-TS packets were lost")

// tsPacket is one transport packet (ITU-T H.222.0 section 2.4.3.2).
type tsPacket [tsPacketSize]byte

func (p *tsPacket) getPID() uint16           { return uint16(p[1]&0x1f)<<8 | uint16(p[2]) }
func (p *tsPacket) getCounter() uint8        { return p[3] & counterMask }
func (p *tsPacket) startsPayloadUnit() bool  { return p[1]&0x40 != 0 }
func (p *tsPacket) hasAdaptationField() bool { return p[3]&0x20 != 0 }
func (p *tsPacket) hasPayload() bool         { return p[3]&0x10 != 0 }

// packetReader gives the demultiplexer one aligned packet per Read. Once the video track is known it
// leaves out all other packets, so that those cannot disturb the video.
type packetReader struct {
	stream   *stream
	input    *bufio.Reader
	videoPID uint16 // zero until the program map has been read
	// unparsedBytes counts garbage and video since the last complete access unit.
	unparsedBytes int
	aligned       bool
	previous      tsPacket // of the video track
	counterShift  uint8
	err           error
}

// Read reports every failure as io.EOF, so that the demultiplexer flushes its last picture.
func (r *packetReader) Read(buffer []byte) (int, error) {
	packet := (*tsPacket)(buffer)
	for r.err == nil {
		if r.err = r.readAlignedPacket(packet); r.err == nil && (r.videoPID == 0 || packet.getPID() == r.videoPID && r.checkContinuity(packet)) {
			r.unparsedBytes += tsPacketSize
			return tsPacketSize, nil
		}
	}
	return 0, io.EOF
}

func (r *packetReader) readAlignedPacket(packet *tsPacket) error {
	for ; r.unparsedBytes <= maxUnparsedBytes; r.unparsedBytes++ {
		size := tsPacketSize
		if !r.aligned {
			size++ // Any byte can be 0x47, so alignment takes two sync bytes.
		}
		data, err := r.input.Peek(size)
		if err != nil {
			return err
		}
		if r.aligned = data[0] == tsSyncByte && (r.aligned || data[tsPacketSize] == tsSyncByte); r.aligned {
			_, err := io.ReadFull(r.input, packet[:])
			return err
		}
		if _, err := r.input.Discard(1); err != nil {
			return err
		}
	}
	return fmt.Errorf("%d bytes of input hold no complete MPEG-TS picture", r.unparsedBytes)
}

// checkContinuity returns false for a duplicate. At a jump of the continuity counter the
// demultiplexer discards the picture before it. If that picture had ended, as its last packet's
// stuffing shows, the jump is hidden: it comes from joined files or a restarted encoder.
func (r *packetReader) checkContinuity(packet *tsPacket) bool {
	if !packet.hasPayload() || *packet == r.previous {
		return false
	}
	if jump := (packet.getCounter() - r.previous.getCounter() - 1) & counterMask; jump != 0 && r.previous.hasPayload() {
		if packet.startsPayloadUnit() && r.previous.hasAdaptationField() {
			r.counterShift -= jump
		} else {
			r.stream.reportDamage(errPacketLoss)
		}
	}
	r.previous = *packet
	packet[3] = packet[3]&^counterMask | (packet.getCounter()+r.counterShift)&counterMask
	return true
}
