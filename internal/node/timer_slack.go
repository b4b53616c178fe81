package node

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack lets the kernel merge timer wake-ups, above all the 20 µs sleeps of the Go runtime's
// monitor thread. See journal/ingest-cost.md.
const timerSlack = 500 * time.Microsecond

// RaiseTimerSlack gives every thread of the process a slack of timerSlack. A thread inherits its slack
// when it is created, so this replaces the process with itself, once. Call it from an init function,
// which runs on the main thread: only that thread has the parent-death signal to pass on.
func RaiseTimerSlack() error {
	isRaised := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(slack) >= timerSlack
	}
	// The kernel ignores the request under a real-time scheduling policy.
	if isRaised() || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) != nil || !isRaised() {
		return nil
	}
	executable, err := os.Executable()
	if err == nil {
		err = unix.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("execute %q again with a timer slack of %v: %w", executable, timerSlack, err)
}
