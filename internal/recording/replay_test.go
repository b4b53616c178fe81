package recording

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store/storetest"
)

func TestReplayIsTheUnionOfAllHoldersFromThePrecedingKeyframe(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 23), 0, 1)
	c.storeFrames(stream.Frames(22, 50), 2, 3)
	c.storeFrames(stream.Frames(63, 90), 1, 2)
	for index := range c.nodes {
		frames, gaps := c.collectReplay(index, stream.Times(27, 85))
		require.Equal(t, slices.Concat(stream.Frames(20, 50), stream.Frames(63, 85)), frames)
		require.Equal(t, []footage.Interval{{TimeRange: media.TimeRange{Start: stream.Time(48) + 1, End: stream.Time(63)}, State: footage.StateNotUploaded}}, gaps)
	}
	frames, _ := c.collectReplay(0, stream.Times(65, 72))
	require.Equal(t, stream.Frames(65, 72), frames, "the keyframe is not uploaded")

	c.storeFrames(stream.Frames(50, 63), 0, 3)
	frames, gaps := c.collectReplay(0, stream.Times(65, 72))
	require.Equal(t, stream.Frames(60, 72), frames)
	require.Empty(t, gaps)
}

func TestReplayFindsTheKeyframeInThePreviousIncarnation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	stream := storetest.NewStream(1)
	frames := stream.Frames(0, 30)
	for index := range frames[13:] {
		frames[13+index].Sequence = media.NewSequence(frames[0].Sequence.Incarnation()+1, uint32(index))
	}
	for index := range frames[20:] {
		frames[20+index].Sequence = media.NewSequence(frames[0].Sequence.Incarnation()+2, uint32(index))
	}
	c.storeFrames(frames, 0, 1)
	for start, keyframe := range map[int]int{12: 10, 13: 10, 17: 10, 20: 20, 22: 20} {
		replayed, _ := c.collectReplay(0, stream.Times(start, 25))
		require.Equal(t, frames[keyframe:25], replayed, "start %d", start)
	}
}

func TestReplayRefusesAnEmptyRangeAndStopsOnBreak(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(5, 30), 0, 1)
	readFirst := func(times media.TimeRange) (Item, error) {
		for item, err := range c.nodes[0].Replay(t.Context(), 1, times) {
			return item, err
		}
		return Item{}, nil
	}
	_, err := readFirst(stream.Times(5, 5))
	require.ErrorIs(t, err, footage.ErrInvalidArgument)
	item, err := readFirst(stream.Times(0, 30))
	require.NoError(t, err)
	require.Equal(t, &footage.Interval{TimeRange: stream.Times(0, 5), State: footage.StateNotUploaded}, item.Gap)
}

func TestBacklogReportSeparatesNeverCapturedFromNotUploaded(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	c := startCluster(t, 1, Config{GetBacklog: func(context.Context, media.CameraID) footage.Backlog {
		return footage.Backlog{ReportedAt: stream.Time(500), IdleSince: stream.Time(200), Pending: []media.TimeRange{stream.Times(100, 200)}}
	}})
	require.Equal(t, []footage.State{footage.StateUnknown, footage.StateNotUploaded, footage.StateNeverCaptured, footage.StateNotUploaded}, c.listStates(0, stream.Times(0, 600)))
}

func TestReplayContinuesWhenItsHolderStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	stream := storetest.NewStream(1)
	stream.PayloadSize = 400_000 // more in total than the socket buffers hold
	expected := stream.Frames(0, 60)
	c.storeFrames(expected, 1, 2)
	// The first extent is readable on node 1 only, so the replay starts there.
	storetest.CorruptPayload(t, c.nodes[2].storeConfig.FS, "/data", expected[0].Payload)
	count := 0
	for item, err := range c.nodes[0].Replay(t.Context(), 1, stream.Times(0, 58)) {
		require.NoError(t, err)
		require.Equal(t, expected[count].Payload, item.Frame.Payload)
		if count++; count == 3 {
			c.stopNode(1)
		}
	}
	require.Equal(t, 58, count)
}

func TestFramesCorruptOnEveryHolderAreLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{}, disableCommitTimer)
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 40), 0, 1)
	for _, node := range c.nodes {
		storetest.CorruptPayload(t, node.storeConfig.FS, "/data", stream.Frame(15).Payload)
	}
	frames, gaps := c.collectReplay(0, stream.Times(0, 35))
	require.Equal(t, slices.Concat(stream.Frames(0, 10), stream.Frames(20, 35)), frames)
	require.Equal(t, []footage.Interval{{TimeRange: media.TimeRange{Start: stream.Time(9) + 1, End: stream.Time(19) + 1}, State: footage.StateLost}}, gaps)
}

func TestFootageOfAbsentHoldersIsUnavailableNotMissing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{RepairDelay: waitTimeout})
	stream := storetest.NewStream(1)
	times := stream.Times(0, 100)
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.waitForRepair()
	c.stopNode(0)
	require.Equal(t, []footage.State{footage.StateSaved, footage.StateNotUploaded}, c.listStates(2, times), "one absent node hides nothing")
	c.stopNode(1)
	require.Equal(t, []footage.State{footage.StateUnavailable}, c.listStates(2, times))
	_, err := c.nodes[2].ListFixes(t.Context(), 1, times)
	require.ErrorIs(t, err, footage.ErrUnavailable)

	// Now no running process has ever seen the footage, and its only copy is on the absent node.
	c.stopNode(2)
	c.restartNode(1, vfs.NewMem())
	c.restartNode(2, c.nodes[2].storeConfig.FS)
	c.waitForRepair()
	for index := 1; index <= 2; index++ {
		require.Equal(t, []footage.State{footage.StateUnavailable}, c.listStates(index, times))
	}
	c.restartNode(0, c.nodes[0].storeConfig.FS)
	require.Equal(t, []footage.State{footage.StateSaved, footage.StateNotUploaded}, c.listStates(1, times))
}

func TestPartitionedNodeWithholdsAnIncompleteAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{RepairDelay: waitTimeout})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	c.stopNode(0)
	c.stopNode(1)
	ctx, cancel := context.WithTimeout(t.Context(), peercall.MaxPartitionWait/2)
	defer cancel()
	_, err := c.nodes[2].Timeline(ctx, 1, stream.Times(0, 45))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestReplayFailsWhenItsNodeIsPartitionedMidway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{RepairDelay: waitTimeout})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	var lastError error
	for item, err := range c.nodes[2].Replay(t.Context(), 1, stream.Times(0, 45)) {
		require.Nil(t, item.Gap)
		if lastError = err; c.nodes[0].stop != nil {
			c.stopNode(0)
			c.stopNode(1)
		}
	}
	require.ErrorIs(t, lastError, footage.ErrUnavailable)
}

func TestReplayWaitsForAPartitionToEndBeforeItFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{RepairDelay: waitTimeout})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 50), 0, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lastError error
	for item, err := range c.nodes[2].Replay(ctx, 1, stream.Times(0, 45)) {
		require.Nil(t, item.Gap)
		if lastError = err; c.nodes[0].stop != nil {
			c.stopNode(0)
			c.stopNode(1)
			time.AfterFunc(peercall.MaxPartitionWait/2, cancel)
		}
	}
	require.ErrorIs(t, lastError, context.Canceled)
}
