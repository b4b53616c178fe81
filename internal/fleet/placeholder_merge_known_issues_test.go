//go:build knownissues

package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

var testTakeOverTime = media.Timestamp(0).Add(time.Hour)

func mergeSurvivingCamera(t *testing.T, current, surviving Camera) Camera {
	op := current.newPutOp()
	var err error
	op.Value, err = MergeCameras(control.Entry{Key: op.Key, Value: op.Value, Revision: 2},
		control.Entry{Key: op.Key, Value: surviving.newPutOp().Value, Revision: 1}, true)
	require.NoError(t, err)
	merged, _ := ParseCameraOp(op)
	return merged
}

func TestKnownIssueSecondReturningDiskDoesNotMoveARecoveredCamera(t *testing.T) {
	original := Camera{ID: 7, Name: "Plow 3", Group: "roads", CreatedAt: 10}
	moved := original
	moved.moveToGroup("parks", 20)
	placeholder, _ := ParseCameraOp(NewPlaceholderOp(original.ID, testTakeOverTime))
	require.Equal(t, moved.Group, mergeSurvivingCamera(t, mergeSurvivingCamera(t, placeholder, original), moved).Group)
}

func TestKnownIssueRenamedPlaceholderLosesTheRetentionOfItsGroup(t *testing.T) {
	moved := Camera{ID: 7, Name: "Plow 3", Group: "roads", CreatedAt: 10}
	moved.moveToGroup("parks", 20)
	placeholder, _ := ParseCameraOp(NewPlaceholderOp(moved.ID, testTakeOverTime))
	placeholder.Name = "Plow 4"
	merged := mergeSurvivingCamera(t, placeholder, moved)
	require.True(t, merged.Group == placeholder.Group || merged.FormerGroups[placeholder.Group] >= testTakeOverTime, "%+v", merged)
}
