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
	mergeOriginal := func(current Camera) Camera {
		op := current.newPutOp()
		var err error
		op.Value, err = MergeCameras(control.Entry{Key: op.Key, Value: op.Value, Revision: 2},
			control.Entry{Key: op.Key, Value: original.newPutOp().Value, Revision: 1}, true)
		require.NoError(t, err)
		merged, _ := ParseCameraOp(op)
		return merged
	}
	placeholder, _ := ParseCameraOp(NewPlaceholderOp(original.ID, 20))
	expected := original
	expected.FormerGroups = map[string]media.Timestamp{placeholder.Group: media.Timestamp(0).Add(time.Second)}
	require.Equal(t, expected, mergeOriginal(placeholder))
	renamed, moved := placeholder, placeholder
	renamed.Name = "Plow 4"
	moved.moveToGroup("parks", 30)
	require.Equal(t, renamed.Name, mergeOriginal(renamed).Name)
	require.Equal(t, moved.Group, mergeOriginal(moved).Group)
}
