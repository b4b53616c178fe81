package source

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
	"example.com/fieldcam/test/agent/videoforms"
)

// buildH265ClipOptions gives 50 pictures in GOPs of 10.
func buildH265ClipOptions(parameters string) string {
	return "-vf loop=4:10,setpts=N/25/TB " + videoforms.BuildH265Options("keyint=10:min-keyint=10:"+parameters)
}

func listTimedPayloads(frames []*timedFrame) (payloads [][]byte) {
	for _, frame := range frames {
		payloads = append(payloads, frame.Payload)
	}
	return payloads
}

func TestNoLossLeavesACorruptH265PictureUnmarked(t *testing.T) {
	t.Parallel()
	for _, parameters := range []string{"ctu=16:slices=3:open-gop=0", "ctu=16:slices=2:hash=1"} {
		t.Run(parameters, func(t *testing.T) { checkEveryLossIsMarked(t, buildH265ClipOptions(parameters)) })
	}
}

func TestH265ParameterSetsMayBeOnlyInTheSDP(t *testing.T) {
	t.Parallel()
	path, _ := encodeClip(t, "clip.ts", buildH265ClipOptions("open-gop=0"))
	original := readClipFrames(t, path)
	sets, bare := nal.SplitPayload(original[0].Payload)[:3], slices.Clone(original)
	for index, frame := range bare {
		if frame.Keyframe {
			bare[index].Payload = nal.JoinLengthPrefixed(nal.SplitPayload(frame.Payload)[3:])
		}
	}
	encode := base64.StdEncoding.EncodeToString
	const sdp = "m=video 0 RTP/AVP 96\r\na=rtpmap:96 H265/90000\r\na=control:96\r\na=fmtp:96 "
	for _, parameters := range []string{
		fmt.Sprintf("sprop-vps=%s; sprop-sps=%s; sprop-pps=%s", encode(sets[0]), encode(sets[1]), encode(sets[2])),
		fmt.Sprintf("sprop-pps=%s,%[1]s;sprop-max-don-diff=0;sprop-sps=%s;sprop-vps=%s", encode(sets[2]), encode(slices.Concat(startCode, sets[1])), encode(sets[0])),
	} {
		camera := mockCamera{sdp: sdp + parameters + "\r\n", packets: slices.Concat(packetizeVideo(t, bare, false)...)}
		frames := receiveFrames(t, "rtsp://"+camera.startServer(t)+"/stream", 25)
		require.Equal(t, listPayloads(original[:25], media.TrackVideo), listPayloads(frames, media.TrackVideo))
		require.Equal(t, media.CodecH265, frames[0].Codec)
	}
	camera := mockCamera{sdp: sdp + "sprop-max-don-diff=2\r\n"}
	require.ErrorContains(t, receiveError(t, "rtsp://"+camera.startServer(t)+"/stream"), "sprop-max-don-diff=2")
}

func TestRTPGivesH265TheDecodeTimesOfItsEncoder(t *testing.T) {
	t.Parallel()
	for _, parameters := range []string{"bframes=0", "bframes=3", "bframes=3:open-gop=0:radl=2", "bframes=8:temporal-layers=1"} {
		_, clip := encodeClip(t, "clip.ts", buildH265ClipOptions(parameters))
		var clock decodeClock
		for index, frame := range demuxFrames(t, clip) {
			picture := video.Picture{Codec: frame.Codec, Payload: frame.Payload, IsKeyframe: frame.Keyframe}
			require.Equal(t, frame.decodeTime, clock.deriveDecodeTime(picture, frame.decodeTime+frame.PresentationOffset), "%s, frame %d", parameters, index)
		}
	}
}

func TestStepOfH265RTPTimestampsIsRemoved(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-vf loop=9:10,setpts=N/25/TB "+videoforms.BuildH265Options("bframes=0"))
	for _, step := range []time.Duration{-800 * time.Millisecond, -100 * time.Millisecond, 800 * time.Millisecond} {
		checkRTPTimestampStepIsRemoved(t, demuxFrames(t, clip), step)
	}
}

