package statedir

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

var testState = State{Node: 3, Snapshot: control.Update{Revision: 9, Entries: []control.Entry{{Key: "key\xff", Value: []byte("value"), Revision: 8}}}}

func TestEveryFlippedBitAndTruncationIsDetected(t *testing.T) {
	data, err := encodeFile(testState)
	require.NoError(t, err)
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.Error(t, decodeFile(damaged, new(State)), "bit %d", bit)
		require.ErrorIs(t, decodeFile(data[:bit/8], new(State)), ErrDamaged)
	}
}

func TestBackupIsPrivateEvenWhenItReplacesAPublicFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, SaveBackup(path, testState))
	info, err := os.Stat(path)
	require.NoError(t, err)
	assert.Equal(t, os.FileMode(0o600), info.Mode())
	state, err := LoadBackup(path)
	require.NoError(t, err)
	assert.Equal(t, testState, state)
}

func TestReserveIsReleasedWhenTheDiskFills(t *testing.T) {
	path := filepath.Join(t.TempDir(), reserveName)
	for _, step := range []struct {
		freeBytes uint64
		expected  bool
	}{{10 * reserveBytes, true}, {2 * reserveBytes, true}, {reserveBytes - 1, false}, {2 * reserveBytes, false}, {4 * reserveBytes, true}} {
		reserved, err := adjustReserve(path, step.freeBytes)
		require.NoError(t, err)
		_, err = os.Stat(path)
		assert.Equal(t, []bool{step.expected, step.expected}, []bool{reserved, err == nil}, "%d bytes free", step.freeBytes)
	}
}

func FuzzDecodeFile(f *testing.F) {
	data, err := encodeFile(testState)
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var state State
		if decodeFile(data, &state) == nil {
			_, err := encodeFile(state)
			require.NoError(t, err)
		}
	})
}
