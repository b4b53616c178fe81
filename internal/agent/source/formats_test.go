package source

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/asticode/go-astits"
	srt "github.com/datarhei/gosrt"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
	"example.com/fieldcam/test/agent/videoforms"
)

// audioClipOptions give 2 s of video with B-frames, and 1.5 s of audio that starts 0.3 s later.
const audioClipOptions = "-itsoffset 0.3 -f lavfi -i sine=duration=1.5 -vf loop=4:10,setpts=N/25/TB -c:v libx264 -bf 3 "

func selectTrack(frames []Frame, track media.Track) []Frame {
	return slices.DeleteFunc(slices.Clone(frames), func(frame Frame) bool { return frame.Track != track })
}

// checkAudio requires the audio of frames to have the given codec, the length and offset of audioClipOptions and no gap.
// It returns the joined data of the packets.
func checkAudio(t *testing.T, frames []Frame, codec media.AudioCodec) (data []byte) {
	video, audio := selectTrack(frames, media.TrackVideo), selectTrack(frames, media.TrackAudio)
	start := video[0].Captured.Add(video[0].PresentationOffset + 300*time.Millisecond)
	var elapsed time.Duration
	for _, frame := range audio {
		packet, err := media.ParseAudioPacket(frame.Payload)
		require.NoError(t, err)
		require.Equal(t, codec, packet.Codec)
		require.InDelta(t, elapsed, frame.Captured.Sub(start), float64(30*time.Millisecond))
		data, elapsed = append(data, packet.Data...), elapsed+packet.Duration()
	}
	require.InDelta(t, 1500*time.Millisecond, elapsed, float64(50*time.Millisecond))
	return data
}

func TestAudioOfAFileIsUnchangedAndSynchronized(t *testing.T) {
	for _, test := range []struct {
		name, options string
		codec         media.AudioCodec
	}{
		{"aac.mp4", "-c:a aac", media.CodecAAC},
		{"aac.mov", "-c:a aac -ac 2", media.CodecAAC},
		{"fragmented.mp4", "-c:a aac -movflags frag_keyframe+delay_moov -g 10", media.CodecAAC},
		{"opus.mp4", "-c:a libopus", media.CodecOpus},
		{"mulaw.mov", "-c:a pcm_mulaw -ar 8000", media.CodecMuLaw},
		{"alaw.mov", "-c:a pcm_alaw -ar 8000 -ac 2", media.CodecALaw},
		{"adts.ts", "-c:a aac", media.CodecAAC},
		{"latm.ts", "-c:a aac -mpegts_flags latm", media.CodecAAC},
		{"opus.ts", "-c:a libopus", media.CodecOpus},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			path, _ := encodeClip(t, test.name, audioClipOptions+test.options)
			frames := readClipFrames(t, path)
			require.Len(t, listPayloads(frames, media.TrackVideo), 50)
			data := checkAudio(t, frames, test.codec)
			if !strings.HasSuffix(path, ".ts") { // There, ffmpeg's packets include their framing.
				expected, err := videoforms.RunFFmpeg(t.Context(), "-i", path, "-map", "0:a", "-c", "copy", "-f", "data", "-")
				require.NoError(t, err)
				assert.Equal(t, sha256.Sum256(expected), sha256.Sum256(data))
			}
			synctest.Test(t, func(t *testing.T) {
				silent, _, err := collectFrames(t, Config{Location: path, NoAudio: true}, 0)
				require.NoError(t, err)
				assert.Equal(t, selectTrack(frames, media.TrackVideo), silent)
			})
		})
	}
}

func TestUnusualFileGivesEveryPicture(t *testing.T) {
	const withAudio = "-f lavfi -i sine=duration=0.4 -c:v libx264 "
	for name, options := range map[string]string{
		"audio-program-first.ts": withAudio + "-map 1 -map 0 -c:a aac -program st=0 -program st=1",
		"time-codes.m2ts":        "-c:v libx264",
		"mp2-audio.ts":           withAudio + "-c:a mp2",
		"mp3-audio.mp4":          withAudio + "-c:a libmp3lame",
		"interlaced.ts":          "-c:v libx264 -flags +ildct -x264-params weightp=2:b-pyramid=strict",
	} {
		path, _ := encodeClip(t, name, options)
		assert.Len(t, listPayloads(readClipFrames(t, path), media.TrackVideo), 10, name)
	}
}

func TestIntraPicturesAreKeyframesInAStreamThatMarksNone(t *testing.T) {
	const options = "-vf loop=5:10,setpts=N/25/TB -c:v libx264 -g 20 -bf 1 -x264-params open-gop=1:scenecut=0"
	path, _ := encodeClip(t, "clip.ts", options+" -bsf:v filter_units=remove_types=5-6")
	frames := readClipFrames(t, path)
	assert.GreaterOrEqual(t, len(listPayloads(frames, media.TrackVideo)), 40)
	keyframes := slices.DeleteFunc(frames, func(frame Frame) bool { return !frame.Keyframe })
	require.Len(t, keyframes, 2)
	assert.True(t, video.ParseEntryPoint(&media.Frame{Payload: keyframes[0].Payload}).IsBrokenLink)
	assert.False(t, video.ParseEntryPoint(&media.Frame{Payload: keyframes[1].Payload}).IsBrokenLink)
}

