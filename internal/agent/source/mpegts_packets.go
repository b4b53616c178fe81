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
func (p *tsPacket) hasTransportError() bool  { return p[1]&0x80 != 0 }

func (p *tsPacket) getPayload() []byte {
	if p.hasAdaptationField() {
		return p[min(5+int(p[4]), tsPacketSize):]
	}
	return p[4:]
}

// packetReader gives one aligned packet per Read.
type packetReader struct {
	stream   *stream
	input    *bufio.Reader
	videoPID uint16 // zero until the program map has been read
	// unparsedBytes counts garbage and video since the last complete access unit.
	unparsedBytes int
	aligned       bool
	err           error
}

// Read reports every failure as io.EOF, which alone ends the demultiplexer. getEndError has the cause.
func (r *packetReader) Read(buffer []byte) (int, error) {
	if r.err == nil {
		r.err = r.readAlignedPacket((*tsPacket)(buffer))
	}
	if r.err != nil {
		return 0, io.EOF
	}
	r.unparsedBytes += tsPacketSize
	return tsPacketSize, nil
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
