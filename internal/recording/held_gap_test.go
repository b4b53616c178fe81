package recording

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func TestGapInAHoldThatPrecededDeletionIsNotExpired(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	restarted, paused := stream, stream
	restarted.Incarnation++
	paused.Start = stream.Time(270)
	for name, test := range map[string]struct {
		afterGap []media.Frame
		holdEnd  int
		expected []footage.State
	}{
		"restart":                 {restarted.Frames(300, 450), 320, []footage.State{footage.StateSaved, footage.StateUnknown, footage.StateSaved}},
		"lost frames":             {stream.Frames(300, 450), 320, []footage.State{footage.StateSaved, footage.StateLost, footage.StateSaved}},
		"pause beyond hold's end": {paused.Frames(30, 180), 200, []footage.State{footage.StateSaved, footage.StateUnknown}},
	} {
		getBacklog := func(context.Context, media.CameraID) footage.Backlog {
			return footage.Backlog{ReportedAt: stream.Time(9000)}
		}
		c := startCluster(t, 1, Config{GetBacklog: getBacklog})
		c.storeFrames(slices.Concat(stream.Frames(0, 30), test.afterGap), 0)
		held := stream.Times(0, test.holdEnd)
		_, err := c.nodes[0].AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held})
		require.NoError(t, err)
		require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
		c.deleteExpired()
		require.Equal(t, []footage.State{footage.StateExpired}, c.listStates(0, stream.Times(400, 440)), name)
		require.Equal(t, test.expected, c.listStates(0, held), name)
	}
}

func TestHeldFootageStaysIntactBesideExpiredFootageOfTheSameHold(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	held := stream.Times(0, 30)
	for name, placeHold := range map[string]func(*testing.T, *testNode){
		"other camera": func(t *testing.T, s *testNode) {
			require.NoError(t, s.SetRetention(t.Context(), retention.Rule{Group: "even", Period: time.Hour}))
			hold, err := s.AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1, 2}, TimeRange: held})
			require.NoError(t, err)
			require.Equal(t, []media.Timestamp{0, held.End}, []media.Timestamp{hold.FindExpiryEnd(1), hold.FindExpiryEnd(2)})
			require.NoError(t, s.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
		},
		"replaced hold": func(t *testing.T, s *testNode) {
			first, err := s.AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held})
			require.NoError(t, err)
			require.NoError(t, s.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}))
			_, err = s.AddHold(t.Context(), retention.Hold{CaseNumber: "2", Cameras: []media.CameraID{1}, TimeRange: stream.Times(-100, 30)})
			require.NoError(t, err)
			require.NoError(t, s.ReleaseHold(t.Context(), first.ID))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Config{GetBacklog: reportBacklogNow()})
			node := c.nodes[0]
			c.storeFrames(slices.Concat(stream.Frames(0, 30), stream.Frames(300, 330)), 0)
			placeHold(t, node)
			c.requireCopiesAfterDeletion(0, stream, 300, 330)
			c.waitForStatus(func(repair.Status) bool { return true })
			require.False(t, node.NewRetentionLookup()(1, stream.Time(10)).IsExpired)
			require.True(t, node.NewRetentionLookup()(1, stream.Time(-10)).IsExpired)
			require.Empty(t, node.FindPositionGap(t.Context(), 1, held))
		})
	}
}
