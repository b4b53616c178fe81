package codec

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

// AppendFrameHeader appends what precedes the payload in a frame's encoding, which is at most
// media.FrameHeaderSize bytes. It leaves out what
// the session and the fragment header say. Uncertainty, in ms, and offset, in µs, are varints.
//
//	0       1       2     10             18
//	| track | flags | run | capture time | uncertainty | presentation offset |
func AppendFrameHeader(buffer []byte, frame *media.Frame) []byte {
	uncertainty := min(max(frame.TimeUncertainty, 0), math.MaxUint32*time.Millisecond)
	buffer = append(buffer, byte(frame.Track), byte(frame.Flags))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(frame.Run))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(frame.CaptureTime))
	buffer = binary.AppendUvarint(buffer, uint64((uncertainty + time.Millisecond - 1).Milliseconds()))
	return binary.AppendVarint(buffer, int64(int32(frame.PresentationOffset.Microseconds())))
}

// ParseFrame decodes the frame that fragments named sequence. Its payload aliases encoded.
func ParseFrame(sequence media.Sequence, encoded []byte) (media.Frame, error) {
	input := Decoder{Data: encoded}
	frame := media.Frame{
		Sequence:           sequence,
		Track:              media.Track(input.readUint8()),
		Flags:              media.Flags(input.readUint8()),
		Run:                media.RunID(input.readUint64()),
		CaptureTime:        media.Timestamp(input.readUint64()),
		TimeUncertainty:    time.Duration(input.readUvarint(math.MaxUint32)) * time.Millisecond,
		PresentationOffset: time.Duration(input.readVarint(-math.MinInt32)) * time.Microsecond,
	}
	maxSize := media.MaxPayloadSize
	if frame.Flags&media.FlagEncrypted != 0 {
		maxSize = media.MaxEncryptedPayloadSize
	}
	if frame.Payload = input.Data; input.Failed || len(frame.Payload) > maxSize {
		return frame, fmt.Errorf("parse frame: %d bytes have a malformed header or a payload above %d", len(encoded), maxSize)
	}
	return frame, nil
}
