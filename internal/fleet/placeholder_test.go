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
	op.Value, _, err = MergeCameras(control.Entry{Key: op.Key, Value: op.Value, Revision: 2},
		control.Entry{Key: op.Key, Value: surviving.newPutOp().Value, Revision: 1}, control.MergeContext{})
	require.NoError(t, err)
	merged, _ := ParseCameraOp(op)
	return merged
}

func TestRecoveredCameraKeepsTheRetentionOfEveryGroupInAnyOrder(t *testing.T) {
	original := Camera{ID: 7, Name: "Plow 3", Group: "roads", CreatedAt: 10}
	moved := original
	moved.moveToGroup("parks", 20)
	placeholder, _ := ParseCameraOp(NewPlaceholderOp(original.ID, testTakeOverTime))
	renamed := placeholder
	renamed.Name = "Plow 4"
	for _, rows := range [][3]Camera{{placeholder, original, moved}, {placeholder, moved, original}, {renamed, moved, original}, {moved, placeholder, original}} {
		merged := mergeSurvivingCamera(t, mergeSurvivingCamera(t, rows[0], rows[1]), rows[2])
		for group, keptUntil := range map[string]media.Timestamp{"roads": 20, "parks": testTakeOverTime, placeholder.Group: testTakeOverTime} {
			require.True(t, merged.Group == group || merged.FormerGroups[group] >= keptUntil, "group %q in %+v", group, merged)
		}
		require.Equal(t, merged, mergeSurvivingCamera(t, merged, rows[1]), "the merge is idempotent")
	}
}
