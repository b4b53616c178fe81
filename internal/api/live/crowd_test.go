package live_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/egress"
)

// The bytes per second of a trackCamera's feed, with its audio.
const fullByteRate, lowByteRate = 200e3, 38e3

// limitBandwidth applies budget, in bytes per second, to the viewers of node 1 for duration, and returns the last division.
func (f *fixture) limitBandwidth(budget float64, duration time.Duration) (division egress.Division) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(egress.Interval) {
		division = f.Hubs[1].DivideBandwidth(media.Now(), egress.Limit{Pace: 1.25 * budget, FullRateBudget: budget, LowRateBudget: budget})
	}
	return division
}

func (v *testViewer) openScreens(camera media.CameraID, count int) (screens []*screen) {
	for range count {
		screens = append(screens, v.openScreen(camera))
	}
	return screens
}

// countFullRateScreens checks that the screens with the main video are the first ones, and that all have stayed live.
func countFullRateScreens(t *testing.T, screens []*screen) (count int) {
	t.Helper()
	for index, s := range screens {
		statistics := s.takeStatistics()
		assert.Less(t, statistics.peakPictureAge, time.Second)
		assert.LessOrEqual(t, statistics.switchCount, 1)
		if statistics.track == client.TrackVideo {
			assert.Equal(t, count, index, "a later viewer has the main video")
			count++
		}
	}
	return count
}

func resetScreens(screens ...*screen) {
	for _, s := range screens {
		s.takeStatistics()
	}
}

func TestLargestCrowdStepsDownFirstAndReturns(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startTrackCamera(1)
		f.startTrackCamera(2)
		crowd := f.newViewer(lanKbps, furtherTracks...).openScreens(1, 20)
		time.Sleep(time.Second)
		pair := f.newViewer(lanKbps, furtherTracks...).openScreens(2, 2)
		time.Sleep(3 * time.Second)
		f.limitBandwidth(8*fullByteRate+14*lowByteRate, 5*time.Second)
		resetScreens(slices.Concat(crowd, pair)...)
		f.limitBandwidth(8*fullByteRate+14*lowByteRate, 10*time.Second)
		assert.InDelta(t, 6, countFullRateScreens(t, crowd), 1)
		for _, s := range pair {
			s.assertSwitches(t, 0, client.TrackVideo)
		}
		division := f.limitBandwidth(0, 3*time.Second)
		assert.False(t, division.ReducesFeeds())
		assert.Equal(t, len(crowd), countFullRateScreens(t, crowd))
	})
}

func TestAlertKeepsTheFullRateLongestButTakesNoLowRate(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startTrackCamera(1)
		f.startTrackCamera(2)
		viewer := f.newViewer(lanKbps, furtherTracks...)
		single, alerted := viewer.openScreens(2, 1), viewer.openScreens(1, 10)
		f.Hubs[1].SetAlerted([]media.CameraID{1})
		time.Sleep(3 * time.Second)
		f.limitBandwidth(5*fullByteRate+6*lowByteRate, 5*time.Second)
		resetScreens(alerted...)
		f.limitBandwidth(5*fullByteRate+6*lowByteRate, 5*time.Second)
		assert.InDelta(t, 5, countFullRateScreens(t, alerted), 1)
		single[0].assertSwitches(t, 1, client.TrackLowVideo)
	})
}

func TestNewViewerIsRefusedWhileTheLowRatesDoNotFit(t *testing.T) {
	for name, hasLowRate := range map[string]bool{"with a low rate": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				budget := 7.5 * lowByteRate
				if f.startTrackCamera(1).isLowFailed.Store(!hasLowRate); !hasLowRate {
					budget = 7.5 * fullByteRate
				}
				f.HasViewerQueue[2].Store(true)
				f.HasViewerQueue[3].Store(true)
				crowd := f.newViewer(lanKbps, furtherTracks...).openScreens(1, 10)
				time.Sleep(3 * time.Second)
				f.limitBandwidth(budget, 8*time.Second)
				resetScreens(crowd...)
				lateViewer := f.newViewer(lanKbps, furtherTracks...)
				late := lateViewer.openScreen(1)
				assert.Equal(t, 1, f.limitBandwidth(budget, 6*time.Second).FeedCounts[egress.LevelRefused])
				for _, s := range crowd[:4] {
					assert.Less(t, s.takeStatistics().peakPictureAge, time.Second)
					assert.Empty(t, s.GetBandwidthLimit())
				}
				assert.Equal(t, client.BandwidthKeyframes, crowd[9].GetBandwidthLimit())
				assert.Less(t, crowd[9].takeStatistics().peakPictureAge, 3*time.Second)
				require.Equal(t, client.BandwidthRefused, late.GetBandwidthLimit())
				assert.Equal(t, client.MarkDegraded, late.Mark())
				assert.EqualValues(t, 1, lateViewer.connectCount.Load(), "no other node has room")

				for _, s := range crowd[:6] {
					s.Close()
				}
				f.limitBandwidth(budget, 3*time.Second)
				for _, s := range []*screen{crowd[9], late} {
					assert.Empty(t, s.GetBandwidthLimit())
					assert.Equal(t, client.MarkLive, s.Mark())
				}
			})
		})
	}
}

