package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/sim/check"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
)

func TestMergeReportsInvalidSharesWithoutDroppingThem(t *testing.T) {
	var results []*Result
	for index, share := range []struct {
		lagMs        float64
		refusedPorts int
		onTimeCount  int
	}{{100, 0, 100}, {101, 0, 20}, {1, 1, 30}} {
		totals := check.NewTotals()
		totals.Counts.Simulator = report.Simulator{LagMs: &report.Percentiles{P99: share.lagMs}, RefusedPorts: share.refusedPorts}
		totals.Live.FrameCount, totals.Live.OnTimeCount = 100, share.onTimeCount
		totals.FailoverPictureAge.Add(time.Duration(index+1) * time.Second)
		results = append(results, &Result{Share: plan.Share{Index: index, Count: 3}, Totals: totals})
	}
	merged := mergeShares(results)
	assert.Equal(t, []int{2, 3}, merged.Simulator.InvalidShares)
	assert.Equal(t, []float64{0.5, 1}, []float64{*merged.Live.OnTimeRatio, *merged.ValidShares.Live.OnTimeRatio})
	assert.Equal(t, []float64{3000, 1000}, []float64{merged.Failover.PictureAgeMs.Max, merged.ValidShares.Failover.PictureAgeMs.Max})
	assert.False(t, merged.IsValid())
}
