package repair

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/store"
)

const (
	day = 24 * time.Hour
	// growthWindow covers one daily cycle of shifts.
	growthWindow         = day
	growthSampleInterval = time.Minute
	// Retention deletes a segment at a time, so the net rate needs a longer window when there is a rule.
	minGrowthWindow              = 3 * time.Second
	minGrowthWindowWithRetention = 10 * time.Minute
)

type growthSample struct {
	time  time.Time
	bytes int64
}

// growthEstimator measures the net growth of the recordings, each frame counted once, so that neither
// a lost disk nor its repair affects it.
type growthEstimator struct {
	history []growthSample
	newest  growthSample
}

func (g *growthEstimator) addSample(now time.Time, bytes int64) {
	g.newest = growthSample{now, bytes}
	if len(g.history) == 1 && g.history[0].bytes == bytes {
		g.history = nil // the window begins when recording does
	}
	if len(g.history) == 0 || now.Sub(g.history[len(g.history)-1].time) >= growthSampleInterval {
		g.history = append(g.history, g.newest)
	}
	for now.Sub(g.history[0].time) > growthWindow {
		g.history = g.history[1:]
	}
}

// computeBytesPerSecond returns the mean growth, or 0 if it is not known yet.
func (g *growthEstimator) computeBytesPerSecond() float64 {
	if len(g.history) == 0 || !g.newest.time.After(g.history[0].time) {
		return 0
	}
	return float64(g.newest.bytes-g.history[0].bytes) / g.newest.time.Sub(g.history[0].time).Seconds()
}

// estimateDaysLeft returns the time in which the growth reaches capacityBytes, or nil if it never does
// or the rate is not known yet.
func (g *growthEstimator) estimateDaysLeft(capacityBytes int64, hasRetention bool) *float64 {
	if len(g.history) == 0 {
		return nil
	}
	window, grownBytes := g.newest.time.Sub(g.history[0].time), g.newest.bytes-g.history[0].bytes
	if grownBytes <= 0 || window < minGrowthWindow || hasRetention && window < minGrowthWindowWithRetention {
		return nil
	}
	return new(float64(capacityBytes) / float64(grownBytes) * float64(window) / float64(day))
}

// computeCapacity returns how much more footage fits in two copies on different nodes, after repair.
func computeCapacity(nodes []*nodeState, underReplicatedBytes int64) int64 {
	var total, largest int64
	for _, node := range nodes {
		var free int64
		for _, disk := range node.disks {
			if !disk.Failed && (node.isPermanent() || node.isExpectedBack()) {
				free += disk.FreeBytes
			}
		}
		total, largest = total+free, max(largest, free)
	}
	return max(min((total-underReplicatedBytes)/2, total-largest), 0)
}

// countRecordingNodes counts the nodes that computeCapacity includes.
func countRecordingNodes(nodes []*nodeState) (count int) {
	for _, node := range nodes {
		if (node.isPermanent() || node.isExpectedBack()) && slices.ContainsFunc(node.disks, func(disk store.DiskStatus) bool { return !disk.Failed }) {
			count++
		}
	}
	return count
}
