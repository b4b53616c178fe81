package source

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/test/agent/videoforms"
)

var errEnoughFrames = errors.New("the test has enough frames")

// collectFrames runs a source until it ends or has given limit frames.
func collectFrames(t *testing.T, config Config, limit int) (frames []Frame, log string, err error) {
	var output strings.Builder
	start := time.Now()
	config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	config.Now = func() media.Instant { return media.Instant(time.Since(start)) }
	config.Emit = func(frame Frame) error {
		assert.LessOrEqual(t, frame.Captured, config.Now())
		if frames = append(frames, frame); len(frames) == limit {
			return errEnoughFrames
		}
		return nil
	}
	if err = Run(t.Context(), config); errors.Is(err, errEnoughFrames) {
		err = nil
	}
	return frames, output.String(), err
}

// encodeClip returns the path and the bytes of ten small frames.
func encodeClip(t testing.TB, name, options string) (string, []byte) {
	path := filepath.Join(t.TempDir(), name)
	arguments := strings.Fields("-f lavfi -i testsrc2=size=64x64:rate=25:duration=0.4 " + options)
	_, err := videoforms.RunFFmpeg(t.Context(), append(arguments, path)...)
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, data
}

func TestLoopedFileKeepsItsFrameRate(t *testing.T) {
	path, _ := encodeClip(t, "clip.mp4", "-c:v libx264")
	synctest.Test(t, func(t *testing.T) {
		frames, _, err := collectFrames(t, Config{Location: path, Loop: true}, 35)
		require.NoError(t, err)
		for index, frame := range frames {
			assert.Equal(t, time.Duration(index)*testInterval, frame.Captured.Sub(0))
			assert.Equal(t, index%10 == 0, frame.Keyframe)
		}
	})
}

func TestTransportStreamSurvivesGarbageDuplicatesAndJoins(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-c:v libx264")
	var duplicated []byte
	for packet := range slices.Chunk(clip, tsPacketSize) {
		duplicated = slices.Concat(duplicated, packet, packet)
	}
	synctest.Test(t, func(t *testing.T) {
		input := bytes.NewReader(slices.Concat([]byte("Garbage"), clip, duplicated, clip))
		frames, _, err := collectFrames(t, Config{Location: "-", Stdin: input}, 0)
		require.NoError(t, err)
		require.Len(t, frames, 30)
		for index, frame := range frames {
			assert.Equal(t, frames[index%10].Payload, frame.Payload)
		}
	})
}

func TestTruncatedFileGivesItsFramesAndThenAnError(t *testing.T) {
	path, clip := encodeClip(t, "clip.mp4", "-c:v libx264 -movflags faststart")
	require.NoError(t, os.Truncate(path, int64(len(clip)-1)))
	frames, _, err := collectFrames(t, Config{Location: path}, 0)
	assert.ErrorContains(t, err, "truncated")
	assert.Len(t, frames, 9)
}

func TestUnusableSourceGetsAnErrorThatNamesTheCause(t *testing.T) {
	for _, test := range []struct{ location, encoderOptions, expected string }{
		{"clip.ts", "-c:v mpeg2video", "the video codec is MPEG2 Video"},
		{"clip.mp4", "-c:v libvpx-vp9", "the video codec is VP9"},
		{"clip.ts", "-f lavfi -i sine=duration=1 -map 1", "no video track"},
		{"clip.mkv", "-c:v libx264", "neither MPEG-TS nor an MP4 file"},
		{filepath.Join(t.TempDir(), "absent.mp4"), "", "no such file"},
		{"rtmp://user:secret@127.0.0.1/live", "", "only rtsp and rtsps URLs take a user name"},
		{"rtsp://user:secret%@127.0.0.1/live", "", "percent-encode"},
		{"rtsp://localhost:1/secret@127.0.0.1/live", "", "percent-encode"},
		{"http://127.0.0.1/user=admin&password=secret&channel=1", "", `scheme "http" is not supported`},
		{"srt://127.0.0.1:1?mode=rendezvous&passphrase=secretsecret", "", `mode "rendezvous" is not supported`},
		{"srt://127.0.0.1:1?latency=200000", "", "give it in milliseconds"},
		{"srt://127.0.0.1:1?mode=listener&streamid=#!::r=camera&pasphrase=secretsecret", "", `option "pasphrase" is unknown`},
		{"srt://127.0.0.1:1?mode=listener&streamid=#!::r=camera,passphrase=secretsecret", "", "separate options with &"},
		{"srt://127.0.0.1:1?mode=listener&passphrase=", "", "option 2 of the URL is not NAME=VALUE"},
		{"srt://127.0.0.1:1?mode=listener&latency=200ms", "", "not an integer"},
		{"udp://127.0.0.1", "", "port"},
		{"-", "", "no data arrived"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			t.Parallel()
			if test.encoderOptions != "" {
				test.location, _ = encodeClip(t, test.location, test.encoderOptions)
			}
			_, log, err := collectFrames(t, Config{Location: test.location, Stdin: strings.NewReader("")}, 0)
			require.ErrorContains(t, err, test.expected)
			assert.NotContains(t, err.Error()+log, "secret")
		})
	}
}