func TestAnnexBStreamGetsTheTimesOfItsEncoder(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ name, options string }{
		{"clip.h265", buildH265ClipOptions("bframes=0")},
		{"clip.h265", buildH265ClipOptions("bframes=4:log2-max-poc-lsb=4:ctu=16:slices=2")},
		{"clip.h265", buildH265ClipOptions("bframes=3:open-gop=0:radl=2")},
		{"clip.h264", slicedClipOptions},
		{"clip.h264", "-vf loop=4:10,setpts=N/25/TB -c:v libx264 -g 12 -x264-params bframes=3:b-adapt=0:open-gop=1"},
	} {
		_, transportStream := encodeClip(t, "clip.ts", test.options)
		_, byteStream := encodeClip(t, test.name, test.options)
		expected := demuxFrames(t, transportStream)
		for _, input := range []io.Reader{bytes.NewReader(byteStream), iotest.OneByteReader(bytes.NewReader(byteStream))} {
			var frames []*timedFrame
			require.NoError(t, readMPEGTS(t.Context(), input, newTestStream(&frames)))
			require.Equal(t, listTimedPayloads(expected), listTimedPayloads(frames), test.options)
			for index, frame := range frames {
				require.Equal(t, expected[index].decodeTime-expected[0].decodeTime, frame.decodeTime, "%s, frame %d", test.options, index)
				require.Equal(t, expected[index].PresentationOffset, frame.PresentationOffset, "%s, frame %d", test.options, index)
				require.False(t, frame.Damaged)
			}
		}
	}
}

func TestTransportStreamThatStartsAtAStartCodeIsNotAnnexB(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", slicedClipOptions)
	require.Len(t, demuxFrames(t, slices.Concat([]byte("\x00\x00\x01\x09\xf0"), clip)), len(demuxFrames(t, clip)))
}

// buildVideoTags returns the FLV tags of frames: in Enhanced RTMP if fourCC is set, and otherwise under codecID.
func buildVideoTags(frames []Frame, fourCC string, codecID byte) (tags [][]byte) {
	for _, frame := range frames {
		header := []byte{0x20 | codecID, flvCodedFrames, 0, 0, 0}
		if fourCC != "" {
			header = append([]byte{0xa0 | flvCodedFramesX}, fourCC...)
		}
		tags = append(tags, append(header, frame.Payload...))
	}
	return tags
}

func TestCodecMayChangeWithinAnInput(t *testing.T) {
	t.Parallel()
	h265Options := buildH265ClipOptions("open-gop=0")
	var transportStream, byteStream []byte
	var original []Frame
	var tags [][]byte
	for index, part := range []struct {
		options, name, fourCC string
		codecID               byte
	}{{h265Options, "clip.h265", "hvc1", 0}, {slicedClipOptions, "clip.h264", "", 7}, {h265Options, "clip.h265", "", 12}, {slicedClipOptions, "clip.h264", "avc1", 0}} {
		path, clip := encodeClip(t, "clip.ts", fmt.Sprint(part.options, " -mpegts_flags initial_discontinuity -output_ts_offset ", 2*index))
		_, raw := encodeClip(t, part.name, part.options)
		frames := readClipFrames(t, path)
		transportStream, byteStream, original = append(transportStream, clip...), append(byteStream, raw...), append(original, frames...)
		tags = append(tags, buildVideoTags(frames, part.fourCC, part.codecID)...)
	}
	readRTP := func(s *stream, pictures [][]*rtp.Packet) {
		assembler := newRTPVideo(s, media.CodecH264)
		for _, packet := range slices.Concat(pictures...) {
			assembler.addPacket(packet)
		}
		assembler.endInput()
	}
	for name, read := range map[string]func(*stream){
		"MPEG-TS": func(s *stream) { require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(transportStream), s)) },
		"Annex B": func(s *stream) { require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(byteStream), s)) },
		"RTP":     func(s *stream) { readRTP(s, packetizeVideo(t, original, false)) },
		"RTMP": func(s *stream) {
			demuxer := newFLVDemuxer(s)
			for index, tag := range tags {
				require.NoError(t, demuxer.addVideoTag(tag, time.Duration(index)*testInterval))
			}
		},
	} {
		var frames []*timedFrame
		read(newTestStream(&frames))
		require.Len(t, frames, len(original), name)
		for index, frame := range frames {
			require.Equal(t, original[index].Codec, frame.Codec, "%s, frame %d", name, index)
			require.Equal(t, original[index].Payload, frame.Payload, "%s, frame %d", name, index)
			require.False(t, frame.Damaged, "%s, frame %d", name, index)
		}
	}
}

