package report

import (
	"encoding/json"
	"slices"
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

// SelectWorse returns the figure with the higher 99th percentile. Either may be nil.
func SelectWorse(a, b *Percentiles) *Percentiles {
	if a == nil || b != nil && b.P99 > a.P99 {
		return b
	}
	return a
}

// Distribution collects durations in constant memory. The zero value is empty.
type Distribution struct {
	microseconds *hdrhistogram.Histogram
	maximum      int64
}

// Add records one duration.
func (d *Distribution) Add(duration time.Duration) { d.record(duration.Microseconds(), 1) }

func (d *Distribution) record(microseconds, count int64) {
	if d.microseconds == nil {
		d.microseconds = hdrhistogram.New(1, maxDuration.Microseconds(), significantDigits)
	}
	value := min(max(microseconds, 0), maxDuration.Microseconds())
	_ = d.microseconds.RecordValues(value, count) // It fails only for a value out of range.
	d.maximum = max(d.maximum, value)
}

// listCounts returns the number of samples by their value in microseconds.
func (d *Distribution) listCounts() map[int64]int64 {
	counts := map[int64]int64{}
	if d.microseconds != nil {
		for _, bar := range d.microseconds.Distribution() {
			if bar.Count > 0 {
				counts[min(bar.To, d.maximum)] = bar.Count
			}
		}
	}
	return counts
}

func (d *Distribution) addCounts(counts map[int64]int64) {
	for microseconds, count := range counts {
		d.record(microseconds, count)
	}
}

// Merge adds the samples of other.
func (d *Distribution) Merge(other *Distribution) { d.addCounts(other.listCounts()) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (d *Distribution) MarshalBinary() ([]byte, error) { return json.Marshal(d.listCounts()) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *Distribution) UnmarshalBinary(data []byte) error {
	var counts map[int64]int64
	err := json.Unmarshal(data, &counts)
	d.addCounts(counts)
	return err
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

// FindMedian returns the nearest-rank median, or nil for no value. It sorts values.
func FindMedian(values []float64) *float64 {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return new(values[NearestRank(50, len(values))-1])
}
