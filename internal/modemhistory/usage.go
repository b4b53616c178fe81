package modemhistory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

const (
	// A run that another has followed is added to the settled totals after settleDelay, by when every node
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

func (m Month) isExpired(now media.Timestamp) bool { return m+MonthCount <= NewMonth(now.Time()) }

// ByteCounts counts the traffic of one modem.
type ByteCounts struct {
	_              struct{} `cbor:",toarray"`
	Sent, Received uint64
}

// Usage holds one camera's traffic by month and modem name.
type Usage map[Month]map[string]ByteCounts

func (u Usage) addCounts(month Month, name string, added ByteCounts) {
	if u[month] == nil {
		u[month] = map[string]ByteCounts{}
	}
	if _, isKnown := u[month][name]; !isKnown && len(u[month]) >= maxModemCount {
		name = otherModems
	}
	counts := u[month][name]
	u[month][name] = ByteCounts{Sent: counts.Sent + added.Sent, Received: counts.Received + added.Received}
}

// reading is the last value of a run's counters in one month. Storing the counters, and not their
// increments, makes a change of owner neither lose nor repeat a byte.
type reading struct {
	_      struct{} `cbor:",toarray"`
	Run    uint64
	Time   media.Timestamp
	Counts map[string]ByteCounts
}

func (r reading) encodeKey(camera media.CameraID) []byte {
	return appendIntegers(binary.BigEndian.AppendUint64(encodeUsagePrefix(camera), r.Run), uint32(NewMonth(r.Time.Time())))
}

func newReadingRow(report Report) row {
	latest := reading{Run: report.Run, Time: report.Time, Counts: map[string]ByteCounts{}}
	var byteCount uint64
	for _, modem := range report.Modems {
		latest.Counts[modem.Name] = modem.Bytes
		byteCount += modem.Bytes.Sent + modem.Bytes.Received
	}
	return newRow(latest.encodeKey(report.Camera), byteCount, latest)
}

// run holds the readings of one run, by month.
type run []reading

func (r run) endTime() media.Timestamp { return r[len(r)-1].Time }

// settledUsage is the sum of all runs that ended before Horizon.
type settledUsage struct {
	_       struct{} `cbor:",toarray"`
	Horizon media.Timestamp
	// ByteCount includes the expired months, so that it only rises.
	ByteCount uint64
	Usage     Usage
}

func (s *settledUsage) addRun(readings run) {
	previous := map[string]ByteCounts{}
	for _, current := range readings {
		for name, counts := range current.Counts {
			added := ByteCounts{
				Sent:     counts.Sent - min(counts.Sent, previous[name].Sent),
				Received: counts.Received - min(counts.Received, previous[name].Received),
			}
			s.Usage.addCounts(NewMonth(current.Time.Time()), name, added)
			s.ByteCount += added.Sent + added.Received
			previous[name] = counts
		}
	}
}

// cameraUsage is the decoded usage rows of one camera.
type cameraUsage struct {
	settled settledUsage
	// runs is ordered by end time. It may start with runs that settled includes.
	runs []run
}

// decodeUsage reads rows that are in key order.
func decodeUsage(rows []row) (cameraUsage, error) {
	usage := cameraUsage{settled: settledUsage{Usage: Usage{}}}
	for _, r := range rows {
		if len(r.Key) == usagePrefixSize {
			if err := cbor.Unmarshal(r.Body, &usage.settled); err != nil {
				return usage, err
			}
			continue
		}
		var current reading
		if err := cbor.Unmarshal(r.Body, &current); err != nil {
			return usage, err
		}
		if last := len(usage.runs) - 1; last >= 0 && usage.runs[last][0].Run == current.Run {
			usage.runs[last] = append(usage.runs[last], current)
		} else {
			usage.runs = append(usage.runs, run{current})
		}
	}
	slices.SortFunc(usage.runs, func(a, b run) int { return cmp.Compare(a.endTime(), b.endTime()) })
	return usage, nil
}

// settleRuns adds the first count runs to the settled usage, and returns that without its expired months.
func (u *cameraUsage) settleRuns(count int, now media.Timestamp) Usage {
	for _, readings := range u.runs[:count] {
		if readings.endTime() >= u.settled.Horizon {
			u.settled.addRun(readings)
		}
	}
	maps.DeleteFunc(u.settled.Usage, func(month Month, _ map[string]ByteCounts) bool { return month.isExpired(now) })
	return u.settled.Usage
}

// scanUsage calls visit for each camera in this node's copy.
func (h *History) scanUsage(visit func(media.CameraID, cameraUsage) error) error {
	var rows []row
	finishCamera := func() error {
		usage, err := decodeUsage(rows)
		if err == nil && len(rows) > 0 {
			err = visit(media.CameraID(binary.BigEndian.Uint32(rows[0].Key[1:])), usage)
		}
		rows = rows[:0]
		return err
	}
	err := h.database.scanRows([][]byte{{keyUsage}}, func(r row) (err error) {
		if len(rows) > 0 && !bytes.HasPrefix(r.Key, rows[0].Key[:usagePrefixSize]) {
			err = finishCamera()
		}
		rows = append(rows, r)
		return err
	})
	if err != nil {
		return err
	}
	return finishCamera()
}

// compactUsage replaces the readings of old runs by their sum.
func (h *History) compactUsage(now media.Timestamp) error {
	return h.scanUsage(func(camera media.CameraID, usage cameraUsage) error {
		var deletedKeys [][]byte
		count := 0
		for ; count < len(usage.runs)-1; count++ {
			if len(usage.runs)-count <= maxUnsettledRuns && now.Sub(usage.runs[count].endTime()) < settleDelay {
				break
			}
			for _, settled := range usage.runs[count] {
				deletedKeys = append(deletedKeys, settled.encodeKey(camera))
			}
		}
		if count == 0 {
			return nil
		}
		// Months expire by the settled run's own time, so that a wrong clock of this node deletes none.
		usage.settleRuns(count, min(now, usage.runs[count-1].endTime()))
		// The next run's time also covers a later reading of a settled run that only a peer has.
		usage.settled.Horizon = max(usage.settled.Horizon, usage.runs[count].endTime())
		return h.database.mergeRows([]row{newRow(encodeUsagePrefix(camera), usage.settled.ByteCount, usage.settled)}, deletedKeys...)
	})
}

// ListUsage returns every camera's traffic in month, by modem name, from this node's copy. It fails
// while that copy has yet to be compared with that of a reachable peer.
func (h *History) ListUsage(month Month) (byCamera map[media.CameraID]map[string]ByteCounts, err error) {
	byCamera = map[media.CameraID]map[string]ByteCounts{}
	if !h.isSynced() && len(h.listReachablePeers()) > 0 {
		return nil, errors.New("list the modems' usage: this node is still fetching it from the other nodes")
	}
	now := h.config.Now()
	err = h.scanUsage(func(camera media.CameraID, usage cameraUsage) error {
		byCamera[camera] = usage.settleRuns(len(usage.runs), now)[month]
		return nil
	})
	return byCamera, err
}
