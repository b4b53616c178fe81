// Package rtmp is the server side of one RTMP publisher's connection. It starts no goroutine and imports no other
// fieldcam package.
//
// It uses gortmplib for the handshake, AMF0 and writing. That library's reader parses AMF0 of any size recursively, and lacks
// long chunk stream IDs, aggregate messages and type 3 chunks without an extended timestamp.
package rtmp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
)

const (
	protocolVersion = 3
	// maxCommandBytes limits the incomplete messages before Accept, and thereby the nesting of AMF0 values.
	// No AMF0 is parsed after it.
	maxCommandBytes = 4 << 10
	// maxMediaBytes limits the incomplete messages after Accept. It is the range of a message's length field.
	maxMediaBytes = 16 << 20

	windowSize           = 2_500_000
	commandChunkStreamID = 3
	// publishStreamID is message stream 1. gortmplib writes this little-endian field as big-endian.
	publishStreamID = 1 << 24
)

// MessageType is a message type ID.
type MessageType = message.Type

// The types of the messages that ReadMedia returns.
const (
	TypeAudio = message.TypeAudio
	TypeVideo = message.TypeVideo

	typeAggregate MessageType = 22
)

// Message is one RTMP message. For audio and video, Body is the data of an FLV tag.
type Message struct {
	Type      MessageType
	Timestamp time.Duration
	Body      []byte
}

// Session reads one connection. Its errors quote nothing that the client sent as text, since that may be a stream key.
type Session struct {
	connection *bytecounter.ReadWriter
	chunks     chunkReader
	writer     *message.Writer
	// ackWindow is the number of bytes after which the client expects an acknowledgement.
	ackWindow, ackedBytes uint64
	// aggregated holds the remaining parts of an aggregate message.
	aggregated      []byte
	aggregateOrigin time.Duration
}

// NewSession returns the session of a new connection. The caller sets the connection's deadlines.
func NewSession(connection io.ReadWriter) *Session {
	counted := bytecounter.NewReadWriter(connection)
	return &Session{
		connection: counted,
		writer:     message.NewWriter(counted, counted.Writer, false),
		ackWindow:  windowSize,
		chunks: chunkReader{
			input:            bufio.NewReader(counted),
			chunkSize:        defaultChunkSize,
			streams:          map[uint32]*chunkStream{},
			maxBufferedBytes: maxCommandBytes,
		},
	}
}

// ReadPublishPath answers the client until it asks to publish, and returns its application and stream key, joined by "/".
func (s *Session) ReadPublishPath() (string, error) {
	if version, err := s.chunks.input.Peek(1); err == nil && version[0] != protocolVersion {
		return "", fmt.Errorf("protocol version %d is not plain RTMP", version[0])
	}
	_, _, err := handshake.DoServer(struct {
		io.Reader
		io.Writer
	}{s.chunks.input, s.connection}, false)
	var applicationURL string
	for err == nil {
		var command message.CommandAMF0
		switch command, err = s.readCommand(); command.Name {
		case "connect":
			applicationURL, err = findApplicationURL(command.Arguments[0]), s.acceptConnect(command.CommandID)
		case "createStream":
			err = s.writeResult(command.CommandID, nil, 1.0)
		case "play":
			err = errors.New("the client asks to play, not to publish")
		case "publish":
			streamKey, _ := command.Arguments[1].(string)
			location, err := url.Parse(applicationURL + "/" + streamKey)
			if err != nil {
				return "", errors.New("the client's URL is malformed")
			}
			return strings.Trim(location.Path, "/"), nil
		}
	}
	return "", err
}

// readCommand returns the next command, with nil for its first two arguments if it has fewer.
func (s *Session) readCommand() (message.CommandAMF0, error) {
	for {
		received, err := s.readMessage()
		if err != nil {
			return message.CommandAMF0{}, err
		}
		if received.Type != message.TypeCommandAMF0 && received.Type != message.TypeCommandAMF3 {
			continue
		}
		// An AMF3 command is a zero byte and AMF0 values.
		values, err := amf0.Unmarshal(bytes.TrimPrefix(received.Body, []byte{0}))
		if err != nil {
			return message.CommandAMF0{}, fmt.Errorf("parse a command: %w", err)
		}
		values = append(values, nil, nil, nil, nil)
		name, _ := values[0].(string)
		id, _ := values[1].(float64)
		return message.CommandAMF0{Name: name, CommandID: int(id), Arguments: values[2:]}, nil
	}
}

func findApplicationURL(commandObject any) string {
	properties, _ := commandObject.(amf0.Object)
	if array, isArray := commandObject.(amf0.ECMAArray); isArray {
		properties = amf0.Object(array)
	}
	for _, property := range properties {
		if text, isText := property.Value.(string); isText && strings.EqualFold(property.Key, "tcUrl") {
			text, _, _ = strings.Cut(text, "?")
			return strings.Trim(text, "'/")
		}
	}
	return ""
}

