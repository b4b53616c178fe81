package rtmp

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestSession(input string) (*Session, *bytes.Buffer) {
	var output bytes.Buffer
	return NewSession(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(input), &output}), &output
}

// formatHeader returns a type 0 chunk header.
func formatHeader(chunkStreamID, millis, length byte, messageType MessageType) string {
	return string([]byte{chunkStreamID, 0, 0, millis, 0, 0, length, byte(messageType), 1, 0, 0, 0})
}

var chunkSizeTwo = formatHeader(2, 0, 4, 1) + "\x00\x00\x00\x02"

var chunkTests = map[string]struct{ input, expectedMessages, expectedReply, expectedError string }{
	"inherited fields": {
		input:            formatHeader(4, 10, 1, 9) + "a\xc4b\x84\x00\x00\x05c\xc4d\x44\x00\x00\x01\x00\x00\x02\x08ef",
		expectedMessages: "a@10ms b@20ms c@25ms d@30ms ef@31ms ",
	},
	"interleaved messages": {
		input:            chunkSizeTwo + formatHeader(4, 1, 3, 9) + "ab" + formatHeader(5, 2, 3, 8) + "xy\xc5z\xc4c",
		expectedMessages: "xyz@2ms abc@1ms ",
	},
	"repeated full header": {
		input:            chunkSizeTwo + formatHeader(4, 1, 3, 9) + "ab" + formatHeader(4, 1, 3, 9) + "c",
		expectedMessages: "abc@1ms ",
	},
	"aborted message": {
		input:            chunkSizeTwo + formatHeader(4, 1, 3, 9) + "ab" + formatHeader(2, 0, 4, 2) + "\x00\x00\xc2\x00\x04\xc4xy\xc4z",
		expectedMessages: "xyz@2ms ",
	},
	"empty and unknown messages": {input: formatHeader(4, 1, 0, 9) + formatHeader(4, 1, 1, 99) + "a", expectedMessages: "@1ms "},
	"ping":                       {input: formatHeader(2, 0, 6, 4) + "\x00\x06time", expectedReply: "\x00\x07time"},
	"acknowledgement window": {
		input:         formatHeader(2, 0, 4, 5) + "\x00\x00\x00\x10" + formatHeader(3, 0, 0, 18),
		expectedReply: "\x03\x00\x00\x00\x00\x00\x00\x00\x1c",
	},
	"chunk size zero":     {input: formatHeader(2, 0, 4, 1) + "\x00\x00\x00\x00", expectedError: "chunk size 0"},
	"interrupted message": {input: chunkSizeTwo + formatHeader(4, 1, 3, 9) + "ab" + formatHeader(4, 1, 1, 9), expectedError: "after 2 of"},
	"too many incomplete bytes": {
		input:         chunkSizeTwo + "\x04\x00\x00\x00\xff\xff\xff\x09\x01\x00\x00\x00ab" + formatHeader(5, 0, 9, 9),
		expectedError: "exceed the limit",
	},
}

func TestChunksAreJoinedIntoMessages(t *testing.T) {
	for name, test := range chunkTests {
		session, output := newTestSession(test.input)
		require.NoError(t, session.Accept())
		var messages strings.Builder
		received, err := session.ReadMedia()
		for ; err == nil; received, err = session.ReadMedia() {
			fmt.Fprintf(&messages, "%s@%v ", received.Body, received.Timestamp)
		}
		assert.Equal(t, test.expectedMessages, messages.String(), name)
		assert.Contains(t, output.String(), test.expectedReply, name)
		assert.ErrorContains(t, err, cmp.Or(test.expectedError, "EOF"), name)
	}
}

func FuzzSession(f *testing.F) {
	for _, test := range chunkTests {
		f.Add(formatHeader(3, 0, 10, 20) + "\x02\x00\x07publish" + test.input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		session, _ := newTestSession("\x03" + strings.Repeat("\x00", 2*1536) + input)
		_, err := session.ReadPublishPath()
		for err == nil {
			require.LessOrEqual(t, session.chunks.bufferedBytes, maxCommandBytes)
			_, err = session.ReadMedia()
		}
	})
}
