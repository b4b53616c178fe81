package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// PathState says whether a path carries data.
type PathState string

const (
	// PathActive is the state of a path whose packets are being acknowledged.
	PathActive PathState = "active"
	// PathStalled is the state of a path with overdue packets. It carries only probes.
	PathStalled PathState = "stalled"
	// PathStandby is the state of a path that works and, to save its bytes, carries only keepalive probes.
	PathStandby PathState = "standby"
	// PathDown is the state of a path that has stayed silent, or that has no session.
	PathDown PathState = "down"
)

// PathStats are one modem's current figures. Rates are in bits per second, with all packet headers.
type PathStats struct {
	Path  wire.PathID
	State PathState
	// SendRate, Capacity and RTT are zero while the path is down. RTT has no queueing delay, and is measured
	// out on this path and back on the fastest one.
	SendRate, Capacity int
	RTT                time.Duration
	// Loss is the recent ratio of lost packets, outages aside.
	Loss      float64
	SentBytes uint64
}

// AppendPathStats appends the figures of every path to stats.
func (s *Sender) AppendPathStats(stats []PathStats) []PathStats {
	for _, p := range s.presentPaths {
		entry := PathStats{Path: p.id, State: PathDown, Loss: p.lossRatio, SentBytes: p.meter.totalBytes}
		if s.hasSession && !p.isDown {
			entry.State, entry.SendRate, entry.Capacity, entry.RTT = PathActive, int(8*p.meter.rate), int(8*p.capacity()), p.delay
			if p.isStalled {
				entry.State = PathStalled
			} else if p.isDormant {
				entry.State, entry.SendRate = PathStandby, 0
			}
		}
		stats = append(stats, entry)
	}
	return stats
}

// rateMeter measures bytes per second over periods of about one second.
type rateMeter struct {
	totalBytes, periodStartBytes uint64
	periodStart                  media.Instant
	rate                         float64
}

func (m *rateMeter) addBytes(now media.Instant, size int) {
	if elapsed := now.Sub(m.periodStart); elapsed >= time.Second {
		m.rate = float64(m.totalBytes-m.periodStartBytes) / elapsed.Seconds()
		m.periodStart, m.periodStartBytes = now, m.totalBytes
	}
	m.totalBytes += uint64(size)
}
