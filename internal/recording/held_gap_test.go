package recording

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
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
		expected []State
	}{
		"restart":                 {restarted.Frames(300, 450), 320, []State{StateSaved, StateUnknown, StateSaved}},
		"lost frames":             {stream.Frames(300, 450), 320, []State{StateSaved, StateLost, StateSaved}},
		"pause beyond hold's end": {paused.Frames(30, 180), 200, []State{StateSaved, StateUnknown}},
	} {
		getBacklog := func(context.Context, media.CameraID) Backlog { return Backlog{ReportedAt: stream.Time(9000)} }
		c := startCluster(t, 1, Config{GetBacklog: getBacklog})
		c.storeFrames(slices.Concat(stream.Frames(0, 30), test.afterGap), 0)
		held := stream.Times(0, test.holdEnd)
		_, err := c.nodes[0].AddHold(t.Context(), Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: held})
		require.NoError(t, err)
		require.NoError(t, c.nodes[0].SetRetention(t.Context(), RetentionRule{"odd", time.Hour}))
		c.deleteExpired()
		require.Equal(t, []State{StateExpired}, c.listStates(0, stream.Times(400, 440)), name)
		require.Equal(t, test.expected, c.listStates(0, held), name)
	}
}
