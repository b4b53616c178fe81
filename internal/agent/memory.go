package agent

import (
	"os"
	"runtime/debug"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// gcPercent trades a little CPU for memory. The agent allocates only about as fast as it sends.
const gcPercent = 25

// ReduceMemory prepares a process that runs only an agent for a small device. Package initialization
// maps nearly all of the executable, most of which only nodes use, so it unmaps those pages. The ones
// that the agent needs return from the page cache. See journal/spool.md for the gain.
func ReduceMemory() error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	executable, err := self.Executable()
	if err != nil {
		return err
	}
	mappings, err := self.ProcMaps()
	for _, mapping := range mappings {
		// Only code is sure to equal the file: a loader may have relocated read-only data.
		if mapping.Pathname == executable && mapping.Perms.Execute && !mapping.Perms.Write {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_DONTNEED); errno != 0 {
				return errno
			}
		}
	}
	return err
}
