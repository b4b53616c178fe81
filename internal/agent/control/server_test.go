package control

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

const testSocket = "agent.sock"

func startServer(t *testing.T) *Server {
	listener, err := Listen(testSocket)
	require.NoError(t, err)
	server := NewServer(1500, media.Now, nil)
	var goroutine sync.WaitGroup
	goroutine.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
	t.Cleanup(goroutine.Wait)
	return server
}

func TestEncoderGetsEachKeyframeRequestOnceWithTheLatestBitrate(t *testing.T) {
	t.Chdir(t.TempDir())
	server := startServer(t)
	server.PublishCommand(EncoderCommand{1500, true})
	response, err := sendRequest(t.Context(), testSocket, "GET", EncoderPath, http.Header{}, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	lines := json.NewDecoder(response.Body)
	readCommand := func() (command EncoderCommand) {
		require.NoError(t, lines.Decode(&command))
		return command
	}
	command := readCommand()
	assert.Equal(t, EncoderCommand{1500, false}, command, "a request from before the connection is stale")

	for server.PublishCommand(EncoderCommand{700, true}); command.BitrateKbps != 700; {
		command = readCommand()
	}
	assert.True(t, command.Keyframe)
	assert.Equal(t, EncoderCommand{700, false}, readCommand())
}

func TestListenReplacesOnlyAStaleSocket(t *testing.T) {
	t.Chdir(t.TempDir())
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: testSocket})
	require.NoError(t, err)
	stale.SetUnlinkOnClose(false)
	require.NoError(t, stale.Close())
	startServer(t).PublishStatus(Status{Camera: 214})

	require.NoError(t, os.WriteFile("regular-file", nil, 0o600))
	for _, path := range []string{testSocket, "regular-file"} {
		_, err = Listen(path)
		assert.ErrorContains(t, err, "address already in use")
	}
	status, err := FetchStatus(t.Context(), testSocket)
	require.NoError(t, err)
	assert.Equal(t, Status{Camera: 214}, status)
}

func TestOnlyValidEventsAreRecorded(t *testing.T) {
	var recorded []media.Marker
	server := NewServer(1500, media.Now, func(_ context.Context, marker media.Marker) error {
		recorded = append(recorded, marker)
		return nil
	})
	postEvent := func(body string) int {
		response := httptest.NewRecorder()
		server.serveEvent(response, httptest.NewRequest(http.MethodPost, EventsPath, strings.NewReader(body)))
		return response.Code
	}
	for _, body := range []string{"", `{"kind": "bookmark", "text": "stop"}`} {
		require.Equal(t, http.StatusAccepted, postEvent(body))
	}
	for _, body := range []string{"help", `{"kind": "lost"}`, `{"txt": "a"}`, `{"text": "` + strings.Repeat("a", 5000) + `"}`} {
		require.Equal(t, http.StatusBadRequest, postEvent(body))
	}
	require.NotEqual(t, recorded[0].PressID, recorded[1].PressID)
	recorded[0].PressID, recorded[1].PressID = 0, 0
	require.Equal(t, []media.Marker{{Kind: media.MarkerAlert}, {Kind: media.MarkerBookmark, Text: "stop"}}, recorded)
}
