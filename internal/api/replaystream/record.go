// Package replaystream frames the body of a replay response, for the server and the Go client.
//
// It imports only media and starts no goroutine. A body is a series of records, of which the last
// is TypeEnd or TypeError, so that a reader can tell a complete replay from a truncated one.
//
//	0      1                     5
//	| type | length, big-endian  | body |
package replaystream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"example.com/fieldcam/internal/media"
)

// ContentType names the format and its version.
const ContentType = "application/vnd.fieldcam.replay.v1"

const (
	headerSize  = 5
	maxBodySize = media.FrameHeaderSize + media.MaxPayloadSize
)

// Type says what a record's body is.
type Type uint8

// The record types.
const (
	// TypeFrame holds one encoded media.Frame.
	TypeFrame Type = iota + 1
	// TypeGap holds a JSON description of missing footage.
	TypeGap
	// TypeEnd is empty and ends a complete replay.
	TypeEnd
	// TypeError holds a JSON error and ends an incomplete replay.
	TypeError
)

// AppendHeader appends the header of a record whose body has bodySize bytes.
func AppendHeader(buffer []byte, recordType Type, bodySize int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(recordType)), uint32(bodySize))
}

// ReadRecord reads one record into a new buffer. The end of reader is io.ErrUnexpectedEOF.
func ReadRecord(reader io.Reader) (Type, []byte, error) {
	var header [headerSize]byte
	if err := readFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	bodySize := binary.BigEndian.Uint32(header[1:])
	if bodySize > maxBodySize {
		return 0, nil, fmt.Errorf("read replay record: size %d exceeds the limit of %d", bodySize, maxBodySize)
	}
	body := make([]byte, bodySize)
	return Type(header[0]), body, readFull(reader, body)
}

func readFull(reader io.Reader, buffer []byte) error {
	_, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("read replay record: %w", err)
	}
	return nil
}
