package modemhistory

import (
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
)

// collector turns reports into rows. It holds one minute of each camera that is reporting.
type collector struct {
	// process keeps this process's part of a minute apart from that of the camera's next owner.
	process uint64

	mutex    sync.Mutex
	cameras  map[media.CameraID]*cameraState
	rows     []row
	readings []usageEntry
	// finalKeys are those of the readings whose run, month or time at this node has ended.
	finalKeys []usageKey
	pollCount uint64
	// servedAt is the last second of service, and servedSeconds has a bit for each one in its minute.
	servedAt      media.Timestamp
	servedSeconds uint64
}

type cameraState struct {
	latest      Report
	totals      minuteTotals
	reportCount uint64
	firstSecond byte
	hasChanged  bool
	lastPoll    uint64
	// emitted is the last reading that takeRows has had.
	emitted usageEntry
}

func newCollector() collector {
	return collector{process: rand.Uint64(), cameras: map[media.CameraID]*cameraState{}}
}

func (c *collector) addReports(reports iter.Seq[Report]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pollCount++
	for report := range reports {
		state := c.cameras[report.Camera]
		if state == nil {
			state = &cameraState{}
			c.cameras[report.Camera] = state
		}
		state.lastPoll = c.pollCount
		// The next report of an idle camera may be dated just before the heartbeat that repeated its last one.
		if age := state.latest.Time.Sub(report.Time); age >= 0 && age <= contactTimeout {
			continue
		}
		// The previous report also stands for the seconds whose reports were lost or fell between two polls.
		if report.Time.Sub(state.latest.Time) <= contactTimeout {
			for repeated := state.latest; countPeriods(repeated.Time, time.Second)+1 < countPeriods(report.Time, time.Second); {
				repeated.Time = repeated.Time.Add(time.Second)
				c.addReport(state, repeated)
			}
		}
		c.addReport(state, report)
	}
}

// addReport adds at most one report per second to the totals, so that their counts are seconds.
func (c *collector) addReport(state *cameraState, report Report) {
	isNewMinute := countPeriods(report.Time, time.Minute) != countPeriods(state.latest.Time, time.Minute)
	if isNewMinute || report.Run != state.latest.Run {
		c.emitRows(state)
	}
	if isNewMinute {
		state.totals, state.reportCount, state.firstSecond = nil, 0, byte(report.Time.Time().Second())
	}
	if countPeriods(report.Time, time.Second) != countPeriods(state.latest.Time, time.Second) {
		state.totals.addReport(report)
		state.reportCount++
	}
	state.latest = report
	state.hasChanged = true
}

func (c *collector) emitRows(state *cameraState) {
	if !state.hasChanged {
		return
	}
	state.hasChanged = false
	report := state.latest
	key := append(encodeMinuteKey(report.Time, report.Camera, c.process), state.firstSecond)
	c.rows = append(c.rows, newRow(key, state.reportCount, state.totals))
	if report.Run == 0 {
		return
	}
	if reading := newReading(report); reading.Key != state.emitted.Key || reading.Value.ByteCount != state.emitted.Value.ByteCount {
		if reading.Key != state.emitted.Key {
			c.finalKeys = append(c.finalKeys, state.emitted.Key)
		}
		c.readings, state.emitted = append(c.readings, reading), reading
	}
}

// listUnflushedMinutes returns the minute rows of camera that takeRows has yet to return.
func (c *collector) listUnflushedMinutes(camera media.CameraID) (rows []row) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.cameras[camera]; state != nil {
		c.emitRows(state)
	}
	for _, r := range c.rows {
		if r.getCamera() == camera {
			rows = append(rows, r)
		}
	}
	return rows
}

// takeRows returns what has changed since the last call, and forgets the cameras that have left this node.
func (c *collector) takeRows() (rows []row, readings []usageEntry, finalKeys []usageKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for camera, state := range c.cameras {
		c.emitRows(state)
		if state.lastPoll != c.pollCount {
			c.finalKeys = append(c.finalKeys, state.emitted.Key)
			delete(c.cameras, camera)
		}
	}
	rows, readings, finalKeys = c.rows, c.readings, c.finalKeys
	c.rows, c.readings, c.finalKeys = nil, nil, nil
	return rows, readings, finalKeys
}
