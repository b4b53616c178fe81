package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"aead.dev/minisign"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
)

// TestDevice runs its cases at once, whatever -parallel says, because they mostly wait for the timers of their processes.
func TestDevice(t *testing.T) {
	var group sync.WaitGroup
	for name, run := range map[string]func(*device){
		"KeepsTwoReleasesUntilAPackageOvertakesThem":    checkSuccessiveUpgrades,
		"RefusesWhatIsNotASignedNewerRelease":           checkRefusals,
		"ResumesADownloadOnAnUnmeteredLink":             checkDownload,
		"DownloadsAgainAfterDamageToAPartialFile":       checkDamagedDownload,
		"DoesNotSwitchWhileWatchedOrAfterAWithdrawal":   checkWaiting,
		"ReturnsFromACrashAndRetriesOnlyWhenAsked":      checkCrash,
		"ReturnsFromAReleaseThatCrashesAfterItsTrial":   checkLateCrash,
		"ReturnsFromAReleaseWithoutVideo":               checkDefect("no-video", "did not record for 20s"),
		"ReturnsFromAReleaseWithoutAcks":                checkDefect("no-acks", "did not stream for 20s"),
		"DoesNotSwitchWithoutVideoOrWithABadFile":       checkUnfitDevice,
		"ReturnsFromAReleaseThatHangs":                  checkDefect("hang", "did not respond for 20s"),
		"ReturnsFromAReleaseThatExits":                  checkDefect("exit", "exited: unknown setting"),
		"DoesNotFailAReleaseForALackOfCoverage":         checkLackOfCoverage,
		"ContinuesATrialAfterKillsButNotForEver":        checkKills,
		"RunsThePreviousReleaseIfTheNewestIsUnverified": checkVerificationAtStart,
	} {
		group.Go(func() {
			t.Run(name, func(t *testing.T) {
				d := startDevice(t)
				d.waitForStart(packageVersion)
				run(d)
			})
		})
	}
	group.Wait()
}

func checkSuccessiveUpgrades(d *device) {
	require.NoDirExists(d.t, filepath.Join(d.directory, DirectoryName))
	for _, version := range []release.Version{"1.1.0", "1.2.0", "1.3.0"} {
		d.installRelease(version)
	}
	d.requireReleases("1.2.0", "1.3.0")
	require.NoError(d.t, d.launcher.Process.Signal(syscall.SIGHUP))
	d.waitForEvent("reload 1.3.0")

	d.restartLauncher(syscall.SIGTERM, "1.2.0")
	require.Contains(d.t, d.readEvents(), "stop 1.3.0")
	d.waitForStart("1.3.0")
	d.requireReleases("1.3.0")
	d.restartLauncher(syscall.SIGTERM, "2.0.0")
	require.Equal(d.t, d.launcher.Process.Pid, d.waitForStart("2.0.0"))
	d.requireReleases()
}

func checkRefusals(d *device) {
	valid, installedKey := d.buildRelease("1.1.0", ""), d.key
	_, d.key, _ = minisign.GenerateKey(nil)
	wronglySigned := d.buildRelease("1.1.0", "")
	d.key = installedKey
	changed := bytes.Clone(valid)
	changed[len(changed)-100] ^= 1
	header, err := release.ParseHeader(valid)
	require.NoError(d.t, err)
	var executable bytes.Buffer
	require.NoError(d.t, header.Extract(bytes.NewReader(valid[len(header.Encoded):]), &executable))

	for _, test := range []struct {
		version  release.Version
		file     []byte
		expected string
	}{
		{"1.1.0", wronglySigned, "failed 0% refused: release 1.1.0 has no valid signature of an installed key"},
		{"0.9.0", d.buildRelease("0.9.0", ""), "skipped 0% refused, because the agent runs the newer release 1.0.0"},
		{"1.1.0", d.buildRelease("0.9.0", ""), "failed 0% refused: the signed release is 0.9.0"},
		{"1.1.0", d.signRelease(executable.Bytes(), "1.1.0", "linux-other"), "skipped 0% the cluster has no release for the platform"},
		{"1.1.0", changed, "failed 0% refused: verify the compressed executable"},
		{"1.1.0", append(bytes.Clone(valid), 0), "failed 0% refused: the cluster's file is longer than its signed size"},
		{"1.2.0", d.signRelease(executable.Bytes(), "1.2.0", release.LocalPlatform), `failed 0% refused: the executable has the version "1.1.0"`},
		{"1.1.0", d.signRelease([]byte("no program"), "1.1.0", release.LocalPlatform), "failed 0% the release does not run on this device"},
		{"1.1.0", d.buildRelease("1.1.0", "newer-spool"), "failed 0% refused: the release writes spool format 4"},
	} {
		d.offerFile(test.version, test.file)
		d.waitForEvent(fmt.Sprint(test.version, " ", test.expected))
		d.requireReleases()
	}
	require.NoError(d.t, os.Remove(filepath.Join(d.directory, "release.pub")))
	d.offerFile("1.1.0", valid)
	d.waitForEvent("skipped 0% the device has no release key")
	require.NotContains(d.t, d.readEvents(), "stop")
}