func TestSourceWithBothCodecsIsReadAsH264(t *testing.T) {
	options := "-map 0 -map 0 " + videoforms.BuildH265Options("open-gop=0") + "-c:v:1 libx264"
	for _, test := range []struct{ name, options string }{{"clip.mp4", ""}, {"clip.ts", ""}, {"clip.ts", " -program st=0 -program st=1"}} {
		path, _ := encodeClip(t, test.name, options+test.options)
		frames := readClipFrames(t, path)
		require.Len(t, frames, 10, test)
		require.Equal(t, media.CodecH264, frames[0].Codec, test)
	}
}

// readH265Config returns the content of the hvcC box of a clip, with further bytes, and the frames of the clip.
func readH265Config(t testing.TB) (config []byte, frames []*timedFrame) {
	_, clip := encodeClip(t, "clip.mp4", buildH265ClipOptions("open-gop=0")+"-tag:v hvc1")
	_, config, _ = bytes.Cut(clip, []byte("hvcC"))
	require.NoError(t, readMP4(t.Context(), io.NewSectionReader(bytes.NewReader(clip), 0, int64(len(clip))), newTestStream(&frames)))
	return config[:200], frames
}

func TestEnhancedRTMPTakesH265ParameterSetsFromItsSequenceStart(t *testing.T) {
	config, original := readH265Config(t)
	clear(config[13:21]) // Some encoders leave the reserved bits clear.
	var frames []*timedFrame
	demuxer := newFLVDemuxer(newTestStream(&frames))
	require.NoError(t, demuxer.addVideoTag(slices.Concat([]byte("\x90hvc1"), config), 0))
	for _, frame := range original {
		units := nal.SplitPayload(frame.Payload)
		tag := slices.Concat([]byte("\xa1hvc1\x00\x00\x28"), nal.JoinLengthPrefixed(units[len(units)-1:]))
		require.NoError(t, demuxer.addVideoTag(tag, frame.decodeTime))
	}
	require.Equal(t, listTimedPayloads(original), listTimedPayloads(frames))
	require.Equal(t, testInterval, frames[0].PresentationOffset)
}

func TestDefaultTrackOfAMultitrackTagIsRecorded(t *testing.T) {
	for tag, expected := range map[string]string{
		"\x96\x03hvc1\x00main":                                    "\x93hvc1main",
		"\x96\x03hvc1\x01low":                                     "",
		"\xa6\x11avc1\x01\x00\x00\x03low\x00\x00\x00\x04main":     "\xa1avc1main",
		"\x96\x20avc1\x01\x00\x00\x03lowhvc1\x00\x00\x00\x04main": "\x90hvc1main",
		"\x96\x13hvc1\x00\x00\x00\x05main":                        "",
	} {
		require.Equal(t, expected, string(extractDefaultTrack([]byte(tag))), "%q", tag)
	}
	_, original := readH265Config(t)
	var frames []*timedFrame
	demuxer := newFLVDemuxer(newTestStream(&frames))
	for _, frame := range original {
		require.NoError(t, demuxer.addVideoTag(append([]byte("\xa6\x03hvc1\x00"), frame.Payload...), frame.decodeTime))
	}
	require.Equal(t, listTimedPayloads(original), listTimedPayloads(frames))
}

func FuzzExtractDefaultTrack(f *testing.F) {
	f.Add([]byte("\x96\x20avc1\x01\x00\x00\x03lowhvc1\x00\x00\x00\x04main"))
	f.Fuzz(func(t *testing.T, tag []byte) { require.LessOrEqual(t, len(extractDefaultTrack(tag)), len(tag)) })
}

