package trial

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings"
)

const (
	oldURL  = "rtsp://user:secret@old/main"
	newURL  = "rtsp://user:secret@new/main"
	deadURL = "rtsp://user:secret@dead/main"
)

// fakeAgent is a vehicle on which every source and modem works, unless its name has "dead".
type fakeAgent struct {
	t *testing.T
	*Manager
	now            media.Instant
	local, vehicle config.Vehicle
	health         []Health
	saved          Records
	log            bytes.Buffer
	// documents is what the cluster offers to each run.
	documents                          map[string]settings.Document
	applyCount                         int
	isOffline, isCameraOff, isDiskFull bool
}

func newFakeAgent(t *testing.T, cameraNames ...string) *fakeAgent {
	a := &fakeAgent{t: t, now: 1, documents: map[string]settings.Document{}, local: config.Vehicle{Modems: []config.Modem{{Interface: "wwan0"}}}}
	for _, name := range cameraNames {
		a.local.Cameras = append(a.local.Cameras, config.Camera{Name: name, Source: oldURL, MinBitrateKbps: 300, MaxBitrateKbps: 1500})
	}
	a.restart()
	a.advanceTime(time.Minute)
	t.Cleanup(func() { assert.NotContains(t, a.log.String(), "secret") })
	return a
}

func (a *fakeAgent) CheckVehicle(vehicle config.Vehicle) error {
	if slices.ContainsFunc(vehicle.Cameras, func(c config.Camera) bool { return c.MinBitrateKbps > c.MaxBitrateKbps }) {
		return errors.New("the minimum is above the maximum")
	}
	return nil
}

func (a *fakeAgent) ApplyVehicle(vehicle config.Vehicle) error {
	a.vehicle, a.applyCount = vehicle, a.applyCount+1
	return nil
}

func (a *fakeAgent) ReadHealth() []Health { return a.health }

func (a *fakeAgent) SaveRecords(records Records) error {
	if a.isDiskFull {
		return errors.New("no space left")
	}
	a.saved = maps.Clone(records)
	return nil
}

func (a *fakeAgent) restart() {
	a.Manager, a.health = NewManager(a, a.saved, slog.New(slog.NewTextHandler(&a.log, nil))), make([]Health, len(a.local.Cameras))
	a.reload()
	a.offerDocuments()
}

// offerDocuments sends each document whose revision differs from that of the report, as the cluster does.
func (a *fakeAgent) offerDocuments() {
	for index, camera := range a.local.Cameras {
		if document := a.documents[camera.Name]; a.GetTopicReport(index).Revision != uint64(document.Revision.TimeMs) {
			data, err := json.Marshal(document)
			require.NoError(a.t, err)
			a.Receive(camera.Name, uint64(document.Revision.TimeMs), data)
		}
	}
}

func (a *fakeAgent) reload() {
	var names []string
	for _, camera := range a.local.Cameras {
		names = append(names, camera.Name)
	}
	require.NoError(a.t, a.Load(a.now, a.local, names, a.ApplyVehicle))
	a.applyCount = 0
}

func (a *fakeAgent) setValue(camera, name, text string) {
	document, err := a.documents[camera].ApplyChange(settings.Change{Set: map[string]string{name: text}}, int64(a.now))
	require.NoError(a.t, err)
	a.documents[camera] = document
	a.offerDocuments()
}

// advanceTime returns for how long the first camera had no video.
func (a *fakeAgent) advanceTime(duration time.Duration) (outage time.Duration) {
	for end := a.now.Add(duration); a.now < end; a.Poll(a.now) {
		a.now = a.now.Add(PollInterval)
		for index, camera := range a.vehicle.Cameras {
			for signal, isWorking := range map[Signal]bool{
				SignalConnection: !a.isOffline && a.vehicle.Modems[0].Interface != "dead",
				SignalVideo:      !a.isCameraOff && !strings.Contains(camera.Source, "dead"),
				SignalLowVideo:   !a.isCameraOff && camera.LowSource != "" && !strings.Contains(camera.LowSource, "dead"),
				SignalSpool:      a.vehicle.SpoolLimit == 0 || a.vehicle.SpoolLimit > 1e9,
			} {
				if isWorking {
					a.health[index].WorkedAt[signal] = a.now
				} else if index == 0 && signal == SignalVideo {
					outage += PollInterval
				}
			}
		}
	}
	return outage
}