// downloadHalf returns the offset in the release file that the download has reached.
func downloadHalf(d *device) int64 {
	file := d.buildRelease("1.1.0", "")
	d.changeConditions(func(c *conditions) { c.IsMetered, c.AvailableBytes = true, int64(len(file))*55/100 })
	d.offerFile("1.1.0", file)
	d.waitForEvent("waiting 0% no unmetered link works")
	d.changeConditions(func(c *conditions) { c.IsMetered = false })
	d.waitForEvent("downloading 50%")
	return d.conditions.AvailableBytes
}

func checkDownload(d *device) {
	offset := downloadHalf(d)
	d.restartLauncher(syscall.SIGKILL, packageVersion)
	require.Equal(d.t, fmt.Sprint(offset), d.waitForEvent("download from "))
	d.changeConditions(func(c *conditions) { c.AvailableBytes = 0 })
	d.waitForEvent("1.1.0 upgraded")
	require.NoFileExists(d.t, filepath.Join(d.directory, DirectoryName, "1.1.0", payloadFileName))
}

func checkDamagedDownload(d *device) {
	downloadHalf(d)
	d.stopLauncher(syscall.SIGKILL)
	d.writeFile(filepath.Join(DirectoryName, "1.1.0", payloadFileName), make([]byte, 4096))
	d.changeConditions(func(c *conditions) { c.AvailableBytes = 0 })
	d.startLauncher(packageVersion)
	d.waitForEvent("1.1.0 upgraded")
	require.NotContains(d.t, d.readEvents(), "failed")
}

func checkWaiting(d *device) {
	requireNoSwitch := func() {
		require.Never(d.t, func() bool { return strings.Contains(d.readEvents(), "stop") }, 2*quietDuration, pollInterval)
	}
	d.changeConditions(func(c *conditions) { c.IsWatched = true })
	d.offerRelease("1.1.0", "")
	d.waitForEvent("waiting 100% a camera is watched or has an open alert")
	requireNoSwitch()
	d.changeConditions(func(c *conditions) { c.IsWatched, c.IsOffline = false, true })
	d.waitForEvent("waiting 100% no camera is connected")
	offer := d.conditions.Offer
	d.changeConditions(func(c *conditions) { c.IsOffline, c.Offer = false, nil })
	requireNoSwitch()
	d.changeConditions(func(c *conditions) { c.Offer = offer })
	d.waitForEvent("1.1.0 upgraded")
	require.Equal(d.t, 1, strings.Count(d.readEvents(), "download from"))
}

func checkUnfitDevice(d *device) {
	d.changeConditions(func(c *conditions) { c.IsCameraOff = true })
	d.offerRelease("1.1.0", "")
	d.waitForEvent("waiting 100% no camera streams")
	d.changeConditions(func(c *conditions) { c.IsCameraOff, c.HasBadFile = false, true })
	d.waitForEvent("the file is bad")
	require.NotContains(d.t, d.readEvents(), "stop")
	d.changeConditions(func(c *conditions) { c.HasBadFile = false })
	d.waitForEvent("1.1.0 upgraded")
}

func checkCrash(d *device) {
	d.installRelease("1.1.0")
	d.writeFile("crash-1.2.0", nil)
	d.offerRelease("1.2.0", "")
	d.waitForStart("1.2.0")
	d.waitForStart("1.1.0")
	d.waitForEvent("1.2.0 failed 0% crashed: panic: a defect")
	d.requireReleases("1.1.0")
	d.restartLauncher(syscall.SIGKILL, packageVersion)
	d.waitForStart("1.1.0")
	d.waitForEvent("1.2.0 failed")
	require.NoError(d.t, os.Remove(filepath.Join(d.directory, "crash-1.2.0")))
	require.Never(d.t, func() bool { return d.readOffset != len(d.readEvents()) }, quietDuration, pollInterval)
	d.installRelease("1.2.0")
}

