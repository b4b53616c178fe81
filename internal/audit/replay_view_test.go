package audit

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
)

func TestContiguousRequestsOfAPlayerAreOneViewing(t *testing.T) {
	second := media.Timestamp(0).Add(time.Second)
	var now atomic.Int64
	log := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem())
	log.config.Now = func() media.Timestamp { return media.Timestamp(now.Load()) * second }
	runLog(t, log)
	requestFootage := func(time int64, actor string, start, end media.Timestamp) {
		now.Store(time)
		log.confirmViewings()
		log.ContinueReplay(Event{Time: log.config.Now(), Actor: actor, Camera: 1}, "player", media.TimeRange{Start: start, End: end},
			func(period media.TimeRange) string { return fmt.Sprintf("%d-%d", period.Start, period.End) }, nil)
	}
	requestFootage(1, "desk1", 100, 105)
	requestFootage(2, "desk2", 100, 105)
	requestFootage(3, "desk1", 105, 125)
	for time := int64(10); time <= 200; time += 10 {
		requestFootage(time, "desk1", 95, 101)
	}
	requestFootage(205, "desk1", 500, 505)
	now.Store(208)
	log.EndReplay("desk1", "player", 1)
	require.NoError(t, log.CommitEvents(t.Context()))

	var viewings []string
	for event, err := range log.Search(t.Context(), Query{}) {
		require.NoError(t, err)
		require.False(t, event.IsUnfinished)
		viewings = append(viewings, fmt.Sprintf("%s saw %s from %d to %d", event.Actor, event.Detail, event.Time/second, event.Until/second))
	}
	require.Equal(t, []string{"desk1 saw 500-505 from 205 to 208", "desk2 saw 100-105 from 2 to 12", "desk1 saw 95-125 from 1 to 205"},
		viewings)
}

func TestMoveOfACameraAddsNoViewingForAnIdlePlayer(t *testing.T) {
	start := media.Timestamp(1)
	log := openLog(t, meshtest.New(t, 1).Meshes[0], vfs.NewMem())
	log.config.Now = func() media.Timestamp { return start.Add(time.Minute) }
	runLog(t, log)
	log.ContinueReplay(Event{Time: start, Camera: 1, Group: "patrol"}, "player", media.TimeRange{}, func(media.TimeRange) string { return "" }, nil)
	log.RenewMovedViewings(func(media.CameraID) (name, group string) { return "214", "covert" })
	require.NoError(t, log.CommitEvents(t.Context()))
	page, err := log.SearchPage(t.Context(), Query{}, 2, waitTimeout)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	require.Equal(t, start.Add(replayRequestInterval), page.Events[0].Until)
}
