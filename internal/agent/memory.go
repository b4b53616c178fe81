package agent

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// gcPercent trades a little CPU for memory. The agent allocates only about as fast as it sends.
const gcPercent = 25

// ReduceMemory prepares a process that runs only an agent for a small device. Package initialization
// maps nearly all of the executable, most of which only nodes use, so it unmaps those pages. The ones
// that the agent needs return from the page cache. journal/spool.md has the gain of each step.
func ReduceMemory() error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		return err
	}
	var start, end uintptr
	isReadOnlyImage := false
	for line := range strings.Lines(string(mappings)) {
		fields := strings.Fields(line)
		if strings.Contains(fields[0], "-") {
			_, err := fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			isReadOnlyImage = err == nil && strings.HasPrefix(fields[1], "r-") && strings.HasSuffix(line, " "+executable+"\n")
		}
		// A mapping with anonymous or swapped pages differs from the file, as relocated data does.
		if (fields[0] == "Anonymous:" || fields[0] == "Swap:") && fields[1] != "0" {
			isReadOnlyImage = false
		}
		if isReadOnlyImage && fields[0] == "VmFlags:" { // the last line of a mapping
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED); errno != 0 {
				return errno
			}
		}
	}
	return nil
}
