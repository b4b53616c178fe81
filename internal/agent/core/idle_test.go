package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

func TestIdleCameraSendsCurrentPositionsOnOneModemWithinThreeKilobits(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.driveFor(10)
	const seconds = 120
	firstDeferred := len(f.frames)
	var maxAge time.Duration
	totals := f.measurePathBytes(func() { maxAge = f.driveFor(seconds) })
	slices.Sort(totals)
	assert.Less(t, 8*(totals[0]+totals[1]+totals[2])/seconds, 2400, "bit/s, with room for IPv6 headers")
	assert.Less(t, totals[1], totals[2]/10, "the other modems carry only keepalives")
	assert.Positive(t, totals[0], "every modem keeps its NAT mapping")
	assert.Less(t, maxAge, 1300*time.Millisecond)
	assert.Zero(t, f.countReceived(firstDeferred, len(f.frames)))
	assert.True(t, f.owner.Status.Connected)
	assert.Equal(t, wire.DeferralPolicy, f.getUpload().Deferral)
	assert.False(t, f.owner.Status.Agent.ShortOfCapacity)
	assert.Equal(t, f.config.MaxBitrate, f.core.BitrateTarget(), "an idle link does not lower the recording's quality")

	f.owner.Directive.Policy = wire.UploadPolicy{}
	f.owner.ReviewCamera()
	f.drainSpool()
	assert.Empty(t, f.listMissing())
}

func TestViewerWakesIdleCameraAndItsWatchedPeriodIsUploadedWhole(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceTime(40*time.Second + 500*time.Millisecond)
	firstWatched := len(f.frames) / gopLength * gopLength
	f.setDemand(media.DemandWatched)
	assert.Less(t, f.advanceUntil(time.Second, f.isLive), 250*time.Millisecond)

	f.isOffline = true // The frames of a short outage skip the live queue.
	f.advanceTime(3 * time.Second)
	f.isOffline = false
	f.advanceTime(3 * time.Second)
	end := len(f.frames)
	f.setDemand(0)
	f.advanceTime(5 * time.Second)
	assert.Equal(t, end-firstWatched, f.countReceived(firstWatched, end))
	assert.Zero(t, f.countReceived(gopLength, firstWatched)+f.countReceived(end+gopLength, len(f.frames)))
	assert.True(t, f.getUpload().IsIdle)
}

func TestWakeIsRepeatedUntilTheAgentAnswers(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceUntil(2*time.Second, func() bool { return f.now.Sub(f.core.heartbeat.messageAt) == 200*time.Millisecond })
	f.isOffline = true
	f.setDemand(media.DemandWatched)
	f.advanceTime(50 * time.Millisecond)
	f.isOffline = false
	assert.Less(t, f.advanceUntil(time.Second, f.isLive), 400*time.Millisecond)
}

func TestIdleCameraMovesToAnotherModemBeforeItCountsAsOffline(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.driveFor(20)
	for range 2 {
		primary, _ := f.core.sender.GetPrimaryPath()
		f.delays[primary] = time.Hour
		assert.Less(t, f.driveFor(5), 2500*time.Millisecond)
	}
	totals := f.measurePathBytes(func() { f.driveFor(60) })
	assert.Less(t, 8*(totals[0]+totals[1]+totals[2])/60, 3000, "bit/s with two dead modems")
}

func TestIdleCameraIsLiveWithinThreeSecondsOfItsOwnersDeath(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	for _, phase := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond} {
		f.driveFor(20)
		f.advanceTime(phase)
		primary, _ := f.core.sender.GetPrimaryPath()
		f.deadAddresses = []string{f.core.routeDatagram(f.now, int(primary), nil).Address}
		f.owner.RestartNodes()
		f.setDemand(media.DemandWatched)
		f.advanceUntil(3*time.Second, f.isLive)
		f.deadAddresses = nil
		f.setDemand(0)
	}
}

func TestIdleCameraIsMarkedOfflineAndLearnsOfItsRevocation(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceTime(wire.IdleStatusInterval + 12*time.Second)
	f.isOffline = true
	actual := f.core.Status(f.now)
	f.advanceUntil(4*time.Second, func() bool { return !f.owner.Status.Connected })
	known := f.owner.Status.Agent
	assert.InEpsilon(t, actual.BacklogBytes, known.BacklogBytes, 0.06, "the backlog includes the time since the last status")
	assert.InDelta(t, 0, actual.Pending[0].End.Sub(known.Pending[0].End).Seconds(), 1.2)
	f.advanceTime(time.Minute)
	f.isOffline = false
	f.advanceUntil(2*time.Second, func() bool { return f.owner.Status.Connected })

	f.owner.EditRecord(func(r *record.Record) {
		_, err := record.Revoke(f.owner.ToClusterTime(f.now))(r)
		require.NoError(t, err)
	})
	f.advanceUntil(3*time.Second, func() bool { return len(f.refusals) > 0 })
	assert.Equal(t, RefusalError{wire.RefusalRevoked}, f.refusals[0])
}

