package rtmp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	defaultChunkSize = 128
	// maxChunkStreams is far above the five or so that an encoder uses.
	maxChunkStreams = 256
	// extendedTimestampMarker in a header's timestamp field means that the value follows the header in four bytes.
	extendedTimestampMarker = 0xffffff
	continuationFormat      = 3
)

// A chunk's message header is a prefix of these fields, by its format (RTMP 1.0 section 5.3.1.2).
//
//	0                    3        6      7                   11
//	| timestamp or delta | length | type | message stream ID |
var messageHeaderSizes = [...]int{11, 7, 3, 0}

// chunkStream holds the fields that a chunk inherits from the previous one with its chunk stream ID.
type chunkStream struct {
	messageType MessageType
	length      int
	// timestampMillis is unwrapped from 32 bits.
	timestampMillis int64
	// timestampField is the latest timestamp or delta, and isExtended is set if it took four bytes.
	timestampField uint32
	isExtended     bool
	// body is the incomplete message, or nil. Its capacity is length.
	body []byte
}

// chunkReader joins chunks into messages.
type chunkReader struct {
	input     *bufio.Reader
	chunkSize int
	streams   map[uint32]*chunkStream
	// bufferedBytes is the total length of the incomplete messages.
	bufferedBytes, maxBufferedBytes int
	// omitsExtendedTimestamps is set once a type 3 chunk has lacked the extended timestamp.
	omitsExtendedTimestamps bool
}

func readUint24(data []byte) uint32 {
	return uint32(data[0])<<16 | uint32(binary.BigEndian.Uint16(data[1:]))
}

// readBytes returns a slice that is valid until the next read.
func (r *chunkReader) readBytes(count int) ([]byte, error) {
	data, err := r.input.Peek(count)
	if err == nil {
		_, err = r.input.Discard(count)
	}
	return data, err
}

// readChunk reads one chunk, and returns the message that it completes, or nil.
func (r *chunkReader) readChunk() (*Message, error) {
	stream, format, err := r.readBasicHeader()
	if err == nil {
		err = r.readMessageHeader(stream, format)
	}
	if err != nil {
		return nil, err
	}
	if stream.body == nil {
		if r.bufferedBytes += stream.length; r.bufferedBytes > r.maxBufferedBytes {
			return nil, fmt.Errorf("incomplete RTMP messages of %d bytes exceed the limit of %d", r.bufferedBytes, r.maxBufferedBytes)
		}
		stream.body = make([]byte, 0, stream.length)
	}
	start := len(stream.body)
	stream.body = stream.body[:start+min(r.chunkSize, stream.length-start)]
	if _, err := io.ReadFull(r.input, stream.body[start:]); err != nil || len(stream.body) < stream.length {
		return nil, err
	}
	defer r.releaseBody(stream)
	return &Message{Type: stream.messageType, Timestamp: time.Duration(stream.timestampMillis) * time.Millisecond, Body: stream.body}, nil
}

func (r *chunkReader) releaseBody(stream *chunkStream) {
	r.bufferedBytes -= cap(stream.body)
	stream.body = nil
}

func (r *chunkReader) readBasicHeader() (stream *chunkStream, format byte, err error) {
	const firstLongID = 64
	first, err := r.input.ReadByte()
	id := uint32(first % firstLongID)
	if err == nil && id < 2 { // The ID follows in one or two bytes.
		var field [2]byte
		_, err = io.ReadFull(r.input, field[:id+1])
		id = firstLongID + uint32(binary.LittleEndian.Uint16(field[:]))
	}
	if err == nil && r.streams[id] == nil {
		if len(r.streams) == maxChunkStreams {
			return nil, 0, fmt.Errorf("the number of RTMP chunk streams exceeds the limit of %d", maxChunkStreams)
		}
		r.streams[id] = &chunkStream{}
	}
	return r.streams[id], first >> 6, err
}

func (r *chunkReader) readMessageHeader(stream *chunkStream, format byte) error {
	header, err := r.readBytes(messageHeaderSizes[format])
	if err != nil {
		return err
	}
	if format <= 1 {
		length, messageType := int(readUint24(header[3:])), MessageType(header[6])
		if stream.body != nil && (length != stream.length || messageType != stream.messageType) {
			return fmt.Errorf("an RTMP message starts after %d of the previous one's %d bytes", len(stream.body), stream.length)
		}
		stream.length, stream.messageType = length, messageType
	}
	if format == continuationFormat {
		r.skipRepeatedTimestamp(stream)
	} else {
		stream.timestampField = readUint24(header)
		if stream.isExtended = stream.timestampField == extendedTimestampMarker; stream.isExtended {
			err = binary.Read(r.input, binary.BigEndian, &stream.timestampField)
		}
	}
	if delta := stream.timestampField; stream.body == nil {
		if format == 0 {
			delta -= uint32(stream.timestampMillis)
		}
		stream.timestampMillis += int64(int32(delta))
	}
	return err
}

// skipRepeatedTimestamp skips the extended timestamp of a type 3 chunk. The specification of 2012 requires that field and the
// one of 2009 forbids it, so it is recognized by its value. The next read reports any error.
func (r *chunkReader) skipRepeatedTimestamp(stream *chunkStream) {
	const size = 4
	if !stream.isExtended || r.omitsExtendedTimestamps {
		return
	}
	field, err := r.input.Peek(size)
	if err == nil && slices.Contains([]uint32{stream.timestampField, uint32(stream.timestampMillis)}, binary.BigEndian.Uint32(field)) {
		_, _ = r.input.Discard(size)
	} else {
		r.omitsExtendedTimestamps = true
	}
}
