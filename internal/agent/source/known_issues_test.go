//go:build knownissues

package source

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestKnownIssueSixteenPacketsMissingFromAPPictureAreNotMarked(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-vf scale=320:240,noise=alls=50:allf=t -c:v libx264 -bf 0 -qp 20")
	packets := listVideoPackets(clip)
	starts := slices.DeleteFunc(slices.Clone(packets), func(index int) bool { return !(*tsPacket)(clip[index*tsPacketSize:]).startsPayloadUnit() })
	first := slices.Index(packets, starts[5]) + 2
	require.Less(t, packets[first+16], starts[6]-1)
	received := demuxUnnumbered(t, slices.Concat(clip[:packets[first]*tsPacketSize], clip[packets[first+16]*tsPacketSize:]))
	require.True(t, received[5].Damaged)
}

func TestKnownIssueDelayBeforeTheAgentIsNotMeasured(t *testing.T) {
	const delay = 3 * time.Second
	last := deliverFrames(t, timedFrame{}, 100, time.Minute, func(nominal time.Duration) time.Duration { return nominal + delay })[99]
	require.LessOrEqual(t, last.Captured.Sub(0)-last.ExtraAge, 99*testInterval)
}

func TestKnownIssueWrongAACSampleRateIsNotReportedToTheCluster(t *testing.T) {
	const interval = 64 * time.Millisecond
	var frames []*timedFrame
	var reported error
	var now time.Duration
	s := newTestStream(&frames)
	s.frameCount, s.config.Now, s.config.OnError = 1, func() media.Instant { return media.Instant(now) }, func(err error) { reported = err }
	packet := media.AudioPacket{Codec: media.CodecAAC, ChannelCount: 1, SampleRate: 8000, Config: []byte{0x15, 0x88}, Data: []byte{1}}
	for ; now < 8*time.Second; now += interval {
		s.writeAudio([]media.AudioPacket{packet}, now)
	}
	require.Equal(t, 16000, s.audio.estimator.rate.sampleRate)
	require.ErrorContains(t, reported, "sample rate")
}
