package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

func TestEachTakeOverHasItsOwnPlaceholderGroup(t *testing.T) {
	now := media.NewTimestamp(time.Now())
	first, _ := ParseCameraOp(NewPlaceholderOp(7, now))
	second, _ := ParseCameraOp(NewPlaceholderOp(8, now.Add(time.Second)))
	require.NotEqual(t, first.Group, second.Group)
	parsed, err := parseName("group", first.Group)
	require.NoError(t, err)
	require.Equal(t, first.Group, parsed)
}

func TestCameraOnAReturningDiskReplacesOnlyAnUneditedPlaceholder(t *testing.T) {
	original := Camera{ID: 7, Name: "Plow 3", Group: "roads", CreatedAt: 10}
	placeholder, _ := ParseCameraOp(NewPlaceholderOp(original.ID, 20))
	expected := original
	expected.FormerGroups = map[string]media.Timestamp{placeholder.Group: media.Timestamp(0).Add(time.Second)}
	require.Equal(t, expected, mergeSurvivingCamera(t, placeholder, original))
	renamed, moved := placeholder, placeholder
	renamed.Name = "Plow 4"
	moved.moveToGroup("parks", 30)
	require.Equal(t, renamed.Name, mergeSurvivingCamera(t, renamed, original).Name)
	require.Equal(t, moved.Group, mergeSurvivingCamera(t, moved, original).Group)
}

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

func TestSecondReturningDiskMovesARecoveredCamera(t *testing.T) {
	original := Camera{ID: 7, Name: "Plow 3", Group: "roads", CreatedAt: 10}
	moved := original
	moved.moveToGroup("parks", 20)
	placeholder, _ := ParseCameraOp(NewPlaceholderOp(original.ID, testTakeOverTime))
	expected := moved
	expected.FormerGroups = map[string]media.Timestamp{"roads": 20, placeholder.Group: testTakeOverTime.Add(time.Second)}
	require.Equal(t, expected, mergeSurvivingCamera(t, mergeSurvivingCamera(t, placeholder, original), moved))
	require.Equal(t, expected, mergeSurvivingCamera(t, mergeSurvivingCamera(t, placeholder, moved), original))

	placeholder.moveToGroup("fire", testTakeOverTime.Add(time.Minute))
	require.Equal(t, "fire", mergeSurvivingCamera(t, placeholder, moved).Group, "a move after the take-over is the later one")
}

func TestRenamedPlaceholderKeepsTheRetentionOfItsGroup(t *testing.T) {
	moved := Camera{ID: 7, Name: "Plow 3", Group: "roads", CreatedAt: 10}
	moved.moveToGroup("parks", 20)
	placeholder, _ := ParseCameraOp(NewPlaceholderOp(moved.ID, testTakeOverTime))
	placeholder.Name = "Plow 4"
	merged := mergeSurvivingCamera(t, placeholder, moved)
	require.Equal(t, []string{"Plow 4", "parks"}, []string{merged.Name, merged.Group})
	require.Greater(t, merged.FormerGroups[placeholder.Group], testTakeOverTime)
	require.Equal(t, merged, mergeSurvivingCamera(t, merged, moved), "the merge is idempotent")
	require.Equal(t, merged.FormerGroups, mergeSurvivingCamera(t, moved, placeholder).FormerGroups, "the placeholder is the surviving row")
}
