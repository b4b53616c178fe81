package eventloop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
)

// cpuSampleInterval is several times the period at which the kernel accounts for running threads.
const cpuSampleInterval = 8 * TickInterval

// workerLimit allows one worker more than the cores that the process has just used, rounded up. Further workers would get no
// further CPU, and the kernel's time slices would replace the order of the phases. See journal/overload.md.
type workerLimit struct {
	// extraCount excludes the first worker.
	extraCount int64
	sampledAt  media.Instant
	cpuTime    time.Duration
}

func (w *workerLimit) updateLimit(now media.Instant, readCPUTime func() time.Duration) {
	if elapsed := now.Sub(w.sampledAt); elapsed >= cpuSampleInterval {
		cpuTime := readCPUTime()
		*w = workerLimit{min(int64((cpuTime-w.cpuTime)/elapsed)+1, int64(runtime.GOMAXPROCS(0)-1)), now, cpuTime}
	}
}

// ReadProcessCPUTime returns the user and system time of this process.
func ReadProcessCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
