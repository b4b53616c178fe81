package recording

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

// SetRetention, ReleaseHold and ResumeDeletion of a testNode confirm any deletion.
func (n *testNode) SetRetention(ctx context.Context, rule retention.Rule) error {
	_, err := n.Service.SetRetention(ctx, rule, true)
	return err
}

func (n *testNode) ReleaseHold(ctx context.Context, id string) error {
	_, err := n.Service.ReleaseHold(ctx, id, true)
	return err
}

func (n *testNode) ResumeDeletion(ctx context.Context) error {
	_, err := n.Service.ResumeDeletion(ctx, true)
	return err
}

func TestUnconfirmedChangeStatesItsDeletionAndHasNoEffect(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	stream.Start = media.NewTimestamp(time.Now().Add(-time.Hour))
	moved := footage.Camera{Group: "current", FormerGroups: map[string]media.Timestamp{"former": stream.Time(80)}}
	c := startCluster(t, 3, Config{FindCamera: func(media.CameraID) (footage.Camera, bool) { return moved, true }})
	c.storeFrames(stream.Frames(0, 300), 1, 2)
	ctx, service := t.Context(), c.nodes[0].Service
	// A change that deletes no video must succeed.
	expectSeconds := func(expected float64) func(retention.Deletion, error) {
		return func(deletion retention.Deletion, err error) {
			t.Helper()
			require.InDelta(t, expected, deletion.VideoSeconds, 0.3)
			if expected == 0 {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, retention.ErrUnconfirmed)
			require.Equal(t, 1, deletion.CameraCount)
			require.InEpsilon(t, expected*10*float64(stream.PayloadSize), deletion.Bytes, 0.2)
		}
	}
	setPeriod := func(group string, period time.Duration) (retention.Deletion, error) {
		return service.SetRetention(ctx, retention.Rule{Group: group, Period: period}, false)
	}
	addHold := func(start, end int) string {
		hold, err := service.AddHold(ctx, retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(start, end)})
		require.NoError(t, err)
		return hold.ID
	}

	expectSeconds(0)(setPeriod("other", time.Second))
	expectSeconds(20)(setPeriod("current", time.Second))
	expectSeconds(20)(setPeriod("current", 2*time.Hour))
	expectSeconds(20)(setPeriod("current", 72*time.Hour))
	require.NoError(t, c.nodes[0].SetRetention(ctx, retention.Rule{Group: "current", Period: 72 * time.Hour}))
	expectSeconds(20)(setPeriod("current", 71*time.Hour))
	outer, inner, duplicate := addHold(150, 250), addHold(150, 180), addHold(150, 180)
	expectSeconds(10)(setPeriod("current", 2*time.Hour))
	require.NoError(t, c.nodes[0].SetRetention(ctx, retention.Rule{Group: "current", Period: 2 * time.Hour}))
	expectSeconds(0)(setPeriod("current", 3*time.Hour))
	expectSeconds(10)(setPeriod("former", 4*time.Hour))
	expectSeconds(7)(service.ReleaseHold(ctx, outer, false))
	expectSeconds(0)(service.ReleaseHold(ctx, inner, false))
	expectSeconds(0)(service.ReleaseHold(ctx, duplicate, false))

	expectSeconds(0)(service.ResumeDeletion(ctx, false))
	_, err := c.control.Commit(ctx, control.RestoreSchema.PutOp("", control.Restore{}))
	require.NoError(t, err)
	expectSeconds(10)(service.ResumeDeletion(ctx, false))
	require.NotEmpty(t, service.Status().DeletionPause)
	require.Len(t, service.ListHolds(), 1)
	require.Equal(t, []retention.Rule{{Group: "current", Period: 3 * time.Hour}, {Group: "other", Period: time.Second}}, service.ListRetention())

	c.waitForRepair()
	expectSeconds(0)(service.CheckNodeRemoval(ctx, c.nodes[1].self, false))
	c.stopNode(1)
	c.stopNode(2)
	expectSeconds(30)(service.CheckNodeRemoval(ctx, c.nodes[1].self, false))
	deletion, err := setPeriod("unseen", time.Second)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	require.True(t, deletion.IsIncomplete)
}

func TestFirstRuleNeedsConfirmationForRecentFootage(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	stream.Start = media.NewTimestamp(time.Now().Add(-time.Hour))
	c := startCluster(t, 1, Config{})
	c.storeFrames(stream.Frames(0, 30), 0)
	_, err := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: 90 * time.Hour}, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	_, err = c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "even", Period: 90 * time.Hour}, false)
	require.NoError(t, err)
}

func TestShorterPeriodOfAFormerGroupNeedsConfirmation(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	stream.Start = media.NewTimestamp(time.Now().Add(-time.Hour))
	moved := footage.Camera{Group: "current", FormerGroups: map[string]media.Timestamp{"former": stream.Time(100)}}
	c := startCluster(t, 1, Config{FindCamera: func(media.CameraID) (footage.Camera, bool) { return moved, true }})
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "former", Period: 2500 * day}))
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "current", Period: 30 * day}))
	c.storeFrames(stream.Frames(0, 30), 0)
	deletion, err := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "former", Period: 7 * day}, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	require.Equal(t, 30*day, deletion.Horizon)
}

func TestChangeThatDeletesFootageOfFailedDisksNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, 2, Config{}), storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 100), 0, 1)
	c.waitForRepair()
	c.failDisk(0)
	c.failDisk(1)
	deletion, err := c.nodes[0].Service.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}, false)
	require.ErrorIs(t, err, retention.ErrUnconfirmed)
	require.InDelta(t, 10, deletion.VideoSeconds, 0.3)
}
