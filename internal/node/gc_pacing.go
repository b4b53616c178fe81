package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"example.com/fieldcam/internal/wait"
)

// A node with many idle cameras holds much state and allocates little, so it needs less room for garbage than maxGCPercent
// gives it. Other nodes keep that room, because they are short of CPU time sooner than of memory. See journal/idle-cameras.md.
const (
	// maxGCPercent lets the heap triple between collections while it is below the limit.
	maxGCPercent = 200
	minGCPercent = 30
	// minIdleCameras is the number of idle cameras from which the room follows the allocation rate.
	minIdleCameras = 1000
	gcPercentStep  = 10
	// minGarbageBytes is the least room, unless maxGCPercent gives less.
	minGarbageBytes = 32 * mebibyte
	// targetGCInterval is the time between collections for which the room is chosen.
	targetGCInterval = 2 * time.Second
	gcPacingInterval = 500 * time.Millisecond
	// allocationRateDecay lowers the assumed rate by half in about 5 s. A higher rate counts at once.
	allocationRateDecay = 0.93
)

// chooseGCPercent takes the bytes that are allocated per second, and those that the last collection kept.
func chooseGCPercent(allocationRate float64, liveBytes uint64) int {
	garbageBytes := max(allocationRate*targetGCInterval.Seconds(), minGarbageBytes)
	return int(min(max(100*garbageBytes/float64(liveBytes+1), minGCPercent), maxGCPercent))
}

func (n *node) paceGarbageCollector(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocationRate, percent := 0.0, maxGCPercent
	for previous := samples[0].Value.Uint64(); wait.Sleep(ctx, gcPacingInterval) == nil; previous = samples[0].Value.Uint64() {
		metrics.Read(samples)
		allocationRate = max(float64(samples[0].Value.Uint64()-previous)/gcPacingInterval.Seconds(), allocationRate*allocationRateDecay)
		next := maxGCPercent
		if n.ingest.CountIdleCameras() >= minIdleCameras {
			next = chooseGCPercent(allocationRate, samples[1].Value.Uint64()) / gcPercentStep * gcPercentStep
		}
		if next != percent { // SetGCPercent stops the world.
			percent = next
			debug.SetGCPercent(percent)
		}
	}
	return nil
}
