package modemhistory

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
)

const (
	// A run that another has followed is added to the settled totals after settleDelay, by when every index node
	// has its last reading, or when the camera has more than maxUnsettledRuns.
	settleDelay      = 24 * time.Hour
	maxUnsettledRuns = 64
	monthsPerYear    = 12
)

// Month is a calendar month in UTC, counted from January of year 0.
type Month uint32

// NewMonth returns the month of instant.
func NewMonth(instant time.Time) Month {
	year, month, _ := instant.UTC().Date()
	return Month(year*monthsPerYear + int(month) - 1)
}

// String returns a text such as "2027-01".
func (m Month) String() string {
	return fmt.Sprintf("%04d-%02d", uint32(m/monthsPerYear), uint32(m%monthsPerYear+1))
}

func findFirstKeptMonth(now media.Timestamp) Month { return NewMonth(now.Time()) + 1 - MonthCount }

// ByteCounts counts the traffic of one modem.
type ByteCounts struct {
	_              struct{} `cbor:",toarray"`
	Sent, Received uint64
}

// Usage holds one camera's traffic by month and modem name.
type Usage map[Month]map[string]ByteCounts

// ModemCounts is the traffic of one modem in one month.
type ModemCounts struct {
	_          struct{} `cbor:",toarray"`
	Month      Month
	Name       string
	ByteCounts ByteCounts
}

// countList has one element for each month and modem name.
type countList []ModemCounts

func (l countList) find(month Month, name string) int {
	return slices.IndexFunc(l, func(counts ModemCounts) bool { return counts.Month == month && counts.Name == name })
}

func (l *countList) addCounts(added ModemCounts) {
	position := l.find(added.Month, added.Name)
	if position < 0 && len(*l) >= maxModemCount {
		nameCount := 0
		for _, counts := range *l {
			if counts.Month == added.Month {
				nameCount++
			}
		}
		if nameCount >= maxModemCount {
			added.Name, position = otherModems, l.find(added.Month, otherModems)
		}
	}
	if position < 0 {
		*l = append(*l, added)
		return
	}
	(*l)[position].ByteCounts.Sent += added.ByteCounts.Sent
	(*l)[position].ByteCounts.Received += added.ByteCounts.Received
}

func (l countList) groupByMonth() Usage {
	usage := Usage{}
	for _, counts := range l {
		if usage[counts.Month] == nil {
			usage[counts.Month] = map[string]ByteCounts{}
		}
		usage[counts.Month][counts.Name] = counts.ByteCounts
	}
	return usage
}

// usageKey names a reading, which is the last value of a run's counters in one month. Storing the counters, and not their
// increments, makes a change of owner neither lose nor repeat a byte. With Run 0 it names the camera's settled usage.
type usageKey struct {
	_      struct{} `cbor:",toarray"`
	Camera media.CameraID
	Run    uint64
	Month  Month
}

type usageValue struct {
	_ struct{} `cbor:",toarray"`
	// ByteCount is the version. In settled usage it includes the expired months, so that it only rises.
	ByteCount uint64
	// Time is that of a reading. Settled usage is the sum of all runs that ended before its Time.
	Time   media.Timestamp
	Counts countList
}

type usageEntry = index.Entry[usageKey, usageValue]

func newReading(report Report) usageEntry {
	month := NewMonth(report.Time.Time())
	entry := usageEntry{Key: usageKey{Camera: report.Camera, Run: report.Run, Month: month}, Value: usageValue{Time: report.Time}}
	for _, modem := range report.Modems {
		entry.Value.Counts = append(entry.Value.Counts, ModemCounts{Month: month, Name: modem.Name, ByteCounts: modem.Bytes})
		entry.Value.ByteCount += modem.Bytes.Sent + modem.Bytes.Received
	}
	return entry
}

func compareUsageKeys(entry usageEntry, key usageKey) int {
	return cmp.Or(cmp.Compare(entry.Key.Run, key.Run), cmp.Compare(entry.Key.Month, key.Month))
}

