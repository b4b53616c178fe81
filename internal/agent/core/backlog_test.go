package core

import (
	"io"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
)

// The fixture fails any test in which a sequence names two frames or a live sequence falls.
func TestRandomPowerLossesCostOnlyUnsyncedFrames(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			var unsynced []int
			for range 6 {
				f.startRun()
				for range 2 {
					f.isOffline = random.IntN(2) == 0
					f.advanceTime(time.Duration(random.IntN(1500)) * time.Millisecond)
				}
				for index, frame := range f.frames {
					if f.now.Sub(frame.capturedAt) <= spool.SyncInterval {
						unsynced = append(unsynced, index)
					}
				}
				f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random})
			}
			f.startRun()
			f.drainSpool()

			assert.Subset(t, unsynced, f.listMissing())
			assert.Len(t, f.bySequence, len(f.frames)-len(f.listMissing()), "no frame has two sequences")
		})
	}
}

func TestRestoredOrLostSpoolReusesNoSequence(t *testing.T) {
	for name, isRestored := range map[string]bool{"restored": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.startRun()
			f.advanceTime(time.Second)
			replacement, spoolID := vfs.NewCrashableMem(), f.owner.Status.Spool
			if isRestored {
				replacement = f.disk.CrashClone(vfs.CrashCloneCfg{})
			}
			f.advanceTime(2 * time.Second)
			f.drainSpool()

			f.disk, f.isCapturing = replacement, true
			f.startRun()
			f.advanceTime(3 * time.Second)
			f.drainSpool()
			assert.Empty(t, f.listMissing())
			assert.Len(t, f.bySequence, len(f.frames))
			assert.Equal(t, isRestored, f.owner.Status.Spool == spoolID)
		})
	}
}

func TestSessionWaitsForItsBindingToBeSaved(t *testing.T) {
	f := newFixture(t)
	var jobs []*spool.Job
	f.config.StartDiskJob = func(job *spool.Job) { jobs = append(jobs, job) }
	f.startRun()
	f.advanceTime(4*f.delays[0] + stateSaveTimeout/2)
	require.Empty(t, f.sessions)
	for ; len(jobs) > 0; jobs = jobs[1:] {
		jobs[0].Execute()
		f.core.CompleteDiskJob(f.now, jobs[0])
		f.pollCore(make([]byte, MaxDatagramSize))
	}
	assert.Len(t, f.sessions, 1)
}

func TestStalledDiskDoesNotDelayLiveVideo(t *testing.T) {
	f := newFixture(t)
	f.config.StartDiskJob = func(*spool.Job) {}
	f.startRun()
	f.advanceTime(3 * time.Second)
	f.owner.AdvanceEpoch()
	f.advanceTime(3 * time.Second)
	f.drainSpool()
	f.requireAllLive(600 * time.Millisecond)
}

func TestFullSpoolKeepsItsBacklogAndSendsNewFramesFromMemory(t *testing.T) {
	f := newFixture(t)
	f.config.SpoolLimit, f.isOffline = 100_000, true
	f.startRun()
	f.advanceTime(10 * time.Second)
	status := f.core.Status(f.now)
	assert.True(t, status.SpoolFull)
	assert.LessOrEqual(t, status.Spool.DiskBytes, f.config.SpoolLimit)

	f.isOffline = false
	f.advanceTime(10 * time.Second)
	f.drainSpool()
	assert.Empty(t, f.listMissing())
	assert.False(t, f.core.Status(f.now).SpoolFull)
}

func TestStatusCoversTheBacklogsCaptureTimes(t *testing.T) {
	f := newFixture(t)
	f.payloadSize = 10_000
	f.startRun()
	f.advanceTime(5 * time.Second)
	outageStart := f.owner.ToClusterTime(f.now)
	f.isOffline = true
	f.advanceTime(5 * time.Second)

	status := f.core.Status(f.now)
	require.Len(t, status.Pending, 1)
	assert.WithinRange(t, status.Pending[0].Start.Time(), outageStart.Add(-2*time.Second).Time(), outageStart.Time())
	assert.WithinDuration(t, f.owner.ToClusterTime(f.now).Time(), status.Pending[0].End.Time(), 100*time.Millisecond)
	assert.InEpsilon(t, 10_000*status.BacklogFrames, status.BacklogBytes, 0.05)
}