func buildStatus(level, code string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: code}}
}

func (s *Session) acceptConnect(commandID int) error {
	const dynamicLimit, outputChunkSize = 2, 1 << 16
	return errors.Join(
		s.writer.Write(&message.SetWindowAckSize{Value: windowSize}),
		s.writer.Write(&message.SetPeerBandwidth{Value: windowSize, Type: dynamicLimit}),
		s.writer.Write(&message.SetChunkSize{Value: outputChunkSize}),
		s.writeResult(commandID,
			amf0.Object{{Key: "fmsVer", Value: "LNX 9,0,124,2"}, {Key: "capabilities", Value: 31.0}},
			append(buildStatus("status", "NetConnection.Connect.Success"), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})))
}

func (s *Session) writeResult(commandID int, values ...any) error {
	return s.writer.Write(&message.CommandAMF0{ChunkStreamID: commandChunkStreamID, Name: "_result", CommandID: commandID, Arguments: values})
}

func (s *Session) writeStatus(level, code string) error {
	return s.writer.Write(&message.CommandAMF0{
		ChunkStreamID:   commandChunkStreamID,
		MessageStreamID: publishStreamID,
		Name:            "onStatus",
		Arguments:       []any{nil, buildStatus(level, code)},
	})
}

// Accept lets the client publish.
func (s *Session) Accept() error {
	s.chunks.maxBufferedBytes = maxMediaBytes
	return s.writeStatus("status", "NetStream.Publish.Start")
}

// Reject tells the client that it may not publish.
func (s *Session) Reject() error { return s.writeStatus("error", "NetStream.Publish.Unauthorized") }

// ReadMedia returns the next audio or video message.
func (s *Session) ReadMedia() (received *Message, err error) {
	for {
		if len(s.aggregated) > 0 {
			received, err = s.splitAggregate()
		} else {
			received, err = s.readMessage()
		}
		if err != nil || received.Type == TypeAudio || received.Type == TypeVideo {
			return received, err
		}
	}
}

// The parts of an aggregate message are FLV tags (RTMP 1.0 section 7.1.6).
//
//	0      1        4                 7                  8           11
//	| type | length | timestamp, low  | timestamp, high  | stream ID | body | size of the tag, 4 bytes |
const tagHeaderSize, tagTrailerSize = 11, 4

func readTagTimestamp(tag []byte) time.Duration {
	return time.Duration(uint32(tag[7])<<24|readUint24(tag[4:])) * time.Millisecond
}

// splitAggregate removes and returns the first part of s.aggregated.
func (s *Session) splitAggregate() (*Message, error) {
	tag := s.aggregated
	if len(tag) < tagHeaderSize || len(tag) < tagHeaderSize+int(readUint24(tag[1:])) {
		return nil, errors.New("an aggregate RTMP message is truncated")
	}
	end := tagHeaderSize + int(readUint24(tag[1:]))
	s.aggregated = tag[min(end+tagTrailerSize, len(tag)):]
	return &Message{Type: MessageType(tag[0]), Timestamp: s.aggregateOrigin + readTagTimestamp(tag), Body: tag[tagHeaderSize:end]}, nil
}

// readMessage returns the next message, after applying it if it controls the protocol.
func (s *Session) readMessage() (received *Message, err error) {
	for received == nil && err == nil {
		received, err = s.chunks.readChunk()
		if count := s.connection.Reader.Count(); err == nil && count-s.ackedBytes >= s.ackWindow {
			s.ackedBytes, err = count, s.writer.Write(&message.Acknowledge{Value: uint32(count)})
		}
	}
	if err != nil {
		return nil, err
	}
	return received, s.applyMessage(received)
}

func (s *Session) applyMessage(received *Message) error {
	const pingRequest = "\x00\x06"
	body := received.Body
	if len(body) < 4 {
		return nil
	}
	switch value := binary.BigEndian.Uint32(body); {
	case received.Type == message.TypeSetChunkSize && (value == 0 || value > math.MaxInt32):
		return fmt.Errorf("RTMP chunk size %d is invalid", value)
	case received.Type == message.TypeSetChunkSize:
		s.chunks.chunkSize = int(value)
	case received.Type == message.TypeAbortMessage && s.chunks.streams[value] != nil:
		s.chunks.releaseBody(s.chunks.streams[value])
	case received.Type == message.TypeSetWindowAckSize && value > 0:
		s.ackWindow = uint64(value)
	case received.Type == message.TypeUserControl && len(body) == 6 && string(body[:2]) == pingRequest:
		return s.writer.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(body[2:])})
	case received.Type == typeAggregate && len(body) >= tagHeaderSize:
		s.aggregated, s.aggregateOrigin = body, received.Timestamp-readTagTimestamp(body)
	}
	return nil
}