func checkLateCrash(d *device) {
	d.installRelease("1.1.0")
	d.writeFile("crash-1.1.0", nil)
	for range maxCrashCount - 1 {
		d.waitForStart("1.1.0")
	}
	d.waitForStart(packageVersion)
	d.waitForEvent("1.1.0 failed 0% crashed 3 times in a row after its trial: panic: a defect")
	d.requireReleases()
}

func checkDefect(defect, symptom string) func(*device) {
	return func(d *device) {
		d.offerRelease("1.1.0", defect)
		for range maxWorseCount {
			d.waitForStart("1.1.0")
			d.waitForStart(packageVersion)
		}
		d.waitForEvent("1.1.0 failed 0% " + symptom + "; the previous release streamed at once")
		d.requireReleases()
	}
}

func checkLackOfCoverage(d *device) {
	d.offerRelease("1.1.0", "")
	d.waitForStart("1.1.0")
	d.changeConditions(func(c *conditions) { c.IsOffline = true })
	d.waitForStart(packageVersion)
	d.waitForEvent("1.1.0 waiting 100% no camera is connected")
	current, err := (&store{directory: filepath.Join(d.directory, DirectoryName)}).readState()
	require.NoError(d.t, err)
	require.Zero(d.t, current.Trial.WorseCount)
	d.changeConditions(func(c *conditions) { c.IsOffline = false })
	d.waitForEvent("1.1.0 upgraded")
	require.NotContains(d.t, d.readEvents(), "failed")
}

func checkKills(d *device) {
	d.offerRelease("1.1.0", "no-video")
	d.waitForStart("1.1.0")
	for range maxInterruptionCount {
		d.restartLauncher(syscall.SIGTERM, packageVersion)
		d.waitForStart("1.1.0")
	}
	d.restartLauncher(syscall.SIGKILL, packageVersion)
	for range maxInterruptionCount - 1 {
		require.NoError(d.t, syscall.Kill(d.waitForStart("1.1.0"), syscall.SIGKILL))
	}
	d.waitForStart(packageVersion)
	d.waitForEvent("the new one was killed, or the device lost power, 5 times")
}

func checkVerificationAtStart(d *device) {
	d.installRelease("1.1.0")
	d.installRelease("1.2.0")
	d.changeConditions(func(c *conditions) { c.Offer = nil })
	require.NoError(d.t, os.Truncate(filepath.Join(d.directory, DirectoryName, "1.2.0", executableFileName), 1000))
	d.restartLauncher(syscall.SIGTERM, packageVersion)
	d.waitForStart("1.1.0")
	otherKey, _, err := minisign.GenerateKey(nil)
	require.NoError(d.t, err)
	d.writeFile("release.pub", []byte(otherKey.String()))
	d.restartLauncher(syscall.SIGTERM, packageVersion)
	d.waitForStart(packageVersion)
}

func TestATrialAddsUpItsStreamingAndEndsOnlyAfterUnbrokenSilence(t *testing.T) {
	streaming, offline := Health{Levels: Levels{1: LevelStreaming}}, Health{Levels: Levels{1: LevelOffline}}
	clock := trialClock{trial: &trial{Offer: release.Offer{TrialSeconds: 30}, Baseline: Levels{1: LevelStreaming, 2: LevelStreaming}}}
	for report := 1; report <= int(30*time.Second/reportInterval); report++ {
		for range 30 {
			require.False(t, clock.addReport(offline) || clock.addTick() != "")
		}
		require.Equal(t, report == 60, clock.addReport(streaming))
	}
	for range 100 {
		clock.addReport(Health{Levels: Levels{1: LevelStreaming, 2: LevelOffline}, IsStreamInUse: true})
		require.Empty(t, clock.addTick(), "the other camera is watched")
	}
	require.Equal(t, "did not stream for 30s", clock.addTick())
}

func TestATrialThatLosesFootageEndsLongBeforeOneWithoutAConnection(t *testing.T) {
	clock := trialClock{trial: &trial{Offer: release.Offer{TrialSeconds: 300}, Baseline: Levels{1: LevelStreaming}}}
	for range recordingTimeout / tickInterval {
		clock.addReport(Health{Levels: Levels{1: LevelConnected}, NotRecording: []media.CameraID{1}})
		require.Empty(t, clock.addTick())
	}
	require.Equal(t, "did not record for 20s", clock.addTick())
}
