package source

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/media"
)

func TestRTMPPublisherIsRecordedOnlyWithTheRightPath(t *testing.T) {
	t.Parallel()
	var subtests sync.WaitGroup
	for _, audioCodec := range []string{"aac", "nellymoser"} {
		path, _ := encodeClip(t, "clip.flv", audioClipOptions+"-s 160x96 -x264-params slice-max-mbs=1 -c:a "+audioCodec)
		location := "rtmp://" + agenttest.AllocateAddress() + "/live/secret"
		// The clip arrives faster than real time, so its frames are held until the connection ends.
		publishClip := func(location string) error {
			return exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-i", path, "-c", "copy", "-f", "flv", location).Run()
		}
		isDone := func(frames []Frame, err error) bool {
			if errors.Is(err, errNoCaller) {
				subtests.Go(func() {
					assert.Error(t, publishClip(location+"-mistyped"))
					_ = publishClip(location) // The source may stop before ffmpeg has closed the stream.
				})
			}
			assert.NotContains(t, fmt.Sprint(err), "secret")
			return len(listPayloads(frames, media.TrackVideo)) == 50
		}
		subtests.Go(func() {
			t.Run(audioCodec, func(t *testing.T) {
				frames, _ := receiveUntil(t, location, isDone)
				assert.Equal(t, audioCodec == "aac", len(selectTrack(frames, media.TrackAudio)) > 0)
			})
		})
	}
	subtests.Wait()
}

// mockPublisher builds all that an RTMP client sends, with a type 0 header for each message and chunks of 128 bytes.
type mockPublisher struct {
	// basicHeader has the chunk stream ID.
	basicHeader             string
	startMillis             uint32
	omitsExtendedTimestamps bool
	aggregates              bool
}

var clientHandshake = append([]byte{3}, make([]byte, 2*1536)...)

func encodeUint24(value int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(value))[1:] }

func (p mockPublisher) encodeMessage(messageType byte, millis uint32, body []byte) []byte {
	header := slices.Concat([]byte(p.basicHeader), encodeUint24(int(min(millis, 0xffffff))), encodeUint24(len(body)))
	header = append(header, messageType, 1, 0, 0, 0)
	continuation := []byte(p.basicHeader)
	if continuation[0] |= 0xc0; millis >= 0xffffff {
		if header = binary.BigEndian.AppendUint32(header, millis); !p.omitsExtendedTimestamps {
			continuation = binary.BigEndian.AppendUint32(continuation, millis)
		}
	}
	return append(header, bytes.Join(slices.Collect(slices.Chunk(body, 128)), continuation)...)
}

func (p mockPublisher) encodeSession(t *testing.T, streamKey string, payloads [][]byte) []byte {
	data := slices.Clone(clientHandshake)
	for _, command := range []amf0.Data{
		{"connect", 1.0, amf0.Object{{Key: "app", Value: "live"}, {Key: "tcUrl", Value: "rtmp://127.0.0.1/live"}}},
		{"createStream", 2.0, nil},
		{"publish", 3.0, nil, streamKey, "live"},
	} {
		body, err := command.Marshal()
		require.NoError(t, err)
		data = append(data, p.encodeMessage(20, 0, body)...)
	}
	for index, payload := range payloads {
		messageType, body := byte(9), append([]byte{0x27, 1, 0, 0, 0}, payload...)
		if p.aggregates {
			messageType, body = 22, slices.Concat([]byte{9}, encodeUint24(len(body)), encodeUint24(7), make([]byte, 4), body, make([]byte, 4))
		}
		data = append(data, p.encodeMessage(messageType, p.startMillis+uint32(index*40), body)...)
	}
	return data
}

// sendToListener sends data to address, and waits until the listener has closed the connection.
func sendToListener(t *testing.T, address string, data []byte) {
	connection, err := net.Dial("tcp", address)
	if !assert.NoError(t, err) {
		return
	}
	defer connection.Close()
	if _, err := connection.Write(data); err == nil && connection.(*net.TCPConn).CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, connection) // A reset is a close too.
	}
}

// receivePublished calls publish once the source at location listens, and returns the first count frames.
func receivePublished(t *testing.T, location string, count int, publish func()) []Frame {
	var publisher sync.WaitGroup
	defer publisher.Wait()
	start := sync.OnceFunc(func() { publisher.Go(publish) })
	frames, _ := receiveUntil(t, location, func(frames []Frame, err error) bool {
		if errors.Is(err, errNoCaller) {
			start()
		}
		return len(frames) == count
	})
	return frames
}

