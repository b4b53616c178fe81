package control

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
)

// startSpeechServer has a clock that stands still at media.MaxSpeechAge.
func startSpeechServer(t *testing.T) (server *Server, socketPath string) {
	directory, err := os.MkdirTemp("", "speech-") // t.TempDir can exceed the length limit of a socket's path.
	require.NoError(t, err)
	server, socketPath = NewServer(1500, func() media.Instant { return media.Instant(media.MaxSpeechAge) }, nil), filepath.Join(directory, "agent.sock")
	listener, err := Listen(socketPath)
	require.NoError(t, err)
	var goroutine sync.WaitGroup
	goroutine.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
	t.Cleanup(func() {
		goroutine.Wait()
		os.RemoveAll(directory)
	})
	return server, socketPath
}

var silentPacket = speech.Packet{Data: []byte{0xf8, 0xff, 0xfe}, Duration: 20 * time.Millisecond, CapturedAt: 1}

func TestAListenerThatStopsReadingIsDisconnectedWithLittleBuffered(t *testing.T) {
	server, socketPath := startSpeechServer(t)
	stream, err := OpenSpeech(t.Context(), socketPath, FormatPCM)
	require.NoError(t, err)
	defer stream.Close()
	require.Eventually(t, func() bool {
		server.PlaySpeech(silentPacket)
		return !server.HasListener()
	}, time.Minute, time.Millisecond)
	assert.False(t, server.PlaySpeech(silentPacket))
	buffered, _ := io.ReadAll(stream) // The response is truncated.
	assert.Less(t, len(buffered), 2*media.SpeechSampleRate/5)
}

func TestAPacketThatHasBecomeStaleInTheQueueIsNotWritten(t *testing.T) {
	server, socketPath := startSpeechServer(t)
	stream, err := OpenSpeech(t.Context(), socketPath, FormatOpus)
	require.NoError(t, err)
	defer stream.Close()
	stale := silentPacket
	stale.CapturedAt, stale.Speaker = 0, "stale"
	require.True(t, server.PlaySpeech(stale) && server.PlaySpeech(silentPacket))
	const expected = `{"talk":"0000000000000000","speaker":"","opus":"+P/+","duration_ms":20,"age_ms":999}`
	line := make([]byte, len(expected))
	_, err = io.ReadFull(stream, line)
	require.NoError(t, err)
	assert.Equal(t, expected, string(line))
}

func TestListenersAreLimitedAndMustNameAKnownFormat(t *testing.T) {
	_, socketPath := startSpeechServer(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := OpenSpeech(ctx, socketPath, "mp3")
	assert.ErrorContains(t, err, `format "mp3" is not "pcm" or "opus"`)
	for range maxListeners {
		_, err := OpenSpeech(ctx, socketPath, FormatPCM)
		require.NoError(t, err)
	}
	_, err = OpenSpeech(ctx, socketPath, FormatPCM)
	assert.ErrorContains(t, err, "its limit of 8 listeners")
}
