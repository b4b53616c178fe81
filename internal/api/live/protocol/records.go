package protocol

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"example.com/fieldcam/internal/api/replaystream"
	"example.com/fieldcam/internal/media"
)

// RecordType says what a record's body is. The node's binary messages, concatenated, are a series of
// records in replaystream's framing; a record may span messages.
type RecordType = replaystream.Type

// The record types. A viewer ignores those that it does not know.
const (
	RecordFrame RecordType = iota + 1
	RecordNotice
	// RecordAckRequest is empty. The viewer answers it with RequestAck once it has read that far.
	RecordAckRequest
	// RecordHeartbeat is empty.
	RecordHeartbeat
	// RecordPadding measures the connection's capacity. Its body has no meaning.
	RecordPadding
)

const (
	recordHeaderSize = 5
	envelopeSize     = 24
	// FramePrefixSize is the size of a frame record without its payload.
	FramePrefixSize = recordHeaderSize + envelopeSize + media.FrameHeaderSize
)

// Frame is the body of a RecordFrame. The gap is part of it, so that a broken connection delivers
// both or neither. Integers are big-endian.
//
//	0              4       8                    16                 24
//	| subscription | epoch | gap start, or zero | earliest capture | media.Frame |
type Frame struct {
	media.Frame
	Subscription uint32
	Epoch        media.Epoch
	// Gap is empty or ends at the frame's sequence.
	Gap media.SequenceRange
	// EarliestCapture is a lower bound on the capture time.
	EarliestCapture Clock
}

// AppendPrefix appends the record of f without its payload.
func (f *Frame) AppendPrefix(buffer []byte) []byte {
	buffer = replaystream.AppendHeader(buffer, RecordFrame, envelopeSize+f.EncodedSize())
	buffer = binary.BigEndian.AppendUint32(buffer, f.Subscription)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(f.Epoch))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Gap.Start))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.EarliestCapture))
	return f.AppendHeader(buffer)
}

// ParseFrame decodes the body of a RecordFrame. The payload aliases body.
func ParseFrame(body []byte) (Frame, error) {
	if len(body) < envelopeSize {
		return Frame{}, fmt.Errorf("parse live frame: %d bytes is shorter than the %d-byte envelope", len(body), envelopeSize)
	}
	inner, _, err := media.ParseFrame(body[envelopeSize:])
	frame := Frame{
		Frame:           inner,
		Subscription:    binary.BigEndian.Uint32(body),
		Epoch:           media.Epoch(binary.BigEndian.Uint32(body[4:])),
		EarliestCapture: Clock(binary.BigEndian.Uint64(body[16:])),
	}
	if start := media.Sequence(binary.BigEndian.Uint64(body[8:])); start != 0 {
		frame.Gap = media.SequenceRange{Start: start, End: inner.Sequence}
	}
	return frame, err
}

// AppendRecord appends a whole record.
func AppendRecord(buffer []byte, recordType RecordType, body []byte) []byte {
	return append(replaystream.AppendHeader(buffer, recordType, len(body)), body...)
}

// ReadRecords passes each record of reader to handle until either fails, and returns that error. It
// reuses one buffer, so body is valid only during the call.
func ReadRecords(reader io.Reader, handle func(recordType RecordType, body []byte) error) error {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, MaxMessageSize), FramePrefixSize+media.MaxPayloadSize)
	scanner.Split(splitRecord)
	for scanner.Scan() {
		record := scanner.Bytes()
		if err := handle(RecordType(record[0]), record[recordHeaderSize:]); err != nil {
			return err
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read live record: %w", err)
	}
	return io.EOF
}

func splitRecord(data []byte, _ bool) (int, []byte, error) {
	if len(data) >= recordHeaderSize {
		if size := recordHeaderSize + int64(binary.BigEndian.Uint32(data[1:])); size <= int64(len(data)) {
			return int(size), data[:size], nil
		}
	}
	return 0, nil, nil
}
