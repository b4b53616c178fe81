package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

const outageTestTime = media.Timestamp(1_800_000_000_000_000)

// cohort is some cameras of one group. Unless they are live, their last contacts are interval apart, and the latest is age old.
type cohort struct {
	group         string
	count         int
	state         client.CameraState
	age, interval time.Duration
}

func buildRows(cohorts ...cohort) *rowSet {
	rows := newRowSet()
	for _, c := range cohorts {
		for position := range c.count {
			rows.putRow(&fleet.Camera{ID: media.CameraID(len(rows.rows) + 1), Group: c.group},
				Summary{state: uint8(findStateIndex(c.state)), LastContact: outageTestTime.Add(-c.age - time.Duration(position)*c.interval)})
		}
	}
	return rows
}

func TestOutageIsManyCamerasThatWentOfflineWithinAMinute(t *testing.T) {
	const live, offline = client.CameraLive, client.CameraOffline
	for name, test := range map[string]struct {
		cohorts  []cohort
		expected map[string]int
	}{
		"a tenth":              {[]cohort{{"a", 90, live, 0, 0}, {"a", 10, offline, time.Minute, time.Second}}, map[string]int{"a": 10}},
		"under a tenth":        {[]cohort{{"a", 91, live, 0, 0}, {"a", 10, offline, time.Minute, time.Second}}, nil},
		"all of a small fleet": {[]cohort{{"a", 9, offline, time.Minute, 0}}, nil},
		"one by one":           {[]cohort{{"a", 60, offline, time.Minute, 10 * time.Second}}, nil},
		"long ago":             {[]cohort{{"a", 60, offline, outageLifetime + time.Second, 0}}, nil},
		"revoked":              {[]cohort{{"a", 60, client.CameraRevoked, time.Minute, 0}}, nil},
		"parked cameras do not dilute it": {
			[]cohort{{"a", 1000, offline, time.Hour, 0}, {"a", 20, offline, time.Minute, 0}}, map[string]int{"a": 20},
		},
		"one group of a large fleet": {
			[]cohort{{"a", 5000, live, 0, 0}, {"a", 30, offline, time.Minute, 0}, {"b", 50, live, 0, 0}, {"b", 20, offline, time.Minute, 0}}, map[string]int{"b": 20},
		},
		"a few of each group": {
			[]cohort{{"a", 50, live, 0, 0}, {"a", 6, offline, time.Minute, 0}, {"b", 6, offline, time.Minute, 0}}, map[string]int{"a": 6, "b": 6},
		},
	} {
		outages := buildRows(test.cohorts...).findOutages(time.Now().Add(outageDelay), outageTestTime)
		assert.Equal(t, fmt.Sprint(test.expected), fmt.Sprint(outages), name)
	}
}

func TestOutageNeedsItsDelayWithAQuorumAndEndsWhenCamerasReturn(t *testing.T) {
	rows, start := buildRows(cohort{"a", minOutageCount, client.CameraOffline, time.Minute, 0}), time.Now()
	countOffline := func(elapsed time.Duration, hasQuorum bool) int {
		rows.updateOutages(hasQuorum, start.Add(elapsed), outageTestTime)
		return rows.connections.outages["a"]
	}
	assert.Zero(t, countOffline(0, true))
	assert.Zero(t, countOffline(outageDelay, false))
	assert.Zero(t, countOffline(2*outageDelay-2*time.Second, true))
	assert.Equal(t, minOutageCount, countOffline(2*outageDelay, true))
	clear(rows.connections.changed)
	rows.setSummary(rows.rows[1], Summary{state: uint8(findStateIndex(client.CameraLive))})
	assert.Zero(t, countOffline(3*outageDelay, true))
	assert.Equal(t, map[media.CameraID]struct{}{1: {}}, rows.connections.changed)
}

// BenchmarkFindOutages is an index node's work each second while cameras have recently gone offline.
func BenchmarkFindOutages(b *testing.B) {
	for _, count := range []int{500, 50_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			rows := buildRows(cohort{"a", count, client.CameraOffline, time.Minute, time.Millisecond})
			for b.Loop() {
				assert.Equal(b, count, rows.findOutages(time.Now().Add(outageDelay), outageTestTime)["a"])
			}
		})
	}
}
