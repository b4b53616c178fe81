package plan

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

const second = media.Instant(time.Second)

// buildPlan plans 4 s of warm-up and 100 s of 30 patrol cameras and 10 drones, with more top-level fields.
func buildPlan(t *testing.T, fields string) *Plan {
	spec, err := scenario.Parse([]byte(`{"warmup_s": 4, "duration_s": 100, "cameras": [
		{"group": "patrol", "count": 30, "bitrate_kbps": [500, 900], "paths": [{"walk": {}}, {"kbps": 900}]},
		{"group": "drone", "count": 10, "paths": [{"walk": {}}]}], ` + fields + `}`))
	require.NoError(t, err)
	return Build(spec)
}

func TestSeedDeterminesPlan(t *testing.T) {
	const fields = `"viewers": [{"count": 5, "switch_interval_s": 9}], "events": [{"at_s": 1, "type": "key_revoke", "count": 9}], "seed": `
	first, repeated, other := buildPlan(t, fields+"1"), buildPlan(t, fields+"1"), buildPlan(t, fields+"2")
	assert.Equal(t, first, repeated)
	assert.NotEqual(t, first.Actions, other.Actions)
	assert.NotEqual(t, first.Viewers, other.Viewers)
	assert.NotEqual(t, first.Cameras[0].ListNominalFrames(5*second), other.Cameras[0].ListNominalFrames(5*second))
	for _, camera := range first.Cameras {
		assert.Less(t, camera.Runs[0].Start, 2*second)
	}
}

func TestOutageOfAllPathsIsAReconnect(t *testing.T) {
	p := buildPlan(t, `"events": [
		{"at_s": 1, "type": "link_outage", "group": "patrol", "count": 20, "duration_s": 3, "recover_within_s": 2},
		{"at_s": 50, "type": "link_outage", "paths": [1], "duration_s": 3}]`)
	instants := map[media.Instant]bool{}
	for _, camera := range p.Cameras {
		for _, reconnect := range camera.ListReconnects() {
			instants[reconnect] = true
			assert.True(t, Interval{8 * second, 10 * second}.Contains(reconnect))
			assert.Equal(t, camera.Paths[0].Outages()[0], camera.Paths[1].Outages()[0])
		}
	}
	assert.Len(t, instants, 20)
}

func TestOverlappingRestartsMergeAndStopCapture(t *testing.T) {
	camera := buildPlan(t, `"events": [{"at_s": 2, "type": "camera_restart", "duration_s": 4},
		{"at_s": 1, "type": "camera_restart", "duration_s": 2}, {"at_s": 9, "type": "camera_clone", "duration_s": 2}]`).Cameras[0]
	assert.Equal(t, []Interval{{camera.Runs[0].Start, 5 * second}, {10 * second, media.Never}}, camera.Runs)
	assert.Equal(t, []media.Instant{10 * second}, camera.ListReconnects())
	assert.Equal(t, []Interval{{13 * second, 15 * second}}, camera.Clones[0].Runs)
	for _, frame := range camera.ListNominalFrames(20 * second) {
		require.False(t, Interval{5 * second, 10 * second}.Contains(frame.CaptureTime))
	}
}

func countFeedsByCamera(p *Plan) []int {
	counts := map[int]int{}
	for _, viewer := range p.Viewers {
		for _, feed := range viewer.Feeds {
			counts[feed.Camera]++
		}
	}
	return slices.Sorted(maps.Values(counts))
}

func TestFeedsFollowPopularitySkew(t *testing.T) {
	assert.Equal(t, slices.Repeat([]int{2}, 40), countFeedsByCamera(buildPlan(t, `"viewers": [{"count": 20, "feeds": 4, "zipf_s": 0}]`)))
	counts := countFeedsByCamera(buildPlan(t, `"viewers": [{"count": 20000, "zipf_s": 1}]`))
	assert.InEpsilon(t, 2*counts[38], counts[39], 0.1)
	assert.InEpsilon(t, 4*counts[36], counts[39], 0.1)
}

func TestSwitchingKeepsFeedCountAndDistinctCameras(t *testing.T) {
	feeds := buildPlan(t, `"viewers": [{"count": 1, "feeds": 4, "switch_interval_s": 0.1}]`).Viewers[0].Feeds
	assert.InEpsilon(t, 1015, len(feeds), 0.1)
	for now := 4 * second; now < 104*second; now += second {
		cameras := map[int]int{}
		for _, feed := range feeds {
			if feed.Contains(now) {
				cameras[feed.Camera]++
			}
		}
		require.Equal(t, []int{1, 1, 1, 1}, slices.Collect(maps.Values(cameras)))
	}
}

func TestJoiningViewersShareOneFeedOfTheGroup(t *testing.T) {
	p := buildPlan(t, `"events": [{"at_s": 1, "type": "viewer_join", "group": "drone", "count": 50, "within_s": 2, "duration_s": 3}]`)
	assert.Equal(t, []int{50}, countFeedsByCamera(p))
	for _, viewer := range p.Viewers {
		feed := viewer.Feeds[0]
		assert.Equal(t, "drone", p.Cameras[feed.Camera].Group)
		assert.True(t, Interval{5 * second, 7 * second}.Contains(feed.Start))
		assert.Equal(t, feed.Start+3*second, feed.End)
	}
}

func TestCamerasOfAVehicleShareItsPathsPositionAndEvents(t *testing.T) {
	spec, err := scenario.Parse([]byte(`{"duration_s": 100, "cameras": [{"group": "patrol", "count": 7, "cameras_per_vehicle": 3,
		"location": {"latitude": 40, "longitude": -98, "radius_m": 300}, "paths": [{"kbps": 900}]}],
		"events": [{"at_s": 1, "type": "link_change", "duration_s": 3, "capacity_factor": 0.5}]}`))
	require.NoError(t, err)
	p := Build(spec)
	require.Len(t, p.Vehicles, 3)
	for i, camera := range p.Cameras {
		assert.Same(t, p.Vehicles[i/3], camera.Vehicle)
		assert.Equal(t, 0.5, camera.Paths[0].ConditionsAt(7*second).CapacityFactor)
		assert.InDelta(t, 40, camera.Tracks.Position.Latitude, 300.0/metersPerDegree)
	}
	assert.NotEqual(t, p.Vehicles[0].Position, p.Vehicles[1].Position)
}

func TestCameraGroupLimitsFeeds(t *testing.T) {
	p := buildPlan(t, `"viewers": [{"count": 5, "feeds": 4, "switch_interval_s": 9, "camera_group": "drone"}]`)
	for _, viewer := range p.Viewers {
		require.Greater(t, len(viewer.Feeds), 4)
		for _, feed := range viewer.Feeds {
			assert.Equal(t, "drone", p.Cameras[feed.Camera].Group)
		}
	}
}
