package link

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/scenario"
)

// SiteLink models one direction of the link between two sites. The zero value passes everything at once. It is safe
// for concurrent use.
type SiteLink struct {
	delay     atomic.Int64
	isLimited atomic.Bool

	mutex          sync.Mutex
	bytesPerSecond float64
	busyUntil      media.Instant
}

// SetConditions sets the one-way delay, and the rate, which is unlimited at 0.
func (l *SiteLink) SetConditions(delay time.Duration, bytesPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bytesPerSecond = bytesPerSecond
	l.delay.Store(int64(delay))
	l.isLimited.Store(bytesPerSecond > 0)
}

// GetDelay returns the one-way delay, which follows the queue.
func (l *SiteLink) GetDelay() time.Duration { return time.Duration(l.delay.Load()) }

// Enqueue returns when size bytes that arrive at now have been sent. If the queue holds more than NodeQueueLimit it
// accepts nothing, and returns when it will have room.
func (l *SiteLink) Enqueue(now media.Instant, size int) (departure media.Instant, isAccepted bool) {
	if !l.isLimited.Load() {
		return now, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.busyUntil.Sub(now) > NodeQueueLimit {
		return l.busyUntil.Add(-NodeQueueLimit), false
	}
	if l.busyUntil = max(l.busyUntil, now); l.bytesPerSecond > 0 {
		l.busyUntil = l.busyUntil.Add(scenario.Seconds(float64(size) / l.bytesPerSecond).Duration())
	}
	return l.busyUntil, true
}
