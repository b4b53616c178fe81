package modemhistory

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"time"

	"example.com/fieldcam/internal/media"
)

// collector turns reports into rows. It holds one minute of each camera that is reporting.
type collector struct {
	// process keeps this process's part of a minute apart from that of the camera's next owner.
	process   uint64
	cameras   map[media.CameraID]*cameraState
	rows      []row
	pollCount uint64
}

type cameraState struct {
	latest      Report
	totals      minuteTotals
	reportCount uint64
	hasChanged  bool
	lastPoll    uint64
}

func newCollector() collector {
	return collector{process: rand.Uint64(), cameras: map[media.CameraID]*cameraState{}}
}

func (c *collector) addReports(reports iter.Seq[Report]) {
	c.pollCount++
	for report := range reports {
		state := c.cameras[report.Camera]
		if state == nil {
			state = &cameraState{}
			c.cameras[report.Camera] = state
		}
		state.lastPoll = c.pollCount
		if report.Time == state.latest.Time {
			continue
		}
		isNewMinute := countPeriods(report.Time, time.Minute) != countPeriods(state.latest.Time, time.Minute)
		if isNewMinute || report.Run != state.latest.Run {
			c.emitRows(state)
		}
		if isNewMinute {
			state.totals, state.reportCount = nil, 0
		}
		state.totals.addReport(report)
		state.reportCount++
		state.latest = report
		state.hasChanged = true
	}
}

func (c *collector) emitRows(state *cameraState) {
	if !state.hasChanged {
		return
	}
	state.hasChanged = false
	report := state.latest
	key := appendIntegers(encodeHourPrefix(report.Time), uint32(report.Camera), countPeriods(report.Time, time.Minute))
	c.rows = append(c.rows, newRow(binary.BigEndian.AppendUint64(key, c.process), state.reportCount, state.totals))
	if report.Run != 0 {
		c.rows = append(c.rows, newReadingRow(report))
	}
}

// takeRows returns what has changed since the last call, and forgets the cameras that have left this node.
func (c *collector) takeRows() []row {
	for camera, state := range c.cameras {
		c.emitRows(state)
		if state.lastPoll != c.pollCount {
			delete(c.cameras, camera)
		}
	}
	rows := c.rows
	c.rows = nil
	return rows
}