func (a *fakeAgent) requireReport(state settings.State, appliedNumber uint32, detail string) {
	a.t.Helper()
	report := settings.ParseReport(a.GetTopicReport(0).Data)
	require.Equal(a.t, state, report.GetState(a.documents[a.local.Cameras[0].Name].Revision), report.Detail)
	require.Equal(a.t, appliedNumber, report.Applied.Number)
	require.Contains(a.t, report.Detail, detail)
}

func TestWorkingChangeIsAppliedAndOutlastsARestart(t *testing.T) {
	a := newFakeAgent(t, "front")
	assert.Zero(t, a.GetReport(0))
	a.setValue("front", "source", newURL)
	a.requireReport(settings.StatePending, 0, "")
	a.advanceTime(time.Second)
	a.requireReport(settings.StateTrial, 0, "")
	a.advanceTime(4 * time.Second)
	a.requireReport(settings.StateApplied, 1, "")
	a.restart()
	assert.Equal(t, newURL, a.vehicle.Cameras[0].Source)
	assert.False(t, a.Poll(a.now))
}

func TestChangeThatBreaksASignalIsUndoneAndNotRepeated(t *testing.T) {
	for _, test := range []struct{ name, text, detail string }{
		{"source", deadURL, "the source gave no video"},
		{"low_source", deadURL, "the low source gave no video"},
		{"modems", "dead", "no node answered"},
		{"spool_limit", "200MB", "the spool was full"},
	} {
		t.Run(test.name, func(t *testing.T) {
			a := newFakeAgent(t, "front")
			a.setValue("front", test.name, test.text)
			assert.LessOrEqual(t, a.advanceTime(time.Hour), Timeout+PollInterval)
			a.requireReport(settings.StateUndone, 0, test.detail)
			assert.Equal(t, a.local, a.vehicle)
			assert.Equal(t, 2, a.applyCount)
			a.restart()
			a.advanceTime(time.Hour)
			a.requireReport(settings.StateUndone, 0, test.detail)
			assert.Zero(t, a.applyCount)
		})
	}
}

func TestLaterRevisionLeavesOutAFailedValueUntilItIsSetOrRetried(t *testing.T) {
	a := newFakeAgent(t, "front")
	a.setValue("front", "source", newURL)
	a.advanceTime(time.Minute)
	a.setValue("front", "source", deadURL)
	a.setValue("front", "source_delay", "1s")
	a.advanceTime(time.Minute)
	for number := uint32(4); number <= 5; number++ {
		a.restart()
		a.setValue("front", "max_bitrate_kbps", fmt.Sprint(200*number))
		assert.Zero(t, a.advanceTime(time.Minute))
		a.requireReport(settings.StatePartial, number, "source has failed in revision 3")
		assert.Equal(t, config.Camera{
			Name: "front", Source: newURL, SourceDelay: media.NewSourceDelay(time.Second), MinBitrateKbps: 300, MaxBitrateKbps: int(200 * number),
		}, a.vehicle.Cameras[0])
	}
	a.documents["front"], _ = a.documents["front"].ApplyChange(settings.Change{}, int64(a.now))
	a.setValue("front", "dscp", "0")
	assert.Positive(t, a.advanceTime(time.Minute))
	a.requireReport(settings.StateUndone, 5, "the source gave no video")
	a.setValue("front", "source", oldURL)
	a.advanceTime(time.Minute)
	a.requireReport(settings.StateApplied, 8, "")
}

func TestCorrectionEndsATrialAtOnceAndAnotherChangeDoesNotProlongIt(t *testing.T) {
	for name, test := range map[string]struct {
		text      string
		maxOutage time.Duration
		state     settings.State
	}{"source": {newURL, PollInterval, settings.StateApplied}, "dscp": {"0", Timeout - 2*time.Second, settings.StatePartial}} {
		a := newFakeAgent(t, "front")
		a.setValue("front", "source", deadURL)
		a.advanceTime(3 * time.Second)
		a.setValue("front", name, test.text)
		assert.LessOrEqual(t, a.advanceTime(time.Hour), test.maxOutage, name)
		a.requireReport(test.state, 2, "")
	}
}

