package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/ownership/record"
)

func TestReconfigurationKeepsTheFramesInMemory(t *testing.T) {
	for name, changeConfig := range map[string]func(*fixture){
		"key": func(f *fixture) {
			f.owner.RotateKey()
			f.config.Key = f.owner.Key.Encode()
		},
		"paths": func(f *fixture) { f.config.PathCount = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.config.SpoolLimit = 1
			f.captureRun(false, 0)
			f.isOffline = true
			changeConfig(f)
			f.advanceTime(10 * time.Second)
			require.NoError(t, f.core.Reconfigure(f.now, f.config))
			f.isOffline = false
			f.advanceTime(5 * time.Second)
			f.drainSpool()
			require.Empty(t, f.listMissing())
			require.NotZero(t, f.frames[len(f.frames)-1].liveAt)
		})
	}
}

func TestFootageOfARunIsWithheldUntilItGetsItsNewKey(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted: ", isRestarted), func(t *testing.T) {
			f := newFixture(t)
			_, firstWithheld := f.captureRun(false, 0)
			f.owner.EditRecord(func(r *record.Record) {
				_, err := record.Revoke(f.owner.ToClusterTime(f.now.Add(-frameInterval / 2)))(r)
				require.NoError(t, err)
			})
			f.advanceTime(time.Second)
			f.owner.RotateKey()
			f.advanceTime(3500 * time.Millisecond)
			endWithheld := len(f.frames)
			f.config.Key, f.isOffline = f.owner.Key.Encode(), isRestarted
			require.NoError(t, f.core.Reconfigure(f.now, f.config))
			f.advanceTime(3 * time.Second)
			if f.isCapturing = false; isRestarted {
				f.captureRun(false, 0)
			}
			f.advanceTime(5 * time.Second)
			for index, frame := range f.frames {
				require.Equal(t, index >= firstWithheld && index < endWithheld, frame.received == nil, "frame %d", index)
			}
		})
	}
}

func TestCoresThatCloseTogetherKeepToTheirBudget(t *testing.T) {
	const limit = 2_000_000
	f := newFixture(t)
	f.config.Budget, f.payloadSize = spool.NewBudget(limit), 50_000
	var cores []*Core
	for index := range 3 {
		f.config.Directory = fmt.Sprint("camera-", index)
		f.startRun()
		cores = append(cores, f.core)
	}
	for _, f.core = range cores {
		for range 60 {
			f.captureFrame()
		}
	}
	require.ErrorContains(t, CloseAll(cores...), "could not be written")
	var total int64
	for _, closed := range cores {
		total += closed.spool.Status().DiskBytes
	}
	require.LessOrEqual(t, total, int64(limit))
}

func TestUsageRestartsUnderANewIDWhenTheModemsAreReordered(t *testing.T) {
	f := newFixture(t)
	f.config.PathNames = []string{"wlan0", "wwan0"}
	f.captureRun(false, 0)
	before := f.core.buildDetails(nil)
	require.NotZero(t, before.Usage[0].SentBytes)
	f.config.PathNames = []string{"wwan0", "wlan0"}
	require.NoError(t, f.core.Reconfigure(f.now, f.config))
	require.Zero(t, f.core.buildDetails(nil).Usage[0].SentBytes)
	require.NotEqual(t, before.Run, f.core.buildDetails(nil).Run)
}

func TestRotationDoesNotWithholdTheBacklogOfAKeyThatAReloadInstalled(t *testing.T) {
	f := newFixture(t)
	installNextKey := func() {
		f.owner.RotateKey()
		f.config.Key = f.owner.Key.Encode()
		require.NoError(t, f.core.Reconfigure(f.now, f.config))
	}
	f.captureRun(false, 0)
	f.owner.EditRecord(func(r *record.Record) {
		_, err := record.Revoke(f.owner.ToClusterTime(f.now))(r)
		require.NoError(t, err)
	})
	f.advanceTime(time.Second)
	installNextKey()
	f.advanceTime(3 * time.Second)
	firstOffline := len(f.frames)
	f.isOffline = true
	f.advanceTime(5 * time.Second)
	installNextKey()
	f.isOffline, f.isCapturing = false, false
	f.advanceTime(10 * time.Second)
	for index, frame := range f.frames[firstOffline:] {
		require.NotNil(t, frame.received, "frame %d", firstOffline+index)
	}
}
