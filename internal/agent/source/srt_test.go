package source

import (
	"bytes"
	"encoding/binary"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/media"
)

// startSRTListener returns the address of a listening source.
func startSRTListener(t *testing.T) string {
	address := agenttest.AllocateAddress()
	reports := watchErrors(t, "srt://"+address+"?mode=listener")
	require.ErrorIs(t, <-reports, errNoCaller)
	return address
}

// startSRTProxy forwards the datagrams of one caller to target. rewrite returns the datagram to forward, or nil.
func startSRTProxy(t *testing.T, target string, rewrite func(data []byte, isFromCaller bool) []byte) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err := net.ResolveUDPAddr("udp", target)
	require.NoError(t, err)
	var goroutine sync.WaitGroup
	t.Cleanup(func() {
		socket.Close()
		goroutine.Wait()
	})
	goroutine.Go(func() {
		var caller net.Addr
		buffer := make([]byte, maxDatagramSize)
		for size, sender, err := socket.ReadFrom(buffer); err == nil; size, sender, err = socket.ReadFrom(buffer) {
			destination, isFromCaller := caller, sender.String() != target
			if isFromCaller {
				caller, destination = sender, listener
			}
			if data := rewrite(buffer[:size], isFromCaller); data != nil {
				_, _ = socket.WriteTo(data, destination) // The peer may have left.
			}
		}
	})
	return socket.LocalAddr().String()
}

func isConclusion(data []byte) bool {
	return len(data) >= 40 && bytes.HasPrefix(data, []byte{0x80, 0}) && bytes.Equal(data[36:40], []byte{0xff, 0xff, 0xff, 0xff})
}

// sendOverSRT returns once the receiver has acknowledged all of clip.
func sendOverSRT(t *testing.T, connection srt.Conn, clip []byte) {
	var count uint64
	for data := range slices.Chunk(clip, 7*tsPacketSize) {
		_, err := connection.Write(data)
		assert.NoError(t, err)
		count++
	}
	assert.Eventually(t, func() bool {
		var statistics srt.Statistics
		connection.Stats(&statistics)
		return statistics.Accumulated.PktSentUnique == count && statistics.Instantaneous.PktSendBuf == 0
	}, sourceTestTimeout, 10*time.Millisecond)
}

func TestVideoInTheSRTLatencyBufferIsRecordedAtItsArrivalTime(t *testing.T) {
	t.Parallel()
	path, clip := encodeClip(t, "clip.ts", "-c:v libx264 -bf 0")
	expected := listPayloads(readClipFrames(t, path), media.TrackVideo)
	for name, test := range map[string]struct {
		isAgentListener bool
		latency         time.Duration
	}{
		"listener":                        {true, 3 * time.Second},
		"caller":                          {false, 3 * time.Second},
		"latency above the video timeout": {true, readTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, address := srt.DefaultConfig(), agenttest.AllocateAddress()
			config.Latency = test.latency
			location, connect := "srt://"+address+"?mode=listener", func() (connection srt.Conn, err error) {
				for connection == nil && t.Context().Err() == nil {
					connection, err = srt.Dial("srt", address, config)
				}
				return connection, err
			}
			closeListener := func() {}
			if !test.isAgentListener {
				listener, err := srt.Listen("srt", address, config)
				require.NoError(t, err)
				location, closeListener, connect = "srt://"+address, listener.Close, func() (srt.Conn, error) {
					request, err := listener.Accept2()
					if err != nil {
						return nil, err
					}
					return request.Accept()
				}
			}
			closedAt := make(chan media.Instant, 1)
			go func() {
				defer closeListener()
				if connection, err := connect(); err == nil {
					sendOverSRT(t, connection, clip)
					connection.Close()
				}
				closedAt <- media.Now()
			}()
			received := receiveFrames(t, location, len(expected))
			require.Equal(t, expected, listPayloads(received, media.TrackVideo))
			require.Less(t, received[len(received)-1].Captured.Sub(<-closedAt), test.latency/2)
		})
	}
}

func TestSRTListenerRepeatsALostHandshakeResponse(t *testing.T) {
	t.Parallel()
	address := startSRTListener(t)
	var responseCount atomic.Int32
	proxy := startSRTProxy(t, address, func(data []byte, isFromCaller bool) []byte {
		if !isFromCaller && isConclusion(data) && responseCount.Add(1) == 1 {
			return nil
		}
		return data
	})
	// libsrt repeats its request until its timeout, and then ffmpeg fails.
	arguments := strings.Fields("-nostdin -f lavfi -i testsrc2=size=64x64:duration=0.1 -f mpegts srt://" + proxy + "?connect_timeout=4000")
	output, err := exec.CommandContext(t.Context(), "ffmpeg", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Greater(t, responseCount.Load(), int32(1))
}

func TestSRTCallerReplacesAConnectionWithoutData(t *testing.T) {
	t.Parallel()
	address := startSRTListener(t)
	config := srt.DefaultConfig()
	config.ConnectionTimeout = readTimeout - time.Second
	for range 3 {
		connection, err := srt.Dial("srt", address, config)
		require.NoError(t, err)
		defer connection.Close()
	}
}

func TestSRTHandshakeWithATinyMTUIsRefused(t *testing.T) {
	t.Parallel()
	address := startSRTListener(t)
	proxy := startSRTProxy(t, address, func(data []byte, isFromCaller bool) []byte {
		if isFromCaller && isConclusion(data) {
			binary.BigEndian.PutUint32(data[28:], 20)
		}
		return data
	})
	_, err := srt.Dial("srt", proxy, srt.DefaultConfig())
	require.ErrorContains(t, err, "rejected")
}
