package sim

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"example.com/fieldcam/internal/sim/scenario"
)

// processUsage follows the resources of a series of processes, as the operating system counts them.
// It is safe for concurrent use.
type processUsage struct {
	mutex        sync.Mutex
	cpuTimes     map[int]time.Duration // By process ID.
	peakRSSBytes int64
}

// update reads the process pid, and returns the totals of all processes read so far. A process that
// has exited keeps its last reading.
func (u *processUsage) update(pid int) (cpuTime time.Duration, peakRSSBytes int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.cpuTimes == nil {
		u.cpuTimes = map[int]time.Duration{}
	}
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			u.cpuTimes[pid] = scenario.Seconds(stat.CPUTime()).Duration()
		}
		if status, err := process.NewStatus(); err == nil {
			u.peakRSSBytes = max(u.peakRSSBytes, int64(status.VmHWM))
		}
	}
	for _, processTime := range u.cpuTimes {
		cpuTime += processTime
	}
	return cpuTime, u.peakRSSBytes
}

// sumRunQueueTime returns how long the threads of a process have waited for a core. A process that has exited has none.
func sumRunQueueTime(pid int) (total time.Duration) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			total += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return total
}

// countBlockedThreads returns the number of a process's threads that are in uninterruptible sleep.
func countBlockedThreads(pid int) (count int) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State == "D" {
			count++
		}
	}
	return count
}
