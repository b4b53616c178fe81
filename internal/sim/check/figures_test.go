package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

// newConstant returns the percentiles of samples that all have one value.
func newConstant(milliseconds float64) *report.Percentiles {
	return &report.Percentiles{P50: milliseconds, P99: milliseconds, Max: milliseconds}
}

func TestArchiveOnlyFramesHaveNoLocalCopyAndAreReplayed(t *testing.T) {
	f := newFixture()
	frames := f.device.Series[media.SeriesMain]
	for i := range 56 {
		frames[i].CopyCount, frames[i].IsArchived = 0, true
	}
	frames[54].IsArchived, frames[56].CopyCount, frames[56].IsArchived = false, 1, true
	f.camera.FinalReplay.Frames = f.camera.FinalReplay.Frames[1:]
	r := f.evaluate()
	assert.Equal(t, new(0.5), r.Recording.ArchiveOnlyRatio)
	assert.Equal(t, 1, r.Violations[report.UnderReplicated])
	assert.Equal(t, 1, r.Violations[report.AcknowledgedLost])
}

func TestFiguresOfCleanHistory(t *testing.T) {
	r := newFixture().evaluate()
	assert.Equal(t, report.Live{
		OnTimeRatio: new(1.0), OnTimeBound: new(1.0), CameraP5OnTimeRatio: new(1.0), DelayMs: newConstant(50),
		PictureAgeMs: newConstant(80), OnTimeKbps: new(80.0), DegradedRatio: new(0.0), FalseDegradedRatio: new(0.0),
		FullRateRatio: new(1.0), SwitchesPerMinute: new(0.0), DisplayedAgeMs: newConstant(80), FrozenRatio: new(0.0),
	}, r.Live)
	assert.Equal(t, map[string]report.Group{"patrol": {Live: r.Live, AckMs: newConstant(300)}}, r.Groups)
	assert.Equal(t, report.Recording{
		FrameCounts: report.FrameCounts{Captured: 100, Acknowledged: 100, Replayed: 100},
		WholeRun:    report.FrameCounts{Captured: 110, Acknowledged: 110, Replayed: 110},
		AckMs:       newConstant(300), DrainS: 0.2, ArchiveOnlyRatio: new(0.0),
	}, r.Recording)
	assert.Equal(t, new(1.1), r.Uplink.OverheadRatio)
	assert.Equal(t, report.Cost{NodeCores: 0.2, CamerasPerCore: new(5.0), NodePeakRSSMiB: 100, MedianNodeCores: new(0.1)}, r.Cost)
	assert.Nil(t, r.Join.FirstFrameMs, "a join in warm-up is not counted")
}

func TestOnTimeRatioCountsLateAndUndecodableFrames(t *testing.T) {
	f := newFixture()
	f.subscription.Deliveries[57].Time = 7300 * millisecond // Frame 57 is late; frame 58 waits exactly 1.5 s for it.
	f.subscription.Deliveries[96].Hash++                    // The last 1.5 s do not count.
	f.dropDeliveries(22, 23, [2]int{22, 23})                // Frames 22 to 29 are not decodable.
	live := f.evaluate().Live
	assert.Equal(t, new(76.0/85), live.OnTimeRatio)
	assert.Equal(t, 1600.0, live.DelayMs.Max)
}

func TestDegradedMarkIsFalseBelowOneSecond(t *testing.T) {
	f := newFixture()
	f.dropDeliveries(20, 40, [2]int{20, 40})
	for i := 25; i < 40; i++ {
		f.subscription.Samples[i].IsLive = false
	}
	live := f.evaluate().Live
	assert.Equal(t, new(0.15), live.DegradedRatio)
	assert.Equal(t, new(0.04), live.FalseDegradedRatio)
}

func TestFrozenRatioCountsLongIntervalsWithinTheMeasuredTime(t *testing.T) {
	f := newFixture()
	f.subscription.Deliveries = f.subscription.Deliveries[:105] // 550 ms until the end.
	f.dropDeliveries(48, 50, [2]int{48, 50})                    // 300 ms.
	f.dropDeliveries(29, 30, [2]int{29, 30})                    // Exactly 200 ms.
	f.dropDeliveries(5, 10, [2]int{5, 10})                      // 50 ms of it follow the warm-up.
	assert.InDelta(t, 0.09, *f.evaluate().Live.FrozenRatio, 1e-9)
}

