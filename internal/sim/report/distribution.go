package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxDuration       = 30 * 24 * time.Hour
	significantDigits = 3
)

// Percentiles summarizes durations in milliseconds.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Distribution collects durations in constant memory. The zero value is empty.
type Distribution struct {
	microseconds *hdrhistogram.Histogram
	maximum      int64
}

// Add records one duration.
func (d *Distribution) Add(duration time.Duration) {
	if d.microseconds == nil {
		d.microseconds = hdrhistogram.New(1, maxDuration.Microseconds(), significantDigits)
	}
	value := min(max(duration, 0), maxDuration).Microseconds()
	_ = d.microseconds.RecordValue(value) // It fails only for a value out of range.
	d.maximum = max(d.maximum, value)
}

// Summarize returns nearest-rank percentiles, rounded up by at most 0.1%, or nil with no sample.
func (d *Distribution) Summarize() *Percentiles {
	if d.microseconds == nil {
		return nil
	}
	count := int(d.microseconds.TotalCount())
	getPercentile := func(percent int) float64 {
		// The histogram rounds a rank to the nearest integer, so pass it the exact rank.
		value := d.microseconds.ValueAtPercentile(100 * float64(NearestRank(percent, count)) / float64(count))
		return float64(min(value, d.maximum)) / 1000
	}
	return &Percentiles{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

// NearestRank returns the position, from 1, of a percentile among count sorted values.
func NearestRank(percent, count int) int { return (percent*count + 99) / 100 }
