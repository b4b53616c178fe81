//go:build knownissues

package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store/storetest"
)

func TestKnownIssueClockStepDuringAShortOutageDeletesFootageEarly(t *testing.T) {
	stream := storetest.NewStream(1)
	clock := newVirtualClock(stream.Time(20))
	c := startCluster(t, 1, Config{ReadClocks: clock.readClocks})
	c.storeFrames(stream.Frames(0, 20), 0)
	require.NoError(t, c.nodes[0].SetRetention(t.Context(), retention.Rule{Group: "odd", Period: 5 * time.Minute}))
	c.stopNode(0)
	clock.advanceTime(0, 8*time.Minute)
	c.restartNode(0, c.nodes[0].storeConfig.FS)
	c.requireCopiesAfterDeletion(1, stream, 0, 20)
}

func TestKnownIssueOnlyOtherNodeCannotReplaceAPartOfAnUnreadableExtent(t *testing.T) {
	c, stream := startCluster(t, 1, Config{}, disableCommitTimer), storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 10), 0)
	c.failReads(0, stream, 0, 10)
	local := c.nodes[0].config.Store
	for _, frame := range stream.Frames(0, 5) { // The others have expired.
		require.NoError(t, local.AppendCopy(t.Context(), frame, media.TimeRange{}))
	}
	local.Commit()
	require.Equal(t, media.SequenceSet{stream.Sequences(0, 5)}, local.Sequences(1))
}
