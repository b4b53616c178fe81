package fleet

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
)

// addCamerasToSnapshot returns the first and last ID that a cluster issues at now, from the allocator in snapshot and
// after restartCount restarts of all voters.
func addCamerasToSnapshot(t *testing.T, snapshot control.Op, restartCount int, now time.Time, cameraCount int) (first, last media.CameraID) {
	store, ops := controltest.NewStore(), []control.Op{snapshot}
	for range 1 + restartCount {
		ops = append(ops, control.Put(control.ResumeMarkerPrefix+rand.Text(), []byte{1}))
	}
	_, err := store.Commit(t.Context(), ops...)
	require.NoError(t, err)
	registry := newRegistry(t, store)
	registry.config.Now = func() media.Timestamp { return media.NewTimestamp(now) }
	for index := range cameraCount {
		last = importRows(t, registry, fmt.Sprintf("Unit %d/patrol", index))[0].ID
	}
	return registry.FindCamera("Unit 0").ID, last
}

func TestRolledBackVotersIssueNoCameraIDAgain(t *testing.T) {
	snapshots := map[string]control.Op{"this release": NewSeedOp(), "earlier release": allocatorSchema.PutOp("", allocator{LastID: 7})}
	for name, snapshot := range snapshots {
		for restartCount := range 2 { // The nodes may have been stopped for the snapshot.
			_, lastBefore := addCamerasToSnapshot(t, snapshot, restartCount, time.Now().Add(time.Hour), 50)
			firstAfter, lastAfter := addCamerasToSnapshot(t, snapshot, 1, time.Now().Add(time.Hour+time.Minute), 2)
			require.Greater(t, firstAfter, lastBefore, "%s, restartCount %d", name, restartCount)
			require.Equal(t, firstAfter+1, lastAfter)
		}
	}
}

func TestRestoreIssuesNoCameraIDThatFollowedASkip(t *testing.T) {
	for name, backup := range map[string]control.Op{"this release": NewSeedOp(), "earlier release": allocatorSchema.PutOp("", allocator{LastID: 7})} {
		now := time.Now()
		_, lastBefore := addCamerasToSnapshot(t, backup, 1, now, 50)
		entry, err := AdvanceForRestore(control.Entry{Key: backup.Key, Value: backup.Value}, time.Second)
		require.NoError(t, err)
		firstAfter, _ := addCamerasToSnapshot(t, control.Put(entry.Key, entry.Value), 1, now.Add(time.Second), 1)
		require.Greater(t, firstAfter, lastBefore, name)
	}
}

func TestCameraIDsStartAtOneUntilAllVotersRestart(t *testing.T) {
	first, _ := addCamerasToSnapshot(t, NewSeedOp(), 0, time.Now().Add(time.Hour), 1)
	require.EqualValues(t, 1, first)
}

func TestWrongClockNeitherLowersNorExhaustsCameraIDs(t *testing.T) {
	for yearCount, expected := range map[int]media.CameraID{-50: 1, 200: maxSkippedID + 1} {
		first, _ := addCamerasToSnapshot(t, NewSeedOp(), 1, time.Now().AddDate(yearCount, 0, 0), 1)
		require.Equal(t, expected, first, "clock offset of %d years", yearCount)
	}
}