func TestCrashUndoesATrialAndTheSecondEndsTheAttempts(t *testing.T) {
	a := newFakeAgent(t, "front")
	a.setValue("front", "source", newURL)
	for _, expected := range []settings.State{settings.StateDeferred, settings.StateUndone} {
		a.advanceTime(time.Second)
		require.Equal(t, newURL, a.vehicle.Cameras[0].Source)
		a.restart()
		require.Equal(t, a.local, a.vehicle)
		a.requireReport(expected, 0, "the agent stopped during the trial")
	}
	assert.False(t, a.Poll(a.now))
}

func TestGapInCoverageDoesNotUndoAChangeOfASource(t *testing.T) {
	a := newFakeAgent(t, "front")
	a.setValue("front", "source", newURL)
	a.isOffline = true
	a.advanceTime(5 * time.Second)
	a.requireReport(settings.StateApplied, 1, "")
}

func TestChangeOfModemsIsRepeatedAfterAGapInCoverage(t *testing.T) {
	a := newFakeAgent(t, "front")
	a.setValue("front", "modems", "wwan1")
	a.isOffline = true
	a.advanceTime(40 * time.Second)
	a.requireReport(settings.StateDeferred, 0, "the previous settings did not work either")
	a.advanceTime(time.Hour)
	a.isOffline = false
	a.advanceTime(30 * time.Second)
	a.requireReport(settings.StateApplied, 1, "")
}

func TestSourceIsNotAcceptedWhileTheCameraHasNoPower(t *testing.T) {
	for url, expected := range map[string]settings.State{newURL: settings.StateApplied, deadURL: settings.StateUndone} {
		a := newFakeAgent(t, "front")
		a.isCameraOff = true
		a.advanceTime(time.Minute)
		a.setValue("front", "source", url)
		a.advanceTime(time.Hour)
		assert.Zero(t, a.GetReport(0).Applied)
		a.isCameraOff = false
		assert.LessOrEqual(t, a.advanceTime(time.Hour), 2*Timeout)
		assert.Equal(t, expected, a.GetReport(0).State)
	}
}

func TestBrokenSourceCanBeReplaced(t *testing.T) {
	a := newFakeAgent(t, "front")
	a.local.Cameras[0].Source = deadURL
	a.restart()
	a.setValue("front", "source", newURL)
	a.advanceTime(Timeout + 5*time.Second)
	a.requireReport(settings.StateApplied, 1, "")
}

func TestDeadModemsAreTriedOnceForAllCamerasOfAVehicle(t *testing.T) {
	a := newFakeAgent(t, "front", "cabin", "rear")
	for _, camera := range a.local.Cameras {
		a.setValue(camera.Name, "modems", "dead")
	}
	a.advanceTime(time.Hour)
	assert.Equal(t, 2, a.applyCount)
	for index := range a.local.Cameras {
		assert.Equal(t, settings.StateUndone, a.GetReport(index).State)
	}
}

func TestFailureOfOneCameraKeepsTheChangeOfAnother(t *testing.T) {
	a := newFakeAgent(t, "front", "rear")
	a.setValue("front", "source", deadURL)
	a.setValue("rear", "source", newURL)
	a.advanceTime(time.Minute)
	a.requireReport(settings.StateUndone, 0, `camera "front"`)
	assert.Equal(t, []string{oldURL, newURL}, []string{a.vehicle.Cameras[0].Source, a.vehicle.Cameras[1].Source})
}

func TestViewerDefersOnlyAChangeThatInterruptsVideo(t *testing.T) {
	a := newFakeAgent(t, "front")
	a.health[0].IsWatched = true
	a.setValue("front", "max_bitrate_kbps", "900")
	a.advanceTime(time.Minute)
	a.setValue("front", "source", newURL)
	a.advanceTime(time.Minute)
	a.requireReport(settings.StateDeferred, 1, "no viewer")
	a.health[0].IsWatched = false
	a.advanceTime(5 * time.Second)
	a.requireReport(settings.StateApplied, 2, "")

	a.health[0].IsWatched = true
	a.documents["front"], _ = a.documents["front"].ApplyChange(settings.Change{Reset: []string{"source"}, MayInterrupt: true}, 0)
	a.offerDocuments()
	a.advanceTime(5 * time.Second)
	a.requireReport(settings.StateApplied, 3, "")
	assert.Equal(t, oldURL, a.vehicle.Cameras[0].Source)
}