func TestRefusedViewerMovesToANodeWithRoom(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startTrackCamera(1)
		f.HasViewerQueue[3].Store(true)
		crowdViewer := f.newViewer(lanKbps, furtherTracks...)
		crowdViewer.openScreens(1, 10)
		time.Sleep(3 * time.Second)
		f.limitBandwidth(7*lowByteRate, 5*time.Second)
		late := f.newViewer(lanKbps, furtherTracks...).openScreen(1)
		f.limitBandwidth(7*lowByteRate, time.Second)
		assert.Equal(t, client.MarkLive, late.Mark())
		assert.Equal(t, 1, f.handlers[2].CountFeeds())
		assert.EqualValues(t, 1, crowdViewer.connectCount.Load())
	})
}

func TestPaceSpreadsTheCopiesOfAKeyframe(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const feedCount, budget, interval = 40, 50 * fullByteRate, 48 * time.Millisecond
		f.startTrackCamera(1)
		f.newViewer(lanKbps, furtherTracks...).openScreens(1, feedCount)
		time.Sleep(3 * time.Second)
		measurePeakRate := func() (peak float64) {
			for range 2 * time.Second / interval {
				previous := f.Hubs[1].GetTakenBytes()
				time.Sleep(interval)
				peak = max(peak, float64(f.Hubs[1].GetTakenBytes()-previous)/interval.Seconds())
			}
			return peak
		}
		assert.Greater(t, measurePeakRate(), 3*budget)
		division := f.limitBandwidth(budget, time.Second)
		assert.False(t, division.ReducesFeeds())
		assert.Less(t, measurePeakRate(), 1.7*budget)
	})
}

func TestDeliveryShowsOnlyAQueueThatNearlyAllViewersShare(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startCamera(1)
		viewers := []*testViewer{f.newViewer(lanKbps), f.newViewer(lanKbps), f.newViewer(lanKbps)}
		for _, viewer := range viewers {
			viewer.openFeed(1)
		}
		for index, viewer := range viewers {
			time.Sleep(5 * time.Second)
			assert.Less(t, f.handlers[1].MeasureDelivery(media.Now()).Delay, 20*time.Millisecond, "with %d slow viewers", index)
			viewer.link.kbps.Store(800)
		}
		time.Sleep(5 * time.Second)
		delivery := f.handlers[1].MeasureDelivery(media.Now())
		assert.Greater(t, delivery.Delay, 100*time.Millisecond)
		assert.InEpsilon(t, 3*800e3/8, delivery.BytesPerSecond, 0.15)
		assert.Equal(t, 3, delivery.ConnectionCount)
	})
}

func TestViewersThatJoinBehindAQueueDoNotHideIt(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const queueDelay = 150 * time.Millisecond
		f.startCamera(1)
		earlier := f.newViewer(lanKbps)
		earlier.openFeed(1)
		time.Sleep(5 * time.Second)
		earlier.link.delay.Store(int64(queueDelay))
		later := f.newViewer(lanKbps)
		later.link.delay.Store(int64(queueDelay))
		later.openFeed(1)
		time.Sleep(time.Second)
		require.Equal(t, 2, f.handlers[1].CountFeeds())
		assert.Greater(t, f.handlers[1].MeasureDelivery(media.Now()).Delay, queueDelay/2)
	})
}

func TestOnlyFirstViewersUseTheReserve(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startTrackCamera(1)
		f.startTrackCamera(2)
		viewer := f.newViewer(lanKbps, furtherTracks...)
		crowd, single := viewer.openScreens(1, 10), viewer.openScreen(2)
		time.Sleep(3 * time.Second)
		resetScreens(crowd...)
		resetScreens(single)
		for range 100 {
			f.Hubs[1].DivideBandwidth(media.Now(), egress.Limit{Pace: 1e7, FullRateBudget: 12 * lowByteRate, FirstViewerReserve: 1e6, LowRateBudget: 1e7})
			time.Sleep(egress.Interval)
		}
		assert.Equal(t, 1, countFullRateScreens(t, crowd))
		single.assertSwitches(t, 0, client.TrackVideo)
	})
}
