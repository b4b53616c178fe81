//go:build knownissues

package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func TestKnownIssueExpiredPartOfAnObjectStaysExpiredUnderALongerPeriod(t *testing.T) {
	c, stream := startCluster(t, 2, Config{}, disableCommitTimer), storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 150), 0, 1)
	c.enableArchive(&buckettest.Memory{}, 0, 1)
	c.evictAll()
	node, expected := c.nodes[0], []footage.State{footage.StateExpired, footage.StateSaved, footage.StateExpired}
	_, err := node.AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(47, 85)})
	require.NoError(t, err)
	require.NoError(t, node.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.waitUntil("the expired footage is hidden", func() bool { return slices.Equal(expected, c.listStates(0, stream.Times(0, 149))) })
	require.NoError(t, node.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: 100 * 365 * day}))
	c.waitUntil("deletion applies the longer period", func() bool { return node.GetHiddenExpiry(1).Before < stream.Start })
	require.Equal(t, expected, c.listStates(0, stream.Times(0, 149)))
}

func TestKnownIssueRangeWithTwoRecordingsOfOneSequenceReplaysBoth(t *testing.T) {
	c, earlier, later := startCluster(t, 2, Config{}), storetest.NewStream(1), storetest.NewStream(1)
	later.Start = later.Start.Add(time.Hour)
	c.storeFrames(earlier.Frames(0, 50), 0, 1)
	c.enableArchive(&buckettest.Memory{}, 0, 1)
	c.evictAll()
	c.storeFrames(later.Frames(0, 30), 0, 1)
	frames, _ := c.collectReplay(0, media.TimeRange{Start: earlier.Start, End: later.Time(30)})
	require.Equal(t, 80, len(frames))
}
