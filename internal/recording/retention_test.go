package recording

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/store/storetest"
)

func TestHeldFootageSurvivesRetentionAndALostDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	held, otherGroup := storetest.NewStream(1), storetest.NewStream(2)
	c.storeFrames(slices.Concat(held.Frames(0, 43), otherGroup.Frames(0, 150)), 0, 1)
	c.storeFrames(held.Frames(43, 150), 1, 2) // the keyframe of the hold is not on node 2
	hold, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: " 25-0042 ", Cameras: []media.CameraID{1, 1},
		TimeRange: held.Times(47, 85)})
	require.NoError(t, err)
	require.Equal(t, "25-0042", hold.CaseNumber)
	require.Equal(t, []retention.Hold{hold}, c.nodes[2].ListHolds())
	require.NoError(t, c.nodes[1].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.waitUntil("footage around the hold is deleted",
		func() bool { return c.countCopies(held, 0, 40)[1]+c.countCopies(held, 90, 150)[1] == 0 })

	for index := range c.nodes {
		c.stopNode(index)
		c.restartNode(index, vfs.NewMem())
		c.waitForRepair()
		require.Equal(t, 2, c.countCopies(held, 40, 85)[0])
	}
	frames, gaps := c.collectReplay(0, hold.TimeRange)
	require.Equal(t, held.Frames(40, 85), frames)
	require.Empty(t, gaps)
	require.Equal(t, []footage.State{footage.StateExpired, footage.StateSaved, footage.StateExpired}, c.listStates(0, held.Times(0, 150)))

	require.NoError(t, c.nodes[2].ReleaseHold(t.Context(), hold.ID))
	require.ErrorIs(t, c.nodes[2].ReleaseHold(t.Context(), hold.ID), footage.ErrNotFound)
	c.waitUntil("the released footage is deleted", func() bool { return c.countCopies(held, 0, 150)[1] == 0 })
	c.waitForStatus(func(status repair.Status) bool { return status.RepairComplete && status.UnavailableBytes == 0 })
	require.Equal(t, 2, c.countCopies(otherGroup, 0, 150)[0])
}

func TestHoldKeepsNothingBeforeItsKeyframe(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 43), 0, 1)
	_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(205, 245)})
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	c.waitUntil("all but the last GOP is deleted", func() bool { return c.countCopies(stream, 0, 40)[1] == 0 })
	require.Equal(t, 2, c.countCopies(stream, 40, 43)[0], "the backlog may depend on this keyframe")

	c.storeFrames(stream.Frames(43, 250), 1, 2)
	c.waitUntil("everything before the hold's keyframe is deleted", func() bool { return c.countCopies(stream, 0, 200)[1] == 0 })
	require.Equal(t, 2, c.countCopies(stream, 200, 245)[0])
}

func TestNothingIsDeletedUnlessAllHoldsAreKnown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	_, err := c.nodes[0].LoadDeletionPolicy(t.Context())
	require.NoError(t, err)
	c.control.SetQuorum(false)
	require.ErrorIs(t, c.nodes[0].config.Store.DeleteExpired(t.Context(), c.nodes[0].LoadDeletionPolicy), control.ErrUnavailable)
	c.control.SetQuorum(true)
	_, err = c.control.Commit(t.Context(), control.Schema[retention.Hold]{Prefix: retention.HoldSchema.Prefix, Version: 2}.PutOp("newer", retention.Hold{}))
	require.NoError(t, err)
	require.ErrorContains(t, c.nodes[0].config.Store.DeleteExpired(t.Context(), c.nodes[0].LoadDeletionPolicy), "version")
}

func TestInvalidHoldsAndRulesAreRefused(t *testing.T) {
	t.Parallel()
	service := startCluster(t, 1, Config{}).nodes[0]
	cameras, times := []media.CameraID{1}, media.TimeRange{Start: 1, End: 2}
	for expected, hold := range map[string]retention.Hold{
		"case_number": {CaseNumber: " ", Cameras: cameras, TimeRange: times},
		"one line":    {CaseNumber: "a\nb", Cameras: cameras, TimeRange: times},
		"cameras":     {CaseNumber: "1", TimeRange: times},
		"not before":  {CaseNumber: "1", Cameras: cameras},
	} {
		_, err := service.AddHold(t.Context(), hold)
		require.ErrorIs(t, err, footage.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, service.ListHolds())
	require.ErrorIs(t, service.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: -time.Hour}), footage.ErrInvalidArgument)
	require.NoError(t, service.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
	require.Equal(t, []retention.Rule{{Group: "odd", Period: time.Hour}}, service.ListRetention())
	require.NoError(t, service.SetRetention(t.Context(), retention.Rule{Group: "odd"}))
	require.Empty(t, service.ListRetention())
}

func TestHoldOfTheLargestSizeFitsOneCommit(t *testing.T) {
	t.Parallel()
	c, cameras := startCluster(t, 1, Config{}), make([]media.CameraID, retention.MaxHoldCameras+1)
	for i := range cameras {
		cameras[i] = media.CameraID(10_000_000 + i)
	}
	hold := retention.Hold{CaseNumber: "1", Cameras: cameras, TimeRange: storetest.NewStream(1).Times(0, 10), Note: strings.Repeat("<", retention.MaxNoteLength)}
	_, err := c.nodes[0].AddHold(t.Context(), hold)
	require.ErrorIs(t, err, footage.ErrInvalidArgument)
	hold.Cameras, hold.IntactTimes = cameras[1:], map[media.CameraID][]media.TimeRange{}
	for _, camera := range cameras[:retention.MaxIntactRanges] {
		hold.IntactTimes[camera] = []media.TimeRange{{Start: hold.Start + 1, End: hold.End + 1}}
	}
	auditedIDs, err := json.Marshal(hold.Cameras) // The API adds them to the commit.
	require.NoError(t, err)
	require.Less(t, retention.HoldSchema.PutOp("", hold).Size()+len(auditedIDs), control.MaxCommitBytes-restore.MaxBatchBytes)
}