func TestRotationOfAnMP4FileIsKept(t *testing.T) {
	t.Parallel()
	upright, _ := encodeClip(t, "clip.mp4", "-c:v libx264 -s 64x32")
	for _, degrees := range []int{90, 180, 270} {
		path := filepath.Join(t.TempDir(), "rotated.mp4")
		_, err := videoforms.RunFFmpeg(t.Context(), "-i", upright, "-c", "copy", "-metadata:s:v", fmt.Sprint("rotate=", degrees), path)
		require.NoError(t, err)
		var byteStream []byte
		for _, frame := range readClipFrames(t, path) {
			require.Equal(t, nal.Orientation{QuarterTurns: degrees / 90}, video.ParseEntryPoint(&media.Frame{Payload: frame.Payload}).Orientation)
			byteStream, err = nal.AppendAnnexB(byteStream, frame.Payload)
			require.NoError(t, err)
		}
		require.NoError(t, os.WriteFile(path+".h264", byteStream, 0o600))
		expected, err := videoforms.DecodePictures(t.Context(), path)
		require.NoError(t, err)
		actual, err := videoforms.DecodePictures(t.Context(), path+".h264")
		require.NoError(t, err)
		assert.Equal(t, expected.Hashes, actual.Hashes, "%d degrees", degrees)
	}
}

func TestTwoSRTListenersCannotShareAPort(t *testing.T) {
	other, err := srt.Listen("srt", "127.0.0.1:0", srt.DefaultConfig())
	require.NoError(t, err)
	defer other.Close()
	assert.ErrorIs(t, receiveError(t, "srt://"+other.Addr().String()+"?mode=listener"), syscall.EADDRINUSE)
}

func FuzzSanitizeSDP(f *testing.F) {
	f.Add([]byte(videoSDP + "m=audio 0 RTP/AVP 97\r\na=rtpmap:97 MPEG4-GENERIC/16000/2\r\n"))
	f.Fuzz(func(t *testing.T, tracks []byte) {
		sanitized := sanitizeSDP(append([]byte(videoSDP+"m="), tracks...), func(error) {})
		require.NoError(t, validateTrack(strings.TrimPrefix(string(sanitized), sdpHeader)))
	})
}

func FuzzParseTransportAudio(f *testing.F) {
	f.Add(byte(0x0f), []byte("\xff\xf1\x50\x40\x01\x1f\xfc\x01"))
	f.Add(byte(0x11), []byte("\x56\xe0\x08\x20\x00\x12\x08\x1f\xe0\x08\x08"))
	f.Add(byte(0x06), []byte("\x7f\xe0\x02\x08\x01"))
	f.Fuzz(func(t *testing.T, streamType byte, data []byte) {
		fuzzReader(t, func(_ context.Context, s *stream) error {
			audio := tsAudio{stream: s, streamType: astits.StreamType(streamType), channelCount: 1}
			audio.addPES(pesPacket{data: data, hasTime: true, isComplete: true})
			return nil
		})
	})
}

func FuzzParseProgramMap(f *testing.F) {
	f.Add([]byte("\xe1\x00\xf0\x00\x1b\xe1\x00\xf0\x00\x06\xe1\x01\xf0\x0a\x05\x04Opus\x7f\x02\x80\x02"))
	f.Fuzz(func(t *testing.T, data []byte) {
		program, err := parseProgramMap(data)
		require.Equal(t, err == nil, program.videoPID != 0)
	})
}

func FuzzDemuxFLV(f *testing.F) {
	f.Add([]byte("\x17\x01\x00\x00\x00\x00\x00\x00\x02\x65\x88"), []byte("\x91avc1\x00\x00\x00\x00\x00\x00\x02\x65\x88"))
	f.Add([]byte("\xaf\x00\x12\x08"), []byte("\x91mp4a\x01\x02"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fuzzReader(t, func(_ context.Context, s *stream) error {
			demuxer := newFLVDemuxer(s)
			return errors.Join(demuxer.addVideoTag(first, 0), demuxer.addVideoTag(second, 0),
				demuxer.addAudioTag(first, 0), demuxer.addAudioTag(second, 0))
		})
	})
}

func FuzzJoinAACFragments(f *testing.F) {
	f.Add([]byte("\x00\x10\x00\x18ab"), []byte("\x00\x10\x00\x18c"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fragments := aacFragments{sizeLength: 13}
		for index, payload := range [][]byte{first, second} {
			joined, _ := fragments.addPacket(&rtp.Packet{Header: rtp.Header{SequenceNumber: uint16(index)}, Payload: payload})
			require.NotEqual(t, joined == nil, fragments.joined == nil)
		}
	})
}