func FuzzH265VideoTags(f *testing.F) {
	config, frames := readH265Config(f)
	f.Add(config, frames[0].Payload, frames[1].Payload)
	f.Fuzz(func(t *testing.T, config, first, second []byte) {
		fuzzReader(t, func(_ context.Context, s *stream) error {
			demuxer := newFLVDemuxer(s)
			defer demuxer.pictures.endInput()
			for index, tag := range [][]byte{append([]byte("\x90hvc1"), config...), append([]byte("\x93hvc1"), first...), append([]byte("\xa3hvc1"), second...)} {
				require.NoError(t, demuxer.addVideoTag(tag, time.Duration(index)*testInterval))
			}
			return nil
		})
	})
}

func TestH265WithIntraRefreshIsRecordedAndReported(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-vf loop=12:10,setpts=N/2/TB -r 2 "+videoforms.BuildH265Options("intra-refresh=1:ref=1"))
	var frames []*timedFrame
	s := newTestStream(&frames)
	errorsByFrameCount := map[int]error{}
	s.config.OnError = func(err error) { errorsByFrameCount[len(frames)] = err }
	require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(slices.Concat(clip, clip[:len(clip)/2])), s))
	require.Equal(t, map[int]error{0: nil, 121: errFewKeyframes, 130: nil}, errorsByFrameCount)
	require.False(t, slices.ContainsFunc(frames[1:130], func(frame *timedFrame) bool { return frame.Keyframe || frame.Damaged }))
}

// checkHiddenLossInH265KeyframeIsMarked removes 16 datagrams from within the second keyframe.
func checkHiddenLossInH265KeyframeIsMarked(t *testing.T, parameters string) {
	_, clip := encodeClip(t, "clip.ts", "-vf trim=end_frame=1,scale=320:240,noise=alls=60,loop=19:1,setpts=N/25/TB "+
		videoforms.BuildH265Options("keyint=10:min-keyint=10:qp=22:"+parameters))
	start := (bytes.LastIndex(clip, []byte("\x00\x00\x01\x40\x01"))/tsPacketSize + 7) * tsPacketSize
	require.Greater(t, len(demuxFrames(t, clip)[10].Payload), 20*7*tsPacketSize)
	received := demuxUnnumbered(t, slices.Concat(clip[:start], clip[start+16*7*tsPacketSize:]))
	require.Len(t, received, 20)
	for index, frame := range received {
		require.Equal(t, index >= 10, frame.Damaged, "picture %d", index)
	}
}

func TestHiddenLossWithinAnH265PictureWithEntryPointsIsMarked(t *testing.T) {
	checkHiddenLossInH265KeyframeIsMarked(t, "wpp=1")
}

func TestH265PicturesThatTheContinuityCounterHidesAreMarked(t *testing.T) {
	t.Parallel()
	for _, parameters := range []string{"bframes=0:open-gop=0", "bframes=0", "bframes=3"} {
		_, clip := encodeClip(t, "clip.ts", "-vf noise=alls=20:allf=t,loop=9:10,setpts=N/25/TB "+videoforms.BuildH265Options("qp=32:"+parameters))
		original, packets := demuxFrames(t, clip), listVideoPackets(clip)
		require.Less(t, len(original[0].Payload), 15*tsPacketSize)
		for start := len(packets) * 2 / 5; start < len(packets)*3/5; start++ {
			received := demuxUnnumbered(t, slices.Concat(clip[:packets[start]*tsPacketSize], clip[packets[start+16]*tsPacketSize:]))
			intact := slices.DeleteFunc(received, func(frame *timedFrame) bool { return frame.Damaged })
			require.GreaterOrEqual(t, len(intact), 60)
			for index, frame := range intact {
				isContinuous := index == 0 || frame.decodeTime == intact[index-1].decodeTime+testInterval
				entry := video.ParseEntryPoint(&media.Frame{Flags: media.FlagH265, Payload: frame.Payload})
				expected := original[(frame.decodeTime-original[0].decodeTime)/testInterval]
				require.True(t, (isContinuous || frame.Keyframe && entry.IsBrokenLink == entry.IsOpen) && hasSameSlices(frame.Codec, expected.Payload, frame.Payload),
					"%s, from packet %d: the picture at %v is not marked", parameters, start, frame.decodeTime)
			}
		}
	}
}
