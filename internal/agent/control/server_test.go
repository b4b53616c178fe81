package control

import (
	"encoding/json"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testSocket = "agent.sock"

func startServer(t *testing.T) *Server {
	listener, err := Listen(testSocket)
	require.NoError(t, err)
	server := NewServer(1500)
	var goroutine sync.WaitGroup
	goroutine.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
	t.Cleanup(goroutine.Wait)
	return server
}

func TestEncoderGetsEachKeyframeRequestOnceWithTheLatestBitrate(t *testing.T) {
	t.Chdir(t.TempDir())
	server := startServer(t)
	server.PublishCommand(EncoderCommand{1500, true})
	response, err := sendRequest(t.Context(), testSocket, EncoderPath)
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
