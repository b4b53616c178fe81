package node

import (
	"errors"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// readUptime returns an empty bootID on a host without procfs. bootID includes the offsets of the time namespace,
// since a restarted container can have others.
func readUptime() (bootID string, uptime time.Duration) {
	var now unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if errors.Join(err, unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)) != nil {
		return "", 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without time namespaces lacks the file.
	return strings.Join(strings.Fields(string(id)+string(offsets)), " "), time.Duration(now.Nano())
}