func TestStolenCameraUploadsLaterFootageOnlyAfterApproval(t *testing.T) {
	f := newFixture(t)
	f.wallClockError = time.Hour
	f.startRun()
	f.advanceTime(time.Second)
	f.isOffline = true
	f.advanceTime(2 * time.Second)
	revokedAt, framesBefore := f.owner.ToClusterTime(f.now.Add(-frameInterval/2)), len(f.frames)
	f.advanceTime(2 * time.Second)
	// The device is switched off for a day and loses its clock, so its next frames get estimated times
	// that precede the revocation by its own wall clock.
	f.now, f.wallClockError = f.now.Add(24*time.Hour), -50*365*24*time.Hour
	f.startRun()
	f.advanceTime(2 * time.Second)
	requireNoPlaintext(t, f.disk, f.config.Directory)

	f.owner.RotateKey()
	f.owner.SetWithheld(media.TimeRange{Start: revokedAt, End: f.owner.ToClusterTime(f.now)})
	f.config.Key, f.isOffline, f.isCapturing = f.owner.Key.Encode(), false, false
	f.startRun()
	f.advanceTime(30 * time.Second)
	require.Len(t, f.listMissing(), len(f.frames)-framesBefore)
	assert.Equal(t, framesBefore, f.listMissing()[0])
	assert.Equal(t, len(f.frames)-framesBefore, f.core.Status(f.now).Spool.WithheldFrames)

	f.owner.SetWithheld()
	f.drainSpool()
	assert.Empty(t, f.listMissing())
}

func TestFootageOfUnknownTimeIsWithheld(t *testing.T) {
	f := newFixture(t)
	f.startRun()
	f.advanceTime(time.Second)
	f.drainSpool()
	framesBefore := len(f.frames)
	// The key is revoked while the device is off, and the device then boots with no clock.
	revokedAt := f.owner.ToClusterTime(f.now.Add(time.Hour))
	f.now, f.wallClockError, f.isOffline, f.isCapturing = f.now.Add(24*time.Hour), -50*365*24*time.Hour, true, true
	f.startRun()
	f.advanceTime(2 * time.Second)

	f.owner.SetWithheld(media.TimeRange{Start: revokedAt, End: f.owner.ToClusterTime(f.now)})
	f.owner.RotateKey()
	f.config.Key, f.isOffline, f.isCapturing = f.owner.Key.Encode(), false, false
	f.startRun()
	f.advanceTime(5 * time.Second)
	assert.Len(t, f.listMissing(), len(f.frames)-framesBefore)
}

func TestFootageDatedByALaggingClockIsWithheld(t *testing.T) {
	for name, correctClock := range map[string]func(*fixture){
		"the clock still lags at the next contact": func(*fixture) {},
		"the clock is corrected between two runs":  func(f *fixture) { f.wallClockError = 0 },
		"the clock steps forward during the run": func(f *fixture) {
			f.wallClockError = 0
			f.core.SetWallClock(f.now, f.owner.ToClusterTime(f.now))
		},
		"a later run has a GPS fix": func(f *fixture) {
			f.startRun()
			f.core.SetGPSTime(f.now, f.owner.ToClusterTime(f.now))
			f.wallClockError = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.startRun()
			f.advanceTime(time.Second)
			f.drainSpool()
			framesBefore := len(f.frames)
			// A day later, the clock shows a time between the last contact and the revocation.
			revokedAt := f.owner.ToClusterTime(f.now.Add(2 * time.Hour))
			f.now, f.wallClockError, f.isOffline, f.isCapturing = f.now.Add(24*time.Hour), -23*time.Hour, true, true
			f.startRun()
			f.advanceTime(2 * time.Second)
			correctClock(f)
			f.advanceTime(2 * time.Second)

			f.owner.SetWithheld(media.TimeRange{Start: revokedAt, End: f.owner.ToClusterTime(f.now)})
			f.owner.RotateKey()
			f.config.Key, f.isOffline, f.isCapturing = f.owner.Key.Encode(), false, false
			f.startRun()
			f.advanceTime(10 * time.Second)
			assert.Len(t, f.listMissing(), len(f.frames)-framesBefore)
		})
	}
}

