package spool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestPendingTimesFollowAcknowledgementsWithinASegment(t *testing.T) {
	const pendingCount = 5
	f := newOpenFixture(t)
	f.payloadSize = 100
	f.appendFrames(pendingCount)
	for range 100 {
		f.appendFrames(1)
		f.uploadFrames(1)
		reported, oldestPending := f.PendingTimes(1)[0], media.Timestamp(f.frameCount-pendingCount+1)
		require.LessOrEqual(t, reported.Start, oldestPending)
		require.GreaterOrEqual(t, reported.Start, oldestPending-2*pendingCount)
		require.EqualValues(t, f.frameCount+1, reported.End)
	}
	require.Len(t, f.listSegments(), 1)
}
