//go:build knownissues

package source

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/media"
)

func TestKnownIssueDelayBeforeTheAgentIsNotMeasured(t *testing.T) {
	const delay = 3 * time.Second
	last := deliverFrames(t, timedFrame{}, 100, time.Minute, func(nominal time.Duration) time.Duration { return nominal + delay })[99]
	require.LessOrEqual(t, last.Captured.Sub(0)-last.ExtraAge, 99*testInterval)
}

func TestKnownIssueSecondClipOfANetworkSourceKeepsItsIntervals(t *testing.T) {
	const clipLength = 20 * time.Second
	frames := deliverFrames(t, timedFrame{}, 1000, time.Minute, func(nominal time.Duration) time.Duration {
		return nominal / clipLength * 10 * time.Second
	})
	require.InDelta(t, clipLength, frames[999].Captured.Sub(frames[500].Captured), float64(time.Second))
}

func TestKnownIssueHiddenLossInAnInterlacedOrNon420PictureIsMarked(t *testing.T) {
	for name, encoderOptions := range map[string]string{"interlaced": "-flags +ildct", "4:2:2": "-pix_fmt yuv422p", "4:4:4": "-pix_fmt yuv444p"} {
		t.Run(name, func(t *testing.T) { checkHiddenLossIsMarked(t, encoderOptions) })
	}
}

func TestKnownIssueHiddenLossWithinAnH265PictureWithoutEntryPointsIsMarked(t *testing.T) {
	checkHiddenLossInH265KeyframeIsMarked(t, "wpp=0")
}

func TestKnownIssueStopEmitsTheVideoInTheSRTLatencyBuffer(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-c:v libx264 -bf 0")
	config, address := srt.DefaultConfig(), agenttest.AllocateAddress()
	config.Latency = 30 * time.Second
	listener, err := srt.Listen("srt", address, config)
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	frameCount, result := 0, make(chan error, 1)
	go func() {
		result <- Run(ctx, Config{Location: "srt://" + address, Now: media.Now, Logger: slog.New(slog.DiscardHandler), Emit: func(Frame) error {
			frameCount++
			return nil
		}})
	}()
	request, err := listener.Accept2()
	require.NoError(t, err)
	connection, err := request.Accept()
	require.NoError(t, err)
	sendOverSRT(t, connection, clip)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.Equal(t, 10, frameCount)
}

func TestKnownIssueLongPauseOfAConnectedRTSPCameraIsAPause(t *testing.T) {
	path, _ := encodeClip(t, "clip.mp4", "-c:v libx264 -bf 0")
	pictures := readClipFrames(t, path)
	// The camera stays connected and produces no video after the clip, until the next PLAY.
	camera := mockCamera{sdp: videoSDP, packets: slices.Concat(packetizeVideo(t, pictures, false)...)}
	frames, _ := receiveUntil(t, "rtsp://"+camera.startServer(t)+"/stream", func(frames []Frame, _ error) bool { return len(frames) > len(pictures) })
	require.False(t, frames[len(pictures)].MayFollowLoss)
}
