package scenario

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	timeColumnName = "time_ms"
	rateColumnName = "uplink_kbps"
)

// Trace is an uplink capacity read from a CSV file.
type Trace struct {
	// File is relative to the scenario file.
	File string `json:"file"`
	// MeanKbps is nil for an unscaled trace.
	MeanKbps *float64 `json:"mean_kbps"`
	// Series is set by Load.
	Series *TraceSeries `json:"-"`
}

// TraceSeries is one period of a step function. Kbps[i] holds until Ends[i], counted from the
// start of the period.
type TraceSeries struct {
	Ends     []time.Duration
	Kbps     []float64
	MeanKbps float64
}

// Period returns the time after which the series repeats.
func (t *TraceSeries) Period() time.Duration { return t.Ends[len(t.Ends)-1] }

func (s *Scenario) loadTraces(directory string) (err error) {
	capacities := slices.Collect(maps.Values(s.Cells))
	for _, group := range s.Cameras {
		for _, path := range group.Paths {
			capacities = append(capacities, path.Capacity)
		}
	}
	for _, capacity := range capacities {
		if capacity.Trace == nil {
			continue
		}
		file := capacity.Trace.File
		if !filepath.IsAbs(file) {
			file = filepath.Join(directory, file)
		}
		if capacity.Trace.Series, err = LoadTrace(file); err != nil {
			return err
		}
	}
	return nil
}

// LoadTrace reads the trace file at path.
func LoadTrace(path string) (*TraceSeries, error) {
	text, err := readText(path)
	if err != nil {
		return nil, fmt.Errorf("read trace: %w", err)
	}
	series, err := ParseTrace(text)
	if err != nil {
		return nil, fmt.Errorf("trace %q: %w", path, err)
	}
	return series, nil
}

// ParseTrace decodes CSV text with the columns time_ms and uplink_kbps. Each rate holds until the
// next row, and the last for as long as the one before it.
func ParseTrace(text []byte) (*TraceSeries, error) {
	lines := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))
	for _, separator := range ",;\t" {
		reader := csv.NewReader(strings.NewReader(lines))
		reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = separator, -1, true
		for record, err := reader.Read(); err == nil; record, err = reader.Read() {
			timeColumn, rateColumn := findColumn(record, timeColumnName), findColumn(record, rateColumnName)
			if timeColumn >= 0 && rateColumn >= 0 {
				return parseTraceRows(reader, len(record), timeColumn, rateColumn)
			}
		}
	}
	return nil, fmt.Errorf("no header row has the columns %s and %s", timeColumnName, rateColumnName)
}

func findColumn(header []string, name string) int {
	return slices.IndexFunc(header, func(cell string) bool {
		return strings.EqualFold(strings.Join(strings.Fields(cell), "_"), name)
	})
}

func isBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

func parseTraceRows(reader *csv.Reader, columnCount, timeColumn, rateColumn int) (*TraceSeries, error) {
	var starts []time.Duration
	var rates []float64
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return newTraceSeries(starts, rates)
		}
		if err != nil {
			return nil, err
		}
		if isBlank(record) {
			continue
		}
		line, _ := reader.FieldPos(0)
		if len(record) <= max(timeColumn, rateColumn) || !isBlank(record[min(columnCount, len(record)):]) {
			return nil, fmt.Errorf("line %d has %d columns, expected %d", line, len(record), columnCount)
		}
		timeMs, timeErr := parseCell(timeColumnName, record[timeColumn], maxOffsetMs)
		kbps, rateErr := parseCell(rateColumnName, record[rateColumn], 100*maxKbps)
		if err := errors.Join(timeErr, rateErr); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if len(starts) > 0 && Milliseconds(timeMs) <= starts[len(starts)-1] {
			return nil, fmt.Errorf("line %d: %s %v is not above that of the previous row", line, timeColumnName, timeMs)
		}
		starts, rates = append(starts, Milliseconds(timeMs)), append(rates, kbps)
	}
}

func parseCell(columnName, cell string, limit float64) (float64, error) {
	value, err := strconv.ParseFloat(strings.TrimSpace(cell), 64)
	if isValid := err == nil && value >= 0 && value <= limit; !isValid {
		return 0, fmt.Errorf("%s is %.60q, expected a number from 0 to %g", columnName, cell, limit)
	}
	return value, nil
}

func newTraceSeries(starts []time.Duration, rates []float64) (*TraceSeries, error) {
	series := &TraceSeries{Kbps: rates}
	step := time.Second
	var kilobits float64
	for i, start := range starts {
		if i+1 < len(starts) {
			step = starts[i+1] - start
		}
		series.Ends = append(series.Ends, start-starts[0]+step)
		kilobits += rates[i] * step.Seconds()
	}
	if kilobits == 0 {
		return nil, fmt.Errorf("no row has an %s above 0", rateColumnName)
	}
	series.MeanKbps = kilobits / series.Period().Seconds()
	return series, nil
}
