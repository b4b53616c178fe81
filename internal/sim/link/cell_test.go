package link

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

func newCells(kbps float64) Cells {
	return NewCells(&scenario.Scenario{Duration: 10, Cells: map[string]scenario.Capacity{"a": {Kbps: new(scenario.Fixed(kbps))}}})
}

func TestCellDividesCapacityMaxMinFairly(t *testing.T) {
	type modem struct{ capacityKbps, offeredKbps, expectedKbps float64 }
	for name, test := range map[string]struct {
		modems      []modem
		policerKB   *float64
		utilization float64
	}{
		"equal shares":     {[]modem{{8000, 8000, 3000}, {4000, 4000, 3000}}, nil, 1},
		"one narrow modem": {[]modem{{500, 8000, 500}, {8000, 8000, 2750}, {8000, 4000, 2750}}, nil, 1},
		"one light sender": {[]modem{{8000, 1000, 1000}, {8000, 8000, 5000}}, nil, 1},
		"spare capacity":   {[]modem{{1000, 8000, 1000}, {2000, 8000, 2000}}, nil, 0.5},
		"policed modems":   {[]modem{{1000, 8000, 1000}, {8000, 8000, 5000}}, new(5.0), 1},
	} {
		t.Run(name, func(t *testing.T) {
			cells := newCells(6000)
			var paths []*Path
			for _, m := range test.modems {
				paths = append(paths, cells.NewPath(newProfile(func(spec *scenario.Path) {
					spec.Kbps, spec.Cell, spec.PolicerKB = new(scenario.Fixed(m.capacityKbps)), "a", test.policerKB
				})))
			}
			deliveredCounts := make([]int, len(paths))
			for now := media.Instant(0); now < 10*second; now += millisecond {
				for i, path := range paths {
					if now%(media.Instant(8000/test.modems[i].offeredKbps)*millisecond) == 0 {
						path.EnqueueUplink(now, payloadSize, func(transit Transit) { deliveredCounts[i] += transit.Copies })
					}
				}
			}
			cells["a"].Advance(10 * second)
			for i, m := range test.modems {
				assert.InEpsilon(t, m.expectedKbps, float64(deliveredCounts[i])*8/10, 0.01)
			}
			assert.InDelta(t, test.utilization, cells["a"].Utilization(), 0.001)
		})
	}
}

func TestPathInAnIdleCellEqualsAPrivatePath(t *testing.T) {
	profile := newProfile(func(spec *scenario.Path) {
		spec.Cell, spec.Loss = "a", scenario.Fixed(0.05)
		spec.Walk = &scenario.Walk{MinKbps: 200, MaxKbps: 3000, StepMs: 100, StepKbps: 150}
	})
	profile.AddOutage(Outage{Start: 2 * second, End: 3 * second})
	cells := newCells(100_000)
	shared, private := cells.NewPath(profile), NewPath(profile)
	pendingCount := 0
	for now := media.Instant(0); now < 10*second; now += 3 * millisecond {
		expected := private.SendUplink(now, payloadSize)
		pendingCount++
		shared.EnqueueUplink(now, payloadSize, func(transit Transit) {
			pendingCount--
			assert.Equal(t, expected.Copies, transit.Copies)
			assert.InDelta(t, int64(expected.Arrival), int64(transit.Arrival), 20_000)
		})
	}
	cells["a"].Advance(100 * second)
	assert.Zero(t, pendingCount)
	assert.Equal(t, media.Never, cells["a"].Deadline())
}