// newTestStream returns a stream that appends its output to frames.
func newTestStream(frames *[]*timedFrame) *stream {
	config := Config{Now: media.Now, Logger: slog.New(slog.DiscardHandler)}
	return newStream(config, func(frame *timedFrame) { *frames = append(*frames, frame) })
}

// fuzzReader checks that read, given any input, ends, starts each track with a keyframe and gives valid audio packets.
func fuzzReader(t *testing.T, read readFunc) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var frames synchronizer
	s, count := newTestStream(nil), 0
	s.output = func(frame *timedFrame) {
		assert.True(t, frame.Keyframe || !frame.isFirst)
		assert.False(t, frame.Keyframe && frame.Damaged)
		if frames.addFrame(frame); frame.Track == media.TrackAudio {
			_, err := media.ParseAudioPacket(frame.Payload)
			assert.NoError(t, err)
		}
		if count++; count == 1000 {
			cancel()
		}
	}
	_ = read(ctx, s) // most inputs are malformed
}

func FuzzReadMP4(f *testing.F) {
	for _, flags := range []string{"faststart", "frag_keyframe+empty_moov"} {
		_, clip := encodeClip(f, "clip.mp4", "-f lavfi -i anullsrc=duration=0.1 -c:a aac -c:v libx264 -s 16x16 -movflags "+flags)
		f.Add(clip)
	}
	_, clip := encodeClip(f, "clip.mp4", videoforms.BuildH265Options("bframes=2"))
	f.Add(clip)
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzReader(t, func(ctx context.Context, s *stream) error {
			return readMP4(ctx, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), s)
		})
	})
}

func FuzzReadMPEGTS(f *testing.F) {
	_, clip := encodeClip(f, "clip.ts", "-f lavfi -i anullsrc=duration=0.1 -c:a aac -c:v libx264 -s 16x16")
	f.Add(clip)
	for _, name := range []string{"clip.ts", "clip.h265"} {
		_, clip = encodeClip(f, name, videoforms.BuildH265Options("bframes=2:keyint=4:min-keyint=4:qp=50"))
		f.Add(clip)
	}
	_, clip = encodeClip(f, "clip.h264", "-c:v libx264 -s 16x16")
	f.Add(clip)
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzReader(t, func(ctx context.Context, s *stream) error { return readMPEGTS(ctx, bytes.NewReader(data), s) })
	})
}

func FuzzAssembleRTP(f *testing.F) {
	f.Add([]byte("\x18\x00\x05\x67\x42\x00\x1e\x80\x00\x02\x68\x80"), []byte("\x7c\x85\x01"), []byte("\x7c\x45\x02"), uint32(3000))
	f.Add([]byte("\x60\x01\x00\x07\x40\x01\x0c\x01\xff\xff\x01\x00\x04\x44\x01\xc1\x72"), []byte("\x62\x01\x93\xaf"), []byte("\x62\x01\x53\x02"), uint32(3000))
	f.Fuzz(func(t *testing.T, first, second, third []byte, timestamp uint32) {
		fuzzReader(t, func(_ context.Context, s *stream) error {
			assembler := newRTPVideo(s, media.CodecH264)
			for i, payload := range [][]byte{first, second, third} {
				header := rtp.Header{SequenceNumber: uint16(i), Timestamp: timestamp, Marker: i == 2}
				assembler.addPacket(&rtp.Packet{Header: header, Payload: payload})
			}
			return nil
		})
	})
}
