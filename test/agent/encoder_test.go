package agent_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
)

func TestExampleEncoderFollowsTheAgentThroughAnOutage(t *testing.T) {
	t.Parallel()
	example := filepath.Join(t.TempDir(), "adaptive-encoder")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", example, "example.com/fieldcam/examples/adaptive-encoder").CombinedOutput()
	require.NoError(t, err, "%s", output)
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	owner := agenttest.NewOwner(t, "localhost:"+strconv.Itoa(connection.LocalAddr().(*net.UDPAddr).Port))
	// x264 writes its settings into the first keyframe.
	var hasMinimumRate, isLiveAtFullRate atomic.Bool
	var frameCount atomic.Int64
	owner.OnFrame = func(_ media.Instant, delivery media.Delivery) {
		frameCount.Add(1)
		hasMinimumRate.CompareAndSwap(false, strings.Contains(string(delivery.Payload), " bitrate=100 "))
		isLiveAtFullRate.CompareAndSwap(false, delivery.Live && strings.Contains(string(delivery.Payload), " bitrate=400 "))
	}
	d := newDevice(t, owner.Key.Encode())
	server := agenttest.Serve(t, owner, connection)

	pictures := startFilter(t, nil, "ffmpeg", "-re", "-f", "lavfi", "-i", "testsrc2=size=160x90:rate=30", "-f", "yuv4mpegpipe", "-")
	d.stdin = startFilter(t, pictures, example, "-socket", d.joinPath("spool/agent.sock"), "-bitrate-kbps", "400")
	d.startAgent("--source", "-", "--min-bitrate-kbps", "100", "--max-bitrate-kbps", "400")
	// The agent has no bitrate target until it has captured a frame with a measured path.
	waitUntil(t, "video flows", func() bool { return frameCount.Load() > 0 })
	initialCount := frameCount.Load()
	waitUntil(t, "a second of video has followed", func() bool { return frameCount.Load() > initialCount+30 })

	server.SetOffline(true)
	d.waitForStatus("the outage has caused a live gap", func(status control.Status) bool { return status.BacklogFrames > 90 })
	isLiveAtFullRate.Store(false)
	server.SetOffline(false)
	waitUntil(t, "the backlog shows that the encoder lowered its rate", hasMinimumRate.Load)
	waitUntil(t, "the encoder is back at its full rate", isLiveAtFullRate.Load)
}

// startFilter starts a process that reads input, and returns its output.
func startFilter(t *testing.T, input *os.File, name string, arguments ...string) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	t.Cleanup(func() { reader.Close() })
	command := exec.CommandContext(t.Context(), name, arguments...)
	if command.Stdout = writer; input != nil {
		command.Stdin = input
	}
	startProcess(t, command)
	return reader
}