func TestPlayoutDelayChangesOnlyDisplayedFigures(t *testing.T) {
	f := newFixture()
	for i := range f.subscription.Deliveries {
		delivery := &f.subscription.Deliveries[i]
		displayedAt := delivery.Time + 500*millisecond
		if 50 <= i && i < 55 {
			delivery.Time = 5500 * millisecond
		}
		delivery.PlayoutDelay = displayedAt.Sub(delivery.Time)
	}
	r := f.evaluate()
	assert.Equal(t, new(0.0), r.Live.FrozenRatio)
	assert.Equal(t, newConstant(580), r.Live.DisplayedAgeMs)
	assert.InDelta(t, 80, r.Live.PictureAgeMs.P50, 0.1)
	assert.Zero(t, r.CountViolations())

	f.subscription.Deliveries[70].PlayoutDelay = 1500 * time.Millisecond
	assert.Equal(t, 1, f.evaluate().Violations[report.UnmarkedDelay])
}

func TestRecoveryFigures(t *testing.T) {
	f := newFixture()
	f.dropDeliveries(20, 50, [2]int{20, 50})
	for i := 20; i < 50; i++ {
		f.device.Series[media.SeriesMain][i].Acknowledged = 6 * second
	}
	f.camera.Reconnects = []media.Instant{4800 * millisecond}
	f.Nodes[0].Faults = []history.Fault{{Start: 1950 * millisecond}}
	f.announceEpochBeforeLastFrame()
	r := f.evaluate()
	assert.Equal(t, report.Reconnect{ResumeMs: newConstant(500), LiveMs: newConstant(250), EpochChanges: 1}, r.Reconnect)
	assert.Equal(t, newConstant(3150), r.Failover.PictureAgeMs)
}

func TestJoinIsLiveOnlyOnceThePictureIsRecent(t *testing.T) {
	f := newFixture()
	f.subscription.Start = 4 * second
	f.subscription.Deliveries = f.subscription.Deliveries[20:]
	for i := range media.Instant(20) {
		f.subscription.Deliveries[i].Time = (4010 + i) * millisecond
	}
	f.device.KeyframeRequests = []media.Instant{0, 4 * second}
	assert.Equal(t, report.Join{FirstFrameMs: newConstant(10), LiveMs: newConstant(16), KeyframeRequests: 1}, f.evaluate().Join)
}

func TestIncompleteOperationsLastUntilEndOfRun(t *testing.T) {
	f := newFixture()
	f.camera.Subscriptions = append(f.camera.Subscriptions, &history.Subscription{Start: second, End: 11 * second})
	f.camera.Replays = []*history.Replay{{Requested: 5 * second, FirstFrame: media.Never, Error: "timeout"}}
	f.device.Series[media.SeriesMain][100].Acknowledged = media.Never
	f.Revocations = []*history.Revocation{{Requested: 8 * second, Succeeded: media.Never}}
	r := f.evaluate()
	assert.Equal(t, new(0.5), r.Live.OnTimeRatio)
	assert.Equal(t, newConstant(19_000), r.Join.FirstFrameMs)
	assert.Equal(t, report.Replay{FirstFrameMs: newConstant(15_000), Failed: 1}, r.Replay)
	assert.Equal(t, newConstant(12_000), r.Revoke.CallMs)
	assert.Equal(t, []float64{10_000, 9}, []float64{r.Recording.AckMs.Max, r.Recording.DrainS})
}

func TestRevokedCameraIsLeftOutFromItsRevocation(t *testing.T) {
	f := newFixture()
	f.revokeBefore(60)
	r := f.evaluate()
	assert.Equal(t, new(1.0), r.Live.OnTimeRatio)
	assert.Equal(t, new(0.0), r.Live.DegradedRatio)
	assert.Equal(t, 50, r.Recording.Captured)
	assert.Equal(t, newConstant(9), r.Revoke.CallMs)
}

func TestLimitedViewerIsLeftOutOfLiveAndJoin(t *testing.T) {
	f := newFixture()
	f.subscription.IsLimited, f.WarmupEnd = true, 0
	r := f.evaluate()
	assert.Zero(t, r.Live)
	assert.Zero(t, r.Join)
	assert.Equal(t, newConstant(80), r.SlowViewers.PictureAgeMs)
}