func TestChangeThatCannotBeSavedIsNotInEffectUntilItCanBe(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		a := newFakeAgent(t, "front")
		a.setValue("front", "source", newURL)
		a.advanceTime(delay)
		a.isDiskFull = true
		a.advanceTime(time.Hour)
		a.requireReport(settings.StateDeferred, 0, "no space left")
		assert.Equal(t, a.local, a.vehicle)
		a.isDiskFull = false
		a.advanceTime(2 * time.Minute)
		a.requireReport(settings.StateApplied, 1, "")
	}
}

func TestReloadAppliesNewLocksAndDropsADocumentThatNoLongerFits(t *testing.T) {
	a := newFakeAgent(t, "front")
	a.setValue("front", "source", newURL)
	a.setValue("front", "min_bitrate_kbps", "1000")
	a.advanceTime(time.Minute)
	a.local.Locked = config.Locks{"source"}
	a.reload()
	a.requireReport(settings.StatePartial, 2, "source is locked on the vehicle")
	assert.Equal(t, config.Camera{Name: "front", Source: oldURL, MinBitrateKbps: 1000, MaxBitrateKbps: 1500}, a.vehicle.Cameras[0])
	a.local.Cameras[0].MaxBitrateKbps = 500
	a.restart()
	a.requireReport(settings.StatePartial, 2, "no setting is in effect: the minimum is above the maximum")
	assert.Equal(t, a.local, a.vehicle)
	a.setValue("front", "dscp", "0")
	a.advanceTime(time.Minute)
	a.requireReport(settings.StateRefused, 2, "the minimum is above the maximum")
}

func TestEarlierDocumentOfARestoredClusterIsIgnored(t *testing.T) {
	a := newFakeAgent(t, "front")
	a.setValue("front", "no_audio", "false")
	earlier := a.documents["front"]
	a.setValue("front", "no_audio", "true")
	a.advanceTime(time.Minute)
	a.documents["front"] = earlier
	a.restart()
	a.advanceTime(time.Minute)
	a.requireReport(settings.StateAhead, 2, "")
	assert.True(t, a.vehicle.Cameras[0].NoAudio)
}

func TestRandomFaultsEndInAWorkingVehicleWithTrueReports(t *testing.T) {
	values := [][2]string{{"source", newURL}, {"source", deadURL}, {"source", oldURL}, {"modems", "dead"}, {"modems", "wwan1"}, {"low_source", deadURL}, {"low_source", "none"}}
	for seed := range uint64(100) {
		random, a := rand.New(rand.NewPCG(seed, 0)), newFakeAgent(t, "front", "rear")
		for range 40 {
			[]func(){
				a.restart, a.reload, func() { a.isOffline = !a.isOffline }, func() { a.isCameraOff = !a.isCameraOff }, func() { a.isDiskFull = !a.isDiskFull },
				func() {
					value := values[random.IntN(len(values))]
					a.setValue(a.local.Cameras[random.IntN(2)].Name, value[0], value[1])
				},
			}[min(random.IntN(8), 5)]()
			a.advanceTime(time.Duration(random.IntN(25)) * time.Second)
		}
		a.isOffline, a.isCameraOff, a.isDiskFull = false, false, false
		a.advanceTime(5 * time.Minute)
		require.False(t, a.Poll(a.now), "seed %d", seed)
		for _, c := range listAllConditions(a.vehicle) {
			require.True(t, c.isWorking(a.now, a.health), "seed %d: %+v", seed, c)
		}
		for index, camera := range a.vehicle.Cameras {
			document := a.documents[camera.Name]
			state := a.GetReport(index).GetState(document.Revision)
			require.Contains(t, []settings.State{"", settings.StateApplied, settings.StatePartial, settings.StateUndone}, state, "seed %d", seed)
			if value, isSet := document.Values["source"]; isSet && state == settings.StateApplied {
				require.Equal(t, value.Text, camera.Source, "seed %d", seed)
			}
		}
		expected := a.vehicle
		a.restart()
		require.Equal(t, expected, a.vehicle, "seed %d", seed)
	}
}
