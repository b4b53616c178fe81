package controller

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

func TestLimitsOutlastALowThroughputUntilTheBudgetCoversTheCapture(t *testing.T) {
	// Another scope holds the throughput at a quarter of the capture.
	l := load{TotalKbps: 150_000, LimitedKbps: 50_000, LimitedCount: 300, CameraCount: 400, CaptureKbps: 600_000}
	b := budget{capacityKbps: 150_000}
	for now := media.Instant(0); b.raiseBudget(now, returnTime, &l); {
		now = now.Add(Interval)
	}
	assert.Greater(t, b.limitKbps, float64(l.CaptureKbps/l.CameraCount))
}
