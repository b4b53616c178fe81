//go:build knownissues

package source

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestKnownIssueSecondClipOfANetworkSourceKeepsItsIntervals(t *testing.T) {
	const clipLength = 20 * time.Second
	frames := deliverFrames(t, timedFrame{}, 1000, time.Minute, func(nominal time.Duration) time.Duration {
		return nominal / clipLength * 10 * time.Second
	})
	require.InDelta(t, clipLength, frames[999].Captured.Sub(frames[500].Captured), float64(time.Second))
}
