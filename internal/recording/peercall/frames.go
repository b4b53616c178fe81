package peercall

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"example.com/fieldcam/internal/media"
)

// TransferBufferSize is the size of the buffer on either side of a stream of frames.
const TransferBufferSize = 64 << 10

// WriteFrame appends frame to a stream that ReadFrame reads.
func WriteFrame(writer *bufio.Writer, frame *media.Frame) error {
	_, _ = writer.Write(frame.AppendHeader(writer.AvailableBuffer())) // an error persists in writer
	_, err := writer.Write(frame.Payload)
	return err
}

// ReadFrame returns the next frame in its own allocation, or io.EOF.
func ReadFrame(reader *bufio.Reader) (media.Frame, error) {
	header, err := reader.Peek(media.FrameHeaderSize)
	if len(header) > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return media.Frame{}, err
	}
	// ParseFrame refuses a payload size above the limit.
	payloadSize := min(binary.BigEndian.Uint32(header[media.FrameHeaderSize-4:]), media.MaxPayloadSize)
	data := make([]byte, media.FrameHeaderSize+payloadSize)
	if _, err := io.ReadFull(reader, data); err != nil {
		return media.Frame{}, err
	}
	frame, _, err := media.ParseFrame(data)
	return frame, err
}
