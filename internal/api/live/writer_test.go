package live

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/api/live/protocol"
)

// A browser closes a connection whose frame has a longer length field than necessary.
func TestMessageHeaderHasTheShortestLengthField(t *testing.T) {
	for size, expectedHeader := range map[int][]byte{
		1: {0x82, 1}, 125: {0x82, 125}, 126: {0x82, 126, 0, 126}, protocol.MaxMessageSize: {0x82, 126, 0x3f, 0xfc},
	} {
		frame := new(messageBuffer).prependHeader(size)
		assert.Equal(t, expectedHeader, frame[:len(frame)-size], "payload of %d bytes", size)
	}
}
