package link

import (
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// Usage is what a bottleneck served, and could have served, while its rate was limited.
type Usage struct{ ServedBytes, CapacityBytes float64 }

// Utilization returns zero if the rate was never limited.
func (u Usage) Utilization() float64 { return u.ServedBytes / max(u.CapacityBytes, 1) }

// Site is the link between the carriers and the nodes, with one queue for each site_limit event. It is safe
// for concurrent use.
type Site []*siteQueue

// siteQueue is a drop-tail FIFO queue that exists during [start, end).
type siteQueue struct {
	start, end     media.Instant
	pathIndexes    []int
	bytesPerSecond float64
	depth          time.Duration

	mutex sync.Mutex
	// lastArrival keeps time from decreasing between callers whose clocks are a few ticks apart.
	lastArrival, busyUntil media.Instant
	servedBytes            int
}

// NewSite returns the site of spec, with no traffic.
func NewSite(spec *scenario.Scenario) (site Site) {
	for _, event := range spec.Events {
		if event.Type == scenario.SiteLimit {
			start := media.Instant((spec.Warmup + event.At).Duration())
			site = append(site, &siteQueue{
				start:          start,
				end:            start.Add(event.Duration.Duration()),
				pathIndexes:    event.Paths,
				bytesPerSecond: scenario.BytesPerSecond(*event.MbitS * 1000),
				depth:          scenario.Milliseconds(event.QueueMs),
			})
		}
	}
	return site
}

// PassPacket returns when size bytes that arrive at now, on a camera's path of pathIndex, reach the nodes.
func (s Site) PassPacket(now media.Instant, pathIndex, size int) (delivery media.Instant, isAccepted bool) {
	for _, q := range s {
		if now < q.start || now >= q.end || q.pathIndexes != nil && !slices.Contains(q.pathIndexes, pathIndex) {
			continue
		}
		if now, isAccepted = q.enqueuePacket(now, size); !isAccepted {
			return now, false
		}
	}
	return now, true
}

func (q *siteQueue) enqueuePacket(now media.Instant, size int) (departure media.Instant, isAccepted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastArrival = max(q.lastArrival, now)
	if q.busyUntil.Sub(q.lastArrival) > q.depth {
		return now, false
	}
	q.busyUntil = max(q.busyUntil, q.lastArrival).Add(scenario.Seconds(float64(size) / q.bytesPerSecond).Duration())
	if q.busyUntil <= q.end {
		q.servedBytes += size
	}
	return min(q.busyUntil, q.end), true
}

// MeasureUsage sums the queues over the part of their events that precedes runEnd.
func (s Site) MeasureUsage(runEnd media.Instant) (usage Usage) {
	for _, q := range s {
		q.mutex.Lock()
		usage.ServedBytes += float64(q.servedBytes)
		q.mutex.Unlock()
		usage.CapacityBytes += q.bytesPerSecond * max(min(q.end, runEnd).Sub(q.start), 0).Seconds()
	}
	return usage
}
