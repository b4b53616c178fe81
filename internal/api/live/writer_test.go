package live

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/media"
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

func TestWriterReleasesAPayloadOnlyIfAllOfItIsSent(t *testing.T) {
	for size, assertPanic := range map[int]assert.PanicAssertionFunc{maxWriteSize / 2: assert.Panics, 2 * maxWriteSize: assert.NotPanics} {
		frame := protocol.Frame{Frame: media.Frame{Payload: make([]byte, size)}}
		frame.SetBuffer(media.NewBuffer(frame.Payload))
		w := recordWriter{stream: io.Discard, window: newWindow()}
		w.writeFrame(0, &frame)
		require.NoError(t, w.sendMessages(0))
		assertPanic(t, frame.RetainPayload, "payload of %d bytes", size)
	}
}
