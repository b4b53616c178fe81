package modemhistory

import (
	"math"
	"time"

	"example.com/fieldcam/internal/media"
)

// Each process records the seconds in which it was collecting reports and reached another node. A camera's silence outside
// them is not the downtime of its modems.
const (
	// serviceCamera is the ID, which no camera has, under which those seconds are stored as minutes.
	serviceCamera media.CameraID = 0

	secondsPerMinute = 60
	// maxUnflushedSeconds is the most that the crash of a process loses.
	maxUnflushedSeconds = uint32((pollsPerFlush*pollInterval + contactTimeout) / time.Second)
)

func (r row) isService() bool { return r.getCamera() == serviceCamera }

// addService records the second of now, and those since the previous call if that was recent.
func (c *collector) addService(now media.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := now
	if elapsed := now.Sub(c.servedAt); elapsed > 0 && elapsed <= contactTimeout {
		next = c.servedAt.Add(time.Second)
	}
	for ; next < now.Add(time.Second); next = next.Add(time.Second) {
		at := min(next, now)
		if countPeriods(at, time.Minute) != countPeriods(c.servedAt, time.Minute) {
			c.servedSeconds = 0
		}
		c.servedAt, c.servedSeconds = at, c.servedSeconds|1<<(countPeriods(at, time.Second)%secondsPerMinute)
		c.rows = append(c.rows, newRow(encodeMinuteKey(at, serviceCamera, c.process), c.servedSeconds, nil))
	}
}

// secondSet maps a minute of Unix time to a bit for each of its seconds.
type secondSet map[uint32]uint64

func (s secondSet) add(second uint32) { s[second/secondsPerMinute] |= 1 << (second % secondsPerMinute) }

func (s secondSet) contains(second uint32) bool {
	return s[second/secondsPerMinute]&(1<<(second%secondsPerMinute)) != 0
}

// countOthers returns the number of seconds of period that are not in s.
func (s secondSet) countOthers(period media.TimeRange) (count uint64) {
	for second := countPeriods(period.Start, time.Second); second < countPeriods(period.End, time.Second); second++ {
		if !s.contains(second) {
			count++
		}
	}
	return count
}

// findUnknownSeconds returns the seconds of Window in which a camera's report could not be received or may have been
// lost: no process was in service, or the service of its owner had just ended. rows are those of the camera and of serviceCamera.
func findUnknownSeconds(rows []row, now media.Timestamp) secondSet {
	served, servedByProcess, unknown := secondSet{}, map[uint64]secondSet{}, secondSet{}
	// Earlier releases record no service.
	firstMinute := uint32(math.MaxUint32 / secondsPerMinute)
	for _, r := range rows {
		if r.isService() {
			if servedByProcess[r.getProcess()] == nil {
				servedByProcess[r.getProcess()] = secondSet{}
			}
			served[r.getMinute()] |= r.Version
			servedByProcess[r.getProcess()][r.getMinute()] = r.Version
			firstMinute = min(firstMinute, r.getMinute())
		}
	}
	end := countPeriods(now.Add(-contactTimeout), time.Second)
	for second := firstMinute * secondsPerMinute; second < end; second++ {
		if !served.contains(second) {
			unknown.add(second)
		}
	}
	for _, r := range rows {
		if r.isService() {
			continue
		}
		owner, start := servedByProcess[r.getProcess()], r.getMinute()*secondsPerMinute
		for second := start; second < start+secondsPerMinute; second++ {
			if owner.contains(second) && !owner.contains(second+1) {
				for offset := range maxUnflushedSeconds {
					unknown.add(second + 1 + offset)
				}
			}
		}
	}
	return unknown
}