// run holds the readings of one run, by month.
type run []usageEntry

func (r run) getEndTime() media.Timestamp { return r[len(r)-1].Value.Time }

// visitIncrements passes what each reading adds to the earlier ones.
func (r run) visitIncrements(visit func(ModemCounts)) {
	for position, reading := range r {
		for _, counts := range reading.Value.Counts {
			for _, earlier := range slices.Backward(r[:position]) {
				if found := earlier.Value.Counts.find(earlier.Key.Month, counts.Name); found >= 0 {
					previous := earlier.Value.Counts[found].ByteCounts
					counts.ByteCounts.Sent -= min(counts.ByteCounts.Sent, previous.Sent)
					counts.ByteCounts.Received -= min(counts.ByteCounts.Received, previous.Received)
					break
				}
			}
			visit(counts)
		}
	}
}

// cameraUsage has the entries of one camera, in the order of compareUsageKeys. It is replaced, never modified.
type cameraUsage []usageEntry

// split appends the runs to buffer, by end time. They may start with runs that settled includes.
func (u cameraUsage) split(buffer []run) (settled usageValue, runs []run) {
	if len(u) > 0 && u[0].Key.Run == 0 {
		settled, u = u[0].Value, u[1:]
	}
	for runs = buffer; len(u) > 0; {
		length := 1
		for length < len(u) && u[length].Key.Run == u[0].Key.Run {
			length++
		}
		runs, u = append(runs, run(u[:length])), u[length:]
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.getEndTime(), b.getEndTime()) })
	return settled, runs
}

// sumRuns returns settled with runs added, and with only the months from firstMonth to lastMonth, which it appends to buffer.
func sumRuns(buffer countList, settled usageValue, runs []run, firstMonth, lastMonth Month) usageValue {
	sum := usageValue{ByteCount: settled.ByteCount, Time: settled.Time, Counts: buffer}
	for _, counts := range settled.Counts {
		if counts.Month >= firstMonth && counts.Month <= lastMonth {
			sum.Counts = append(sum.Counts, counts)
		}
	}
	for _, readings := range runs {
		if readings.getEndTime() < settled.Time {
			continue
		}
		readings.visitIncrements(func(added ModemCounts) {
			if sum.ByteCount += added.ByteCounts.Sent + added.ByteCounts.Received; added.Month >= firstMonth && added.Month <= lastMonth {
				sum.Counts.addCounts(added)
			}
		})
	}
	return sum
}

// sumMonths appends the camera's traffic from firstMonth to lastMonth to buffer.
func (u cameraUsage) sumMonths(buffer countList, firstMonth, lastMonth Month) countList {
	settled, runs := u.split(make([]run, 0, 4))
	return sumRuns(buffer, settled, runs, firstMonth, lastMonth).Counts
}

// settleOldRuns returns the settled usage with the old runs added, and the keys of their readings, which it replaces.
func (u cameraUsage) settleOldRuns(now media.Timestamp) (sum usageValue, replaced []usageKey) {
	settled, runs := u.split(nil)
	count := 0
	for ; count < len(runs)-1 && (len(runs)-count > maxUnsettledRuns || now.Sub(runs[count].getEndTime()) >= settleDelay); count++ {
		for _, reading := range runs[count] {
			replaced = append(replaced, reading.Key)
		}
	}
	if count == 0 {
		return settled, nil
	}
	// Months expire by the settled run's own time, so that a wrong clock of this node deletes none.
	sum = sumRuns(nil, settled, runs[:count], findFirstKeptMonth(min(now, runs[count-1].getEndTime())), math.MaxUint32)
	// The next run's time also covers a later reading of a settled run that only another node has.
	sum.Time = max(sum.Time, runs[count].getEndTime())
	sum.Counts = slices.Clone(sum.Counts) // The table keeps it, and append leaves spare capacity.
	return sum, replaced
}