func TestFailoverCountsSubscriptionsWithAPictureAndTellsOwnersApart(t *testing.T) {
	f := newFixture()
	f.dropDeliveries(72, 80, [2]int{72, 80})
	f.camera.Subscriptions = append(f.camera.Subscriptions, &history.Subscription{Start: 6 * second, End: 11 * second})
	f.addFault("node_pause", 1)
	assert.Equal(t, report.Failover{PictureAgeMs: newConstant(950)}, f.evaluate().Failover)
	f.addFault("node_pause", 0)
	assert.Equal(t, report.Failover{PictureAgeMs: newConstant(950), OwnerPictureAgeMs: newConstant(950)}, f.evaluate().Failover)
	assert.Len(t, f.ListNodeFaults(), 1, "a site's fault counts once")
}

func TestConsoleFiguresAndImbalance(t *testing.T) {
	f := newFixture()
	f.Nodes[0].FinalCPUTime, f.Nodes[1].FinalCPUTime = 15*time.Second, 5*time.Second
	f.Nodes = append(f.Nodes, &history.Node{}) // It is not running.
	f.Alerts = []*history.Alert{{Pressed: 2 * second}}
	f.Consoles = []*history.Console{{
		End: f.End, Alerts: []history.AlertArrival{{Time: 2100 * millisecond, IsShown: true}},
		Positions: []history.PositionSample{{Time: 5 * second, Captured: 3 * second}},
	}}
	r := f.evaluate()
	assert.Equal(t, newConstant(100), r.Alerts.DelayMs)
	assert.Equal(t, newConstant(2000), r.Console.PositionAgeMs)
	assert.Equal(t, new(1.5), r.Cost.Imbalance)
}

func TestAlertIsLostIfAConsoleOfAnotherShareLacksIt(t *testing.T) {
	cameraShare, consoleShare := newFixture(), newFixture()
	cameraShare.Alerts = []*history.Alert{{Camera: 1, Acknowledged: 3 * second}}
	consoleShare.addMissedAlert(media.Never, true)
	totals := NewTotals()
	totals.Merge(cameraShare.computeTotals())
	totals.Merge(consoleShare.computeTotals())
	assert.Equal(t, 1, totals.Summarize().Violations[report.AlertLost])
}

func TestIdleRateLeavesOutWarmupViewersAndAlerts(t *testing.T) {
	f := newFixture()
	f.device.MeteredBytes = []int32{9000, 250, 250, 500, 500, 9000, 9000, 9000, 9000, 9000, 9000}
	assert.Nil(t, f.evaluate().Uplink.IdleKbps)
	f.subscription.Start = 5500 * millisecond
	assert.Equal(t, new(3.0), f.evaluate().Uplink.IdleKbps)
	f.Alerts = []*history.Alert{{Camera: 1, Pressed: 3 * second}}
	assert.Equal(t, new(2.0), f.evaluate().Uplink.IdleKbps)
}

func TestFootageRequestCompletesOnlyWithEveryFrame(t *testing.T) {
	f := newFixture()
	request := &history.FootageRequest{Requested: 8 * second, Completed: 11 * second, Bound: 2 * time.Second, Replay: history.Replay{
		Range: media.TimeRange{Start: f.Origin.Add(time.Second), End: f.Origin.Add(3 * time.Second)}, Frames: f.camera.FinalReplay.Frames[10:30],
	}}
	f.camera.FootageRequests = []*history.FootageRequest{request}
	assert.Equal(t, report.Request{CompleteMs: newConstant(3000), BoundRatio: new(1.5)}, f.evaluate().Request)
	request.Replay.Frames = request.Replay.Frames[:19]
	assert.Equal(t, report.Request{CompleteMs: newConstant(12_000), BoundRatio: new(6.0)}, f.evaluate().Request)
}

func TestTimelineOfAnInstalledClusterIsJudgedBySites(t *testing.T) {
	f := newFixture()
	f.addTimeline(history.StateUnavailable)
	f.LacksHoldings, f.camera.Holdings, f.Nodes = true, nil, append(f.Nodes, &history.Node{Site: 2})
	f.addFault("node_pause", 2, 3)
	assert.Equal(t, 1, f.evaluate().Violations[report.FalseGapState])
	f.addFault("node_pause", 1)
	assert.Zero(t, f.evaluate().Violations[report.FalseGapState])
}
