package bond

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

// appendFrameHeader appends what precedes the payload in a frame's encoding, which is at most
// media.FrameHeaderSize bytes. FormatInitial has the header of package media. Later formats leave out what
// the session and the fragment header say. Uncertainty, in ms, and offset, in µs, are varints.
//
//	0       1       2     10             18
//	| track | flags | run | capture time | uncertainty | presentation offset |
func (f Format) appendFrameHeader(buffer []byte, frame *media.Frame) []byte {
	if f == FormatInitial {
		return frame.AppendHeader(buffer)
	}
	uncertainty := min(max(frame.TimeUncertainty, 0), math.MaxUint32*time.Millisecond)
	buffer = append(buffer, byte(frame.Track), byte(frame.Flags))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(frame.Run))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(frame.CaptureTime))
	buffer = binary.AppendUvarint(buffer, uint64((uncertainty + time.Millisecond - 1).Milliseconds()))
	return binary.AppendVarint(buffer, int64(int32(frame.PresentationOffset.Microseconds())))
}

// parseFrame decodes the frame that fragments named sequence. Its payload aliases encoded.
func (f Format) parseFrame(sequence media.Sequence, encoded []byte) (media.Frame, error) {
	if f == FormatInitial {
		frame, rest, err := media.ParseFrame(encoded)
		if err == nil && (frame.Sequence != sequence || len(rest) > 0) {
			err = fmt.Errorf("parse frame: header has sequence %d and leaves %d extra bytes", frame.Sequence, len(rest))
		}
		return frame, err
	}
	input := decoder{data: encoded}
	frame := media.Frame{
		Sequence:           sequence,
		Track:              media.Track(input.readUint8()),
		Flags:              media.Flags(input.readUint8()),
		Run:                media.RunID(input.readUint64()),
		CaptureTime:        media.Timestamp(input.readUint64()),
		TimeUncertainty:    time.Duration(input.readUvarint(math.MaxUint32)) * time.Millisecond,
		PresentationOffset: time.Duration(input.readVarint(-math.MinInt32)) * time.Microsecond,
	}
	if frame.Payload = input.data; input.failed || len(frame.Payload) > media.MaxPayloadSize {
		return frame, fmt.Errorf("parse frame: %d bytes have a malformed header or a payload above %d", len(encoded), media.MaxPayloadSize)
	}
	return frame, nil
}
