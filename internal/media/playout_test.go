package media

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newArrival(track Track, captureMs, arrivalMs, sourceDelayMs int) Picture {
	const millisecond = Instant(time.Millisecond)
	return Picture{
		Track: track, CaptureTime: Timestamp(captureMs * 1000), IsTimeSettled: true,
		EarliestCapture: Instant(captureMs-sourceDelayMs) * millisecond, ReceivedAt: Instant(arrivalMs) * millisecond,
		SourceDelay: time.Duration(sourceDelayMs) * time.Millisecond,
	}
}

func TestPlayoutMatchesTheVectorsThatTheConsoleShares(t *testing.T) {
	content, err := os.ReadFile("testdata/playout.json")
	require.NoError(t, err)
	var vectors struct {
		Cases []struct {
			Name          string
			SourceDelayMs int `json:"source_delay_ms"`
			Pictures      [][4]int
		}
	}
	require.NoError(t, json.Unmarshal(content, &vectors))
	require.NotEmpty(t, vectors.Cases)
	for _, test := range vectors.Cases {
		var playout Playout
		for index, row := range test.Pictures {
			delay, isDisplayed := playout.SchedulePicture(newArrival(Track(row[0]), row[1], row[2], test.SourceDelayMs))
			assert.Equal(t, row[3] >= 0, isDisplayed, "%s, picture %d", test.Name, index)
			assert.InDelta(t, max(row[3], 0), delay.Seconds()*1000, 0.501, "%s, picture %d", test.Name, index)
		}
	}
}

func TestPlayoutAddsNothingAfterAJoinOrALongOutageOnASteadyLink(t *testing.T) {
	for _, track := range []Track{TrackVideo, TrackLowVideo} {
		for _, transferMs := range []int{0, 5, 30} {
			var playout Playout
			for _, startMs := range []int{0, 60_000} {
				var maxDelay time.Duration
				for index := range 500 {
					captureMs := startMs + 40*index
					delay, _ := playout.SchedulePicture(newArrival(track, captureMs, max(captureMs+80, startMs+1900+transferMs*index), 300))
					maxDelay = max(maxDelay, delay)
				}
				assert.Zero(t, maxDelay, "track %v from %d ms, at %d ms per cached frame", track, startMs, transferMs)
			}
		}
	}
}

func TestPlayoutHidesSlowKeyframesAndDrainsWhenTheyEnd(t *testing.T) {
	const maxInterval = 120 * time.Millisecond // One frame, and the 4% of a GOP by which the delay may have fallen.
	var playout Playout
	var arrivalMs int
	var delay, previous time.Duration
	for captureMs := 0; captureMs < 90_000; captureMs += 40 {
		arrivalMs = max(arrivalMs, captureMs+80)
		if captureMs%2000 == 0 && captureMs < 30_000 {
			arrivalMs += 300
		}
		delay, _ = playout.SchedulePicture(newArrival(TrackVideo, captureMs, arrivalMs, 300))
		displayTime := time.Duration(arrivalMs)*time.Millisecond + delay
		if interval := displayTime - previous; captureMs > 2000 {
			require.True(t, interval > 38*time.Millisecond && interval < maxInterval, "interval %v at %d ms", interval, captureMs)
		}
		previous = displayTime
	}
	assert.Less(t, delay, time.Millisecond)
}

func TestPlayoutKeepsOrderAndHoldsNoPictureBehindAnOldOne(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sourceDelayMs, intervalMs := random.IntN(1500), []int{33, 67, 200, 1000}[seed%4]
		var playout Playout
		var arrivalMs int
		var displayTime Instant
		for index := range 500 {
			arrivalMs = max(arrivalMs, index*intervalMs+int(random.ExpFloat64()*200))
			previous, picture := playout.Newest(), newArrival([]Track{TrackVideo, TrackLowVideo}[index/50%2], index*intervalMs, arrivalMs, sourceDelayMs)
			if delay, isDisplayed := playout.SchedulePicture(picture); isDisplayed {
				require.GreaterOrEqual(t, picture.ReceivedAt.Add(delay), displayTime, "seed %d", seed)
				displayTime = picture.ReceivedAt.Add(delay)
				require.True(t, delay == 0 || displayTime.Sub(previous.EarliestCapture) <= 1300*time.Millisecond, "seed %d", seed)
			}
		}
	}
}