func TestIdleCameraReportsASourceErrorAtOnceDespiteLoss(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.isOffline = true
	f.core.SetSourceError(media.TrackVideo, errors.New("connection refused"))
	f.advanceTime(1500 * time.Millisecond)
	f.isOffline = false
	f.advanceUntil(2*time.Second, func() bool { return f.owner.Status.Agent.Details.SourceError != "" })
}

func TestPolicyOutlivesARestartDuringAnOutage(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	require.NoError(t, f.core.Close())
	firstDeferred := len(f.frames)
	f.isOffline = true
	f.startRun()
	f.advanceTime(10 * time.Second)
	f.isOffline = false
	f.advanceTime(10 * time.Second)
	assert.True(t, f.owner.Status.Connected)
	assert.Zero(t, f.countReceived(gopLength, len(f.frames)))
	assert.Greater(t, len(f.frames), firstDeferred)
}

func TestBacklogGoesOverAnUnmeteredLinkOnly(t *testing.T) {
	f := newOnDemandFixture(t)
	f.setModems(bond.ModemConfig{}, bond.ModemConfig{}, bond.ModemConfig{IsUnmetered: true})
	f.startRun()
	f.core.SetPathUp(f.now, 2, false)
	f.advanceTime(time.Minute)
	require.Greater(t, f.core.PendingFrames(), 1400)

	f.core.SetPathUp(f.now, 2, true)
	totals := f.measurePathBytes(func() { f.advanceTime(30 * time.Second) })
	assert.Less(t, f.core.PendingFrames(), 2*gopLength)
	assert.Less(t, totals[0]+totals[1], 2000)

	f.delays[2] = time.Hour // The vehicle leaves the depot.
	f.advanceTime(5 * time.Second)
	totals = f.measurePathBytes(func() { f.advanceTime(30 * time.Second) })
	assert.Less(t, 8*(totals[0]+totals[1])/30, 3000)
	assert.True(t, f.owner.Status.Connected)
}

func TestResetOnTheReplicasMappingStartsAHandshakeThere(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	var keepalives []Datagram
	f.isRelayed = func(datagram Datagram) bool {
		keepalives = append(keepalives, datagram)
		return true
	}
	f.advanceTime(4 * bond.KeepaliveInterval)
	require.InDelta(t, 4, len(keepalives), 1)
	last := keepalives[len(keepalives)-1]
	require.Equal(t, "b:1", last.Address)

	f.deadAddresses = []string{"a:1", "c:1"}
	f.owner.RestartNodes()
	f.setDemand(media.DemandWatched)
	header := wire.Header{Path: wire.PathID(last.Path), Session: f.core.session.ID(), Camera: f.owner.Key.Camera}
	f.sendDatagram(false, last.Path, last.Port, wire.AppendReset(nil, header, wire.ResetUnknownSession, 0))
	f.advanceUntil(700*time.Millisecond, f.isLive)
}

func TestIdleCameraHandshakesOnOneModem(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.owner.RestartNodes()
	totals := f.measurePathBytes(func() { f.advanceTime(3 * time.Second) })
	require.Len(t, f.sessions, 2)
	slices.Sort(totals)
	assert.Less(t, totals[1], wire.HelloSize)
	for _, modem := range f.owner.Status.Agent.Modems {
		assert.Contains(t, []bond.PathState{bond.PathActive, bond.PathStandby}, bond.PathState(modem.State))
	}
}

func TestOutageDuringARequestCostsLittleAndTheRequestGoesOnAfterIt(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	f.advanceTime(time.Minute)
	f.requestFrames(1, 10*gopLength, 50*gopLength)
	f.advanceUntil(time.Second, func() bool { return f.countReceived(10*gopLength, 50*gopLength) > 0 })
	f.isOffline = true
	f.advanceTime(20 * time.Second)
	totals := f.measurePathBytes(func() { f.advanceTime(time.Minute) })
	assert.Less(t, 8*(totals[0]+totals[1]+totals[2])/60, 3000)
	f.isOffline = false
	f.advanceUntil(10*time.Second, func() bool { return f.owner.IsUploaded(1) })
}