func TestOfflineRunThatIsKnownToPrecedeTheRevocationNeedsNoApproval(t *testing.T) {
	for name, proveTime := range map[string]func(*fixture){
		"it has a GPS fix": func(f *fixture) { f.core.SetGPSTime(f.now, f.owner.ToClusterTime(f.now)) },
		"a later run reaches the cluster too briefly to upload": func(f *fixture) {
			require.NoError(f.t, f.core.Close())
			f.isOffline, f.sessions = false, nil
			for f.startRun(); len(f.sessions) == 0; {
				f.advanceTime(stepInterval)
			}
			f.isOffline, f.flights = true, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.captureRun(false, 0)
			require.NoError(t, f.core.Close())
			f.isOffline = true
			f.startRun()
			f.advanceTime(time.Second)
			proveTime(f)
			f.advanceTime(time.Second)
			require.Greater(t, len(f.listMissing()), gopLength)
			revokedAt := f.owner.ToClusterTime(f.now.Add(time.Minute))
			f.owner.SetWithheld(media.TimeRange{Start: revokedAt, End: revokedAt.Add(time.Minute)})
			f.owner.RotateKey()
			f.config.Key, f.isCapturing = f.owner.Key.Encode(), false
			f.captureRun(false, 0)
			f.advanceTime(5 * time.Second)
			assert.Empty(t, f.listMissing())
		})
	}
}

func TestRotationWithoutARevocationUploadsAnOfflineRun(t *testing.T) {
	f := newFixture(t)
	f.captureRun(false, 0)
	f.captureRun(true, 0)
	require.Greater(t, len(f.listMissing()), gopLength)
	f.owner.RotateKey()
	f.config.Key, f.isCapturing = f.owner.Key.Encode(), false
	f.captureRun(false, 0)
	f.advanceTime(5 * time.Second)
	assert.Empty(t, f.listMissing())
}

func TestRunThatOutlastsTheRotationIsWithheldToItsEnd(t *testing.T) {
	f := newFixture(t)
	f.captureRun(false, 0)
	f.isOffline = true
	revokedAt, framesBefore := f.owner.ToClusterTime(f.now.Add(-frameInterval/2)), len(f.frames)
	f.owner.RotateKey()
	f.owner.SetWithheld(media.TimeRange{Start: revokedAt, End: revokedAt.Add(time.Second)})
	f.advanceTime(3 * time.Second)
	require.NoError(t, f.core.Close())

	f.config.Key, f.isCapturing = f.owner.Key.Encode(), false
	f.captureRun(false, 0)
	f.advanceTime(10 * time.Second)
	assert.Len(t, f.listMissing(), len(f.frames)-framesBefore)
}

func TestFootageIsWithheldUntilTheNewKeyIsInstalled(t *testing.T) {
	f := newFixture(t)
	f.captureRun(false, 0)
	revokedAt := f.owner.ToClusterTime(f.now.Add(time.Minute))
	f.owner.RotateKey()
	f.owner.SetWithheld(media.TimeRange{Start: revokedAt, End: revokedAt.Add(time.Minute)})
	first, end := f.captureRun(true, 0)
	f.config.Key = f.owner.Key.Encode()
	f.captureRun(true, 0)
	f.captureRun(false, 0)
	// A later rotation without a revocation withholds nothing.
	f.captureRun(true, 0)
	f.owner.RotateKey()
	f.config.Key, f.isCapturing = f.owner.Key.Encode(), false
	f.captureRun(false, 0)
	f.advanceTime(5 * time.Second)

	require.Len(t, f.listMissing(), end-first)
	assert.Equal(t, first, f.listMissing()[0])
}

func requireNoPlaintext(t *testing.T, disk vfs.FS, directory string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	require.Greater(t, len(names), 2, "the spool has segments")
	for _, name := range names {
		file, err := disk.Open(disk.PathJoin(directory, name))
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NotContains(t, string(data), payloadMarker, name)
	}
}

func TestFrameOfTheLargestSizeIsUploadedByTheNextRun(t *testing.T) {
	f := newFixture(t)
	f.isOffline, f.isCapturing = true, false
	f.startRun()
	f.frames = []capturedFrame{{payload: make([]byte, media.MaxPayloadSize), capturedAt: f.now}}
	_, err := f.core.Capture(f.now, Sample{Keyframe: true, Captured: f.now, Payload: f.frames[0].payload})
	require.NoError(t, err)
	f.advanceTime(2 * spool.SyncInterval)
	f.isOffline = false
	f.startRun()
	f.drainSpool()
	assert.Empty(t, f.listMissing())
}
