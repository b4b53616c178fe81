package modemhistory

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

const (
	// maxModemCount bounds the names in one row, since a camera may rename its modems at every start.
	maxModemCount = 32
	// otherModems is the name under which the modems beyond maxModemCount are added up.
	otherModems = "(others)"
	// lossScale stores a share of packets as an integer.
	lossScale = 10_000
)

// Minute describes one modem during one minute. Its figures are means over the reports in which the
// modem was up, and zero if there was none.
type Minute struct {
	Start media.Timestamp
	// UpShare is the share of the minute in which the modem was reported up, and Loss that of packets lost.
	UpShare, Loss                           float32
	RateKbps, CapacityKbps, MinCapacityKbps uint32
	RTTMs, MaxRTTMs                         uint32
	// IsClusterFault marks a minute without contact in which the cluster could not receive or keep a report.
	IsClusterFault bool
}

// modemTotals adds up the reports of one modem, one for each second of contact.
type modemTotals struct {
	_                                     struct{} `cbor:",toarray"`
	Name                                  string
	ReportCount, UpCount                  uint64
	RateSum, CapacitySum, RTTSum, LossSum uint64
	MinCapacity, MaxRTT                   uint32
}

type minuteTotals []modemTotals

func (m *minuteTotals) addReport(report Report) {
	for _, modem := range report.Modems {
		totals := modemTotals{Name: modem.Name, ReportCount: 1}
		if modem.IsUp {
			totals.UpCount = 1
			totals.RateSum = uint64(modem.RateKbps)
			totals.CapacitySum, totals.MinCapacity = uint64(modem.CapacityKbps), modem.CapacityKbps
			totals.RTTSum, totals.MaxRTT = uint64(modem.RTTMs), modem.RTTMs
			totals.LossSum = uint64(math.Round(float64(modem.Loss) * lossScale))
		}
		m.addTotals(totals)
	}
}

func (m *minuteTotals) addTotals(other modemTotals) {
	index := slices.IndexFunc(*m, func(totals modemTotals) bool { return totals.Name == other.Name })
	if index < 0 {
		if len(*m) < maxModemCount {
			*m = append(*m, other)
		}
		return
	}
	totals := &(*m)[index]
	if totals.UpCount == 0 || other.UpCount > 0 && other.MinCapacity < totals.MinCapacity {
		totals.MinCapacity = other.MinCapacity
	}
	totals.MaxRTT = max(totals.MaxRTT, other.MaxRTT)
	totals.ReportCount += other.ReportCount
	totals.UpCount += other.UpCount
	totals.RateSum += other.RateSum
	totals.CapacitySum += other.CapacitySum
	totals.RTTSum += other.RTTSum
	totals.LossSum += other.LossSum
}

// computeMinutes merges the rows of one camera's owners, and returns each modem's minutes in the Window before now.
func computeMinutes(rows []row, unknown secondSet, now media.Timestamp) (map[string][]Minute, error) {
	totalsByStart := map[media.Timestamp]minuteTotals{}
	// Nothing is known of the time before the first report, or of the last contactTimeout.
	known := media.TimeRange{Start: math.MaxInt64, End: now.Add(-contactTimeout)}
	for _, r := range rows {
		var stored minuteTotals
		if err := cbor.Unmarshal(r.Body, &stored); err != nil {
			return nil, err
		}
		start := media.Timestamp(0).Add(time.Duration(r.getMinute()) * time.Minute)
		firstReportAt := start
		if len(r.Key) > firstSecondKeyOffset {
			firstReportAt = start.Add(time.Duration(r.Key[firstSecondKeyOffset]) * time.Second)
		}
		known.Start = min(known.Start, firstReportAt)
		if merged := totalsByStart[start]; start >= now.Add(-Window) {
			for _, totals := range stored {
				merged.addTotals(totals)
			}
			totalsByStart[start] = merged
		}
	}
	minutes := map[string][]Minute{}
	for _, start := range slices.Sorted(maps.Keys(totalsByStart)) {
		knownSecondCount := unknown.countOthers(media.TimeRange{Start: max(start, known.Start), End: min(start.Add(time.Minute), known.End)})
		for _, totals := range totalsByStart[start] {
			minutes[totals.Name] = append(minutes[totals.Name], totals.computeMeans(start, knownSecondCount))
		}
	}
	return minutes, nil
}

// insertOutages adds a minute with no uptime for each one after the first of reported that has no report.
func insertOutages(reported []Minute, unknown secondSet, now media.Timestamp) (minutes []Minute) {
	end := now.Add(-contactTimeout)
	for start := reported[0].Start; start < end; start = start.Add(time.Minute) {
		if len(reported) > 0 && reported[0].Start == start {
			minutes, reported = append(minutes, reported[0]), reported[1:]
		} else {
			knownSecondCount := unknown.countOthers(media.TimeRange{Start: start, End: min(start.Add(time.Minute), end)})
			minutes = append(minutes, Minute{Start: start, IsClusterFault: knownSecondCount == 0 && unknown.contains(countPeriods(start, time.Second))})
		}
	}
	return append(minutes, reported...)
}

func (t modemTotals) computeMeans(start media.Timestamp, knownSecondCount uint64) Minute {
	count := max(t.UpCount, 1)
	return Minute{
		Start:           start,
		UpShare:         float32(t.UpCount) / float32(max(t.ReportCount, knownSecondCount)),
		Loss:            float32(t.LossSum/count) / lossScale,
		RateKbps:        uint32(t.RateSum / count),
		CapacityKbps:    uint32(t.CapacitySum / count),
		MinCapacityKbps: t.MinCapacity,
		RTTMs:           uint32(t.RTTSum / count),
		MaxRTTMs:        t.MaxRTT,
	}
}
