package record

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

type subclusterList = []control.SubclusterID

func newMovedEntry(epoch media.Epoch, subclusters ...control.SubclusterID) control.Entry {
	r := New(1, wire.PublicKey{1})
	for _, subcluster := range subclusters {
		r.MoveToSubcluster(subcluster)
	}
	r.Epoch = epoch
	return control.Entry{Key: FormatKey(1), Value: NewSwapOp(r).Value, Revision: 1}
}

func decodeValue(t *testing.T, value []byte) *Record {
	decoded, err := Decode(control.Entry{Key: FormatKey(1), Value: value, Revision: 1})
	require.NoError(t, err)
	return decoded
}

func TestFootageListHasEverySubclusterThatServedTheCamera(t *testing.T) {
	assert.Empty(t, decodeValue(t, newMovedEntry(0).Value).ListFootageSubclusters())
	moved := decodeValue(t, newMovedEntry(4, 2, 0, 5, 2).Value)
	assert.Equal(t, Subclusters{Subcluster: 2, FormerSubclusters: subclusterList{0, 5}}, moved.Subclusters)
	assert.Equal(t, subclusterList{0, 2, 5}, moved.ListFootageSubclusters())
}

func TestRecordWithoutSubclustersHasFootageInSubclusterZero(t *testing.T) {
	value := NewSwapOp(&Record{Configuration: Configuration{Epoch: 3}}).Value
	require.NotContains(t, string(value), "subcluster")
	assert.Equal(t, subclusterList{0}, decodeValue(t, value).ListFootageSubclusters())
}

func TestFootageIsUnknownFromARestoreUntilItIsCompleted(t *testing.T) {
	for _, advance := range []func(control.Entry, time.Duration) (control.Entry, error){AdvanceForRestore, AdvanceForRollback} {
		entry, err := advance(newMovedEntry(1, 2), time.Hour)
		require.NoError(t, err)
		restored := decodeValue(t, entry.Value)
		require.True(t, restored.HasUnknownFootage)
		pair := restored.Configuration
		for _, expectedChange := range []bool{true, false} {
			isChanged, err := CompleteFootageSubclusters(subclusterList{1})(restored)
			require.NoError(t, err)
			assert.Equal(t, expectedChange, isChanged)
		}
		assert.Equal(t, Subclusters{Subcluster: 2, FormerSubclusters: subclusterList{1}}, restored.Subclusters)
		assert.Equal(t, pair, restored.Configuration)
	}
	assert.True(t, NewRecovered(1, wire.PublicKey{}, 1, 0).HasUnknownFootage)
}

func TestMergesListTheFootageOfBothRecordsAndKeepTheEpoch(t *testing.T) {
	const epoch = 50_000
	current, other := newMovedEntry(epoch, 1), newMovedEntry(7, 0, 2)
	for name, context := range map[string]control.MergeContext{"promoted": {}, "quarantined": {IsQuarantined: true}} {
		value, _, err := Merge(current, other, context)
		require.NoError(t, err, name)
		merged := decodeValue(t, value)
		assert.Equal(t, Subclusters{Subcluster: 1, FormerSubclusters: subclusterList{0, 2}}, merged.Subclusters, name)
		assert.EqualValues(t, epoch, merged.Epoch, name)
	}
}

func TestTableHoldsSparseIDs(t *testing.T) {
	var table Table
	cameras := []media.CameraID{pageSize, 1, 1 << 31, pageSize - 1}
	for _, camera := range cameras {
		require.Nil(t, table.Get(camera))
		table.Set(camera, &Record{Camera: camera})
	}
	for _, camera := range cameras {
		assert.Equal(t, camera, table.Get(camera).Camera)
		table.Set(camera, nil)
		assert.Nil(t, table.Get(camera))
	}
}
