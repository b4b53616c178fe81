package keyring

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/wire"
)

func TestPowerLossAtEachOperationLeavesAWholeRing(t *testing.T) {
	configured := wire.NewPrivateKey()
	previous := Ring{Accepted: []wire.PrivateKey{wire.NewPrivateKey()}}
	next := Ring{Accepted: previous.Accepted, Pending: new(wire.NewPrivateKey())}
	disk := vfs.NewCrashableMem()
	require.NoError(t, Save(disk, "/", configured, previous))
	random, operationCount := rand.New(rand.NewPCG(1, 2)), 0
	checkCrashes := func(expected ...Ring) {
		for _, percent := range []int{0, 50, 50, 50, 100} {
			loaded, err := Load(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), "/", configured)
			require.NoError(t, err)
			require.Contains(t, expected, loaded)
		}
	}
	require.NoError(t, Save(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		operationCount++
		checkCrashes(previous, next)
		return nil
	})), "/", configured, next))
	require.Greater(t, operationCount, 8)
	checkCrashes(next)
}

func TestRingNeedsTheConfiguredKeyAndOneIntactFile(t *testing.T) {
	directory, configured, ring := t.TempDir(), wire.NewPrivateKey(), Ring{Pending: new(wire.NewPrivateKey())}
	loaded, err := Load(vfs.Default, directory, configured)
	require.NoError(t, err)
	require.True(t, loaded.IsEmpty())

	require.NoError(t, Save(vfs.Default, directory, configured, ring))
	_, err = Load(vfs.Default, directory, wire.NewPrivateKey())
	require.ErrorIs(t, err, ErrOtherKey)

	path := filepath.Join(directory, fileNames[0])
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(data), string(ring.Pending[:]))
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	loaded, err = Load(vfs.Default, directory, configured)
	require.NoError(t, err)
	require.Equal(t, ring, loaded)
}

func TestRingKeepsTheLatestKeysAndTheConfiguredOne(t *testing.T) {
	configured, ring := wire.NewPrivateKey(), Ring{}
	for range 2 * maxAcceptedKeys {
		key := wire.NewPrivateKey()
		ring.Pending = &key
		require.Equal(t, key, ring.ListKeys(configured)[1])
		ring, _ = ring.AcceptKey(configured, key)
		require.Nil(t, ring.Pending)
		require.Equal(t, key, ring.ListKeys(configured)[0])
	}
	require.Len(t, ring.ListKeys(configured), maxAcceptedKeys+1)
	require.Contains(t, ring.ListKeys(configured), configured)
}
