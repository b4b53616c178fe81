package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const framesPerSecond = int(time.Second / frameInterval)

func TestOnlyFootageOlderThanUploadWithinIsUploaded(t *testing.T) {
	f := newOnDemandFixture(t)
	f.owner.Directive.Policy.UploadWithin = time.Minute
	f.startIdleRun()
	f.advanceTime(50 * time.Second)
	assert.Zero(t, f.countReceived(gopLength, len(f.frames)))
	f.advanceTime(time.Minute)
	overdueEnd := len(f.frames) - 63*framesPerSecond
	assert.Equal(t, overdueEnd, f.countReceived(0, overdueEnd))
	assert.Zero(t, f.countReceived(len(f.frames)-59*framesPerSecond, len(f.frames)))
	assert.Equal(t, wire.OverrideAge, f.getUpload().Override)
}

func TestHalfFullSpoolIsUploadedAndLosesNothing(t *testing.T) {
	f := newOnDemandFixture(t)
	f.config.SpoolLimit, f.payloadSize = 8<<20, 4000
	f.startIdleRun()
	const sampleCount = 200
	var maxBacklog, backlogSum int64
	hasReported := false
	for range sampleCount {
		f.advanceTime(time.Second)
		backlogSum += f.core.spool.Status().PendingBytes
		maxBacklog = max(maxBacklog, f.core.spool.Status().PendingBytes)
		hasReported = hasReported || f.getUpload().Override == wire.OverrideSpoolHalfFull
	}
	assert.InDelta(t, 4<<20, maxBacklog, 400_000)
	assert.Greater(t, backlogSum/sampleCount, int64(2<<20), "the deferral resumes after each upload")
	assert.True(t, hasReported)
	assert.Zero(t, f.core.spool.Status().LostFrames)
}

func TestStalledDiskEndsTheDeferralBeforeFramesAreLost(t *testing.T) {
	f := newOnDemandFixture(t)
	var job *spool.Job
	f.config.StartDiskJob, f.payloadSize = func(started *spool.Job) { job = started }, 8000
	f.startRun()
	for range 2000 {
		if f.advanceTime(stepInterval); job != nil {
			job.Execute()
			f.core.CompleteDiskJob(f.now, job)
			job = nil
		}
	}
	require.True(t, f.getUpload().IsIdle)
	firstUnwritten := len(f.frames)
	f.advanceTime(time.Minute)
	assert.Equal(t, wire.OverrideDiskFailing, f.getUpload().Override)
	end := len(f.frames) - framesPerSecond
	assert.Equal(t, end-firstUnwritten, f.countReceived(firstUnwritten, end))
	assert.Zero(t, f.core.spool.Status().LostFrames)
}

func TestUploadOnlyRunIgnoresThePolicy(t *testing.T) {
	f := newOnDemandFixture(t)
	f.startIdleRun()
	require.NoError(t, f.core.Close())
	f.config.IsUploadOnly = true
	f.startRun()
	f.drainSpool()
	assert.Empty(t, f.listMissing())
}

func TestTrafficMovesToModemsWithRoomAndIsDeferredPastAllBudgets(t *testing.T) {
	f := newOnDemandFixture(t)
	f.owner.Directive.Policy = wire.UploadPolicy{ModemBudgetBytes: 1_000_000, UploadWithin: 24 * time.Hour}
	f.setModems(bond.ModemConfig{}, bond.ModemConfig{MonthlyBudgetBytes: 2_000_000}, bond.ModemConfig{})
	f.startRun()
	f.advanceTime(time.Second)
	totals := f.measurePathBytes(func() {
		f.advanceUntil(3*time.Minute, func() bool { return f.getUpload().Deferral == wire.DeferralBudget })
	})
	for path, expected := range []float64{1_000_000, 2_000_000, 1_000_000} {
		assert.InEpsilon(t, expected, totals[path], 0.08)
		assert.True(t, f.getUpload().Budgets[path].IsExhausted())
	}
	uploadedEnd := len(f.frames) - 2*framesPerSecond
	assert.Equal(t, uploadedEnd, f.countReceived(0, uploadedEnd))

	f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.setModems(bond.ModemConfig{}, bond.ModemConfig{MonthlyBudgetBytes: 2_000_000}, bond.ModemConfig{})
	firstDeferred := len(f.frames)
	f.startIdleRun()
	f.advanceTime(10 * time.Second)
	assert.Zero(t, f.countReceived(firstDeferred, len(f.frames)), "the counts outlive a power loss")

	f.requestFrames(1, firstDeferred+gopLength, firstDeferred+3*gopLength)
	f.advanceUntil(5*time.Second, func() bool { return f.owner.IsUploaded(1) })
	f.setDemand(media.DemandWatched)
	f.advanceUntil(time.Second, f.isLive)
	f.setDemand(0)

	f.owner.Origin = f.owner.Origin.Add(31 * 24 * time.Hour)
	f.advanceUntil(time.Minute, func() bool { return f.getUpload().Deferral == 0 })
}

func TestExhaustedModemCarriesOnlyWhatIsNeededWhileTheOtherIsDown(t *testing.T) {
	f := newOnDemandFixture(t)
	f.delays, f.owner.Directive.Policy = f.delays[:2], wire.UploadPolicy{}
	f.setModems(bond.ModemConfig{MonthlyBudgetBytes: 1}, bond.ModemConfig{})
	f.startRun()
	f.advanceTime(5 * time.Second)
	assert.Less(t, f.measurePathBytes(func() { f.advanceTime(30 * time.Second) })[0], 2000)

	f.delays[1] = time.Hour
	f.advanceTime(5 * time.Second)
	assert.Less(t, 8*f.measurePathBytes(func() { f.advanceTime(30 * time.Second) })[0]/30, 3000)
	assert.True(t, f.owner.Status.Connected)
	assert.Equal(t, wire.DeferralBudget, f.getUpload().Deferral)

	f.delays[1] = 50 * time.Millisecond
	f.drainSpool()
	assert.Empty(t, f.listMissing())
}
