package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/keyring"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// startRunWithKeyring is startRun with the rotated keys on f.disk.
func (f *fixture) startRunWithKeyring() {
	f.startRun()
	ring, err := keyring.Load(f.disk, f.config.Directory, f.core.key.Private)
	require.NoError(f.t, err)
	f.core.SetKeyring(ring)
}

func (f *fixture) saveKeyring() {
	ring, configured := f.core.GetKeyring()
	require.NoError(f.t, keyring.Save(f.disk, f.config.Directory, configured, ring))
}

func (f *fixture) commitKey(key wire.PublicKey) {
	f.owner.EditRecord(func(r *record.Record) {
		_, err := record.RenewKey(f.owner.ToClusterTime(f.now), r.PublicKey, r.EnrolledSpool, key)(r)
		require.NoError(f.t, err)
	})
}

func (f *fixture) waitForNewSession(timeout time.Duration) {
	f.t.Helper()
	count := len(f.sessions)
	f.advanceUntil(timeout, func() bool { return len(f.sessions) > count })
}

func (f *fixture) rotateOverTheAir() wire.PublicKey {
	prepared := f.core.PrepareKey(f.now)
	f.saveKeyring()
	f.commitKey(prepared.PublicKey)
	f.waitForNewSession(time.Second)
	f.saveKeyring()
	return prepared.PublicKey
}

func TestRotationCostsOneHandshakeAndNoFrame(t *testing.T) {
	f := newFixture(t)
	f.startRunWithKeyring()
	f.advanceTime(3 * time.Second)
	first := len(f.frames)
	for range 2 {
		f.rotateOverTheAir()
		f.advanceTime(time.Second)
	}
	f.drainSpool()
	require.Empty(t, f.listMissing())
	require.Empty(t, f.refusals)
	require.False(t, f.sessions[len(f.sessions)-1].Provisional)
	f.frames = f.frames[first:]
	f.requireAllLive(400 * time.Millisecond)
}

func TestPowerLossAtEachStepOfARotationLocksNobodyOut(t *testing.T) {
	for _, test := range []struct {
		lastStep  string
		stepCount int
		// commitsLate has the cluster store the key after the agent's restart.
		commitsLate bool
	}{{"drawn", 1, false}, {"saved", 2, false}, {"saved, committed late", 2, true}, {"committed", 3, false}, {"accepted", 4, false}, {"order saved", 5, false}} {
		for earlierCount := range 2 {
			t.Run(fmt.Sprint(test.lastStep, " after ", earlierCount, " rotations"), func(t *testing.T) {
				checkInterruptedRotation(newFixture(t), earlierCount, test.stepCount, test.commitsLate)
			})
		}
	}
}

func checkInterruptedRotation(f *fixture, earlierCount, stepCount int, commitsLate bool) {
	f.startRunWithKeyring()
	f.advanceTime(2 * time.Second)
	for range earlierCount {
		f.rotateOverTheAir()
	}
	var prepared wire.PreparedKey
	for _, step := range []func(){
		func() { prepared = f.core.PrepareKey(f.now) },
		f.saveKeyring,
		func() { f.commitKey(prepared.PublicKey) },
		func() { f.waitForNewSession(time.Second) },
		f.saveKeyring,
	}[:stepCount] {
		step()
	}
	f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.startRunWithKeyring()
	f.waitForNewSession(3 * time.Second)
	if commitsLate {
		f.commitKey(prepared.PublicKey)
		f.waitForNewSession(time.Second)
	}
	require.Empty(f.t, f.refusals)
	require.False(f.t, f.sessions[len(f.sessions)-1].Provisional)
	next := f.core.PrepareKey(f.now)
	require.Equal(f.t, stepCount == 2 && !commitsLate, next.IsReused)
	require.Equal(f.t, next.IsReused, next.PublicKey == prepared.PublicKey)
	f.rotateOverTheAir()
	f.drainSpool()
}

func TestAgentFindsItsKeyWhenNoNodeRefusesTheOther(t *testing.T) {
	f := newFixture(t)
	f.startRunWithKeyring()
	f.advanceTime(2 * time.Second)
	prepared := f.core.PrepareKey(f.now)
	f.saveKeyring()
	f.isOffline = true
	f.commitKey(prepared.PublicKey)
	f.advanceTime(time.Second)
	f.isOffline, f.owner.LacksQuorum = false, true
	f.startRunWithKeyring()
	f.waitForNewSession(2 * keySilenceTimeout)
}

func TestAgentReturnsToTheKeyOfARestoredBackup(t *testing.T) {
	f := newFixture(t)
	f.startRunWithKeyring()
	f.advanceTime(2 * time.Second)
	keys := []wire.PublicKey{f.owner.Key.Private.Public()}
	for range 3 {
		keys = append(keys, f.rotateOverTheAir())
	}
	for _, index := range []int{1, 0, 3} {
		f.commitKey(keys[index])
		f.waitForNewSession(2 * time.Second)
	}
	require.Empty(t, f.refusals)
}

func TestRotatedAgentReportsItsRevocation(t *testing.T) {
	f := newFixture(t)
	f.startRunWithKeyring()
	f.advanceTime(2 * time.Second)
	f.rotateOverTheAir()
	f.core.PrepareKey(f.now)
	f.owner.EditRecord(func(r *record.Record) { _, _ = record.Revoke(f.owner.ToClusterTime(f.now))(r) })
	f.advanceTime(20 * time.Second)
	require.NotEmpty(t, f.refusals)
	for _, refusal := range f.refusals {
		require.Equal(t, RefusalError{wire.RefusalRevoked}, refusal)
	}

	f.owner.RotateKey()
	f.advanceUntil(20*time.Second, func() bool { return errors.Is(f.refusals[len(f.refusals)-1], RefusalError{wire.RefusalWrongKey}) })
	f.config.Key = f.owner.Key.Encode()
	require.NoError(t, f.core.Reconfigure(f.now, f.config))
	f.waitForNewSession(2 * time.Second)
}