func TestUnusualRTMPPublisherGivesEveryPicture(t *testing.T) {
	t.Parallel()
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	payloads := listPayloads(readClipFrames(t, path), media.TrackVideo)
	for name, publisher := range map[string]mockPublisher{
		"extended timestamp in type 3 chunks":    {basicHeader: "\x06", startMillis: 0xffffff - 1000},
		"no extended timestamp in type 3 chunks": {basicHeader: "\x06", startMillis: 0xffffff - 1000, omitsExtendedTimestamps: true},
		"timestamps wrap":                        {basicHeader: "\x06", startMillis: 1<<32 - 1000},
		"two-byte chunk stream ID":               {basicHeader: "\x00\x10"},
		"three-byte chunk stream ID":             {basicHeader: "\x01\xff\xff"},
		"aggregate messages":                     {basicHeader: "\x06", aggregates: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, data := agenttest.AllocateAddress(), publisher.encodeSession(t, "key", payloads)
			var sender sync.WaitGroup
			defer sender.Wait()
			startSender := sync.OnceFunc(func() { sender.Go(func() { sendToListener(t, address, data) }) })
			// The first error says that the source waits for a publisher.
			config := Config{Location: "rtmp://" + address + "/live/key", OnError: func(error) { startSender() }}
			frames := receiveOnVirtualClock(t, config, func(frames []Frame) bool { return len(frames) == len(payloads) })
			require.Equal(t, payloads, listPayloads(frames, media.TrackVideo))
			require.Equal(t, time.Duration(len(frames)-1)*testInterval, frames[len(frames)-1].Captured.Sub(frames[0].Captured))
		})
	}
}

func TestPicturesNeedNotCoincideWithRTMPMessages(t *testing.T) {
	t.Parallel()
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	payloads := listPayloads(readClipFrames(t, path), media.TrackVideo)
	var divided, joined [][]byte
	for pair := range slices.Chunk(payloads, 2) {
		joined = append(joined, slices.Concat(pair...))
	}
	for data := slices.Concat(payloads...); len(data) > 0; data = data[4+binary.BigEndian.Uint32(data):] {
		divided = append(divided, data[:4+binary.BigEndian.Uint32(data)])
	}
	for _, messages := range [][][]byte{divided, joined} {
		address, data := agenttest.AllocateAddress(), mockPublisher{basicHeader: "\x06"}.encodeSession(t, "key", messages)
		frames := receivePublished(t, "rtmp://"+address+"/live/key", 25, func() { sendToListener(t, address, data) })
		require.Equal(t, payloads[:25], listPayloads(frames, media.TrackVideo))
	}
}

func TestRTMPClientsWithoutTheKeyDoNotAffectThePublisher(t *testing.T) {
	t.Parallel()
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	payloads := listPayloads(readClipFrames(t, path), media.TrackVideo)
	address, publisher := agenttest.AllocateAddress(), mockPublisher{basicHeader: "\x03"}
	session := publisher.encodeSession(t, "key", payloads)
	nestedObjects := bytes.Repeat([]byte("\x03\x00\x01a"), 2_500_000)
	receivePublished(t, "rtmp://"+address+"/live/key", len(payloads), func() {
		for range 110 {
			if idle, err := net.Dial("tcp", address); assert.NoError(t, err) {
				defer idle.Close()
			}
		}
		sendToListener(t, address, slices.Concat(clientHandshake, publisher.encodeMessage(20, 0, nestedObjects)))
		sendToListener(t, address, slices.Concat(session, publisher.encodeMessage(18, 0, nestedObjects)))
	})
}

func TestRTMPSourcesShareAPortAndStopSeparately(t *testing.T) {
	t.Parallel()
	path, _ := encodeClip(t, "clip.ts", slicedClipOptions)
	payloads := listPayloads(readClipFrames(t, path), media.TrackVideo)
	address, publisher := agenttest.AllocateAddress(), mockPublisher{basicHeader: "\x03"}
	mainSession, lowSession := publisher.encodeSession(t, "main", payloads[:20]), publisher.encodeSession(t, "low", payloads[20:40])
	frames := receivePublished(t, "rtmp://"+address+"/live/main", 20, func() {
		t.Run("second source", func(t *testing.T) {
			frames := receivePublished(t, "rtmp://"+address+"/live/low", 20, func() { sendToListener(t, address, lowSession) })
			assert.Equal(t, payloads[20:40], listPayloads(frames, media.TrackVideo))
		})
		sendToListener(t, address, mainSession)
	})
	assert.Equal(t, payloads[:20], listPayloads(frames, media.TrackVideo))
}
