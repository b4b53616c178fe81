package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPercentilesUseNearestRank(t *testing.T) {
	var durations Distribution
	assert.Nil(t, durations.Summarize())
	for i := range time.Duration(75) {
		durations.Add((i + 1) * time.Second)
	}
	summary := durations.Summarize()
	assert.InEpsilon(t, 38_000, summary.P50, 0.001)
	assert.Equal(t, []float64{75_000, 75_000}, []float64{summary.P99, summary.Max})
}

func TestSummaryShowsCountAndFirstExample(t *testing.T) {
	r := New()
	for i := range 100 {
		r.AddViolation(Order, "occurrence %d", i)
	}
	var summary strings.Builder
	require.NoError(t, r.WriteSummary(&summary))
	assert.Regexp(t, `order +100, such as occurrence 0\n`, summary.String())
	assert.Len(t, r.ViolationExamples[Order], maxExamples)
}
