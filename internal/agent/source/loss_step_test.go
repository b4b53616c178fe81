package source

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

// The PIDs that ffmpeg gives to the tracks of a clip.
const ffmpegVideoPID, ffmpegAudioPID = 256, 257

// minPauseStep is the step in decoding times above which the agent reports a pause or a loss.
const minPauseStep = 500 * time.Millisecond

// listStepEnds returns the FollowsLoss value of each frame of track that ends a step of over minPauseStep.
func listStepEnds(frames []*timedFrame, track media.Track) (followsLoss []bool) {
	frames = slices.DeleteFunc(slices.Clone(frames), func(frame *timedFrame) bool { return frame.Track != track })
	for index, frame := range frames[1:] {
		if frame.decodeTime-frames[index].decodeTime > minPauseStep {
			followsLoss = append(followsLoss, frame.FollowsLoss)
		}
	}
	return followsLoss
}

func TestDecodeTimeStepOfReorderedRTPPicturesIsAtTheLoss(t *testing.T) {
	t.Parallel()
	_, clip := encodeClip(t, "clip.ts", "-vf loop=19:10,setpts=N/25/TB -c:v libx264 -x264-params keyint=25:scenecut=0:bframes=2:b-adapt=0")
	var packets []*rtp.Packet
	for index, frame := range demuxFrames(t, clip) {
		timestamp := (frame.decodeTime + frame.PresentationOffset) * videoClockRate / time.Second
		payload := convertToAnnexB(t, frame.Payload)
		packets = append(packets, &rtp.Packet{Header: rtp.Header{SequenceNumber: uint16(index), Timestamp: uint32(timestamp), Marker: true}, Payload: payload})
	}
	for start := 30; start < 55; start++ {
		for _, lostCount := range []int{1, 16, 60} {
			var received []*timedFrame
			video := newRTPVideo(newTestStream(&received), media.CodecH264)
			for _, packet := range slices.Concat(packets[:start], packets[start+lostCount:]) {
				video.addPacket(packet)
			}
			var expected []bool
			if lostCount > 1 {
				expected = []bool{true}
			}
			require.Equal(t, expected, listStepEnds(received, media.TrackVideo), "%d pictures lost from %d", lostCount, start)
		}
	}
}

// convertToAnnexB returns the NAL units of a frame's payload with start codes between them.
func convertToAnnexB(t *testing.T, payload []byte) []byte {
	units, err := nal.SplitLengthPrefixed(payload, nal.LengthSize)
	require.NoError(t, err)
	return bytes.Join(units, startCode)
}

// demuxHiddenAudioLoss drops a quarter of a clip, such that the audio's continuity counter hides the loss, and the
// video's skips videoCounterStep values. The input resumes with a PES packet of resumedPID.
func demuxHiddenAudioLoss(t *testing.T, resumedPID int, videoCounterStep byte) []*timedFrame {
	_, clip := encodeClip(t, "clip.ts", "-f lavfi -i sine=duration=8 -vf loop=19:10,setpts=N/25/TB -c:v libx264 -g 25 -bf 0 -c:a aac")
	packets := slices.Collect(slices.Chunk(clip, tsPacketSize))
	findPESStart := func(from, pid int) int {
		return from + slices.IndexFunc(packets[from:], func(data []byte) bool {
			return int((*tsPacket)(data).pid()) == pid && (*tsPacket)(data).startsPayloadUnit()
		})
	}
	start, end := findPESStart(len(packets)/4, ffmpegVideoPID), findPESStart(len(packets)/2, resumedPID)
	packetCounts := map[int]byte{}
	var received []byte
	for index, data := range slices.Concat(packets[:start], packets[end:]) {
		if index == start {
			packetCounts[ffmpegVideoPID] += videoCounterStep
		}
		pid := int((*tsPacket)(data).pid())
		data[3] = data[3]&^counterMask | packetCounts[pid]&counterMask
		packetCounts[pid]++
		received = append(received, data...)
	}
	return demuxUnnumbered(t, received)
}

func TestAudioLossThatOnlyTheVideoCounterShowsIsMarked(t *testing.T) {
	require.Equal(t, []bool{true}, listStepEnds(demuxHiddenAudioLoss(t, ffmpegVideoPID, 1), media.TrackAudio))
}

func TestHiddenAudioLossThatEndsBeforeTheNextVideoPacketIsMarked(t *testing.T) {
	require.Equal(t, []bool{true}, listStepEnds(demuxHiddenAudioLoss(t, ffmpegAudioPID, 1), media.TrackAudio))
}

func TestAudioLossThatBothContinuityCountersHideIsMarked(t *testing.T) {
	for _, resumedPID := range []int{ffmpegAudioPID, ffmpegVideoPID} {
		require.Equal(t, []bool{true}, listStepEnds(demuxHiddenAudioLoss(t, resumedPID, 0), media.TrackAudio), "PID %d", resumedPID)
	}
}

func TestAudioPauseOnPlainUDPIsNoLoss(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", `-f lavfi -i sine=duration=8 -vf loop=19:10,setpts=N/25/TB -af aselect=not(between(t\,4\,6)) -c:v libx264 -c:a aac`)
	require.Equal(t, []bool{false}, listStepEnds(demuxUnnumbered(t, clip), media.TrackAudio))
}

func TestSixteenPacketsMissingFromAPPictureAreMarked(t *testing.T) {
	checkHiddenLossIsMarked(t, "")
}

func TestInterSlicesAreNotParsedWhileTheReaderLags(t *testing.T) {
	clip := encodeClipWithHiddenLoss(t, "")
	for lag, isParsed := range map[time.Duration]bool{10 * time.Millisecond: true, 200 * time.Millisecond: false} {
		var received []*timedFrame
		demuxer := newTSDemuxer(newTestStream(&received))
		demuxer.stream.config.Now = func() media.Instant { return media.Instant(lag) }
		require.NoError(t, demuxer.addDatagram(datagram{data: clip, isUnnumbered: true, arrived: new(media.Instant(0))}))
		require.Equal(t, isParsed, received[5].Damaged, "lag=%v", lag)
	}
}

// encodeClipWithHiddenLoss returns a clip, encoded with encoderOptions, that lacks 16 packets of the P picture at index 5.
func encodeClipWithHiddenLoss(t *testing.T, encoderOptions string) []byte {
	_, clip := encodeClip(t, "clip.ts", "-vf scale=320:240,noise=alls=50:allf=t -c:v libx264 -bf 0 -qp 20 "+encoderOptions)
	packets := listVideoPackets(clip)
	starts := slices.DeleteFunc(slices.Clone(packets), func(index int) bool { return !(*tsPacket)(clip[index*tsPacketSize:]).startsPayloadUnit() })
	first := slices.Index(packets, starts[5]) + 2
	require.Less(t, packets[first+16], starts[6]-1)
	return slices.Concat(clip[:packets[first]*tsPacketSize], clip[packets[first+16]*tsPacketSize:])
}

func checkHiddenLossIsMarked(t *testing.T, encoderOptions string) {
	received := demuxUnnumbered(t, encodeClipWithHiddenLoss(t, encoderOptions))
	require.False(t, received[4].Damaged)
	require.True(t, received[5].Damaged)
}
