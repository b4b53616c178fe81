// Package diskcall bounds how long a caller waits for a system call on a disk that may hang.
//
// It imports no other fieldcam package. Each call has a goroutine, which lasts as long as its system call.
package diskcall

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"
)

// DefaultTimeout is the duration of one call after which its disk counts as stalled.
const DefaultTimeout = 5 * time.Second

// ErrStalled wraps an errno, so that it never counts as corruption.
var ErrStalled = fmt.Errorf("the disk is stalled: %w", syscall.EBUSY)

// Disk runs the calls on one disk. It is safe for concurrent use.
type Disk struct {
	Timeout      time.Duration
	overdueCount atomic.Int32
}

// IsStalled reports whether a call has exceeded d.Timeout and has not returned.
func (d *Disk) IsStalled() bool { return d.overdueCount.Load() > 0 }

// RunCall returns the result of call, or ErrStalled after disk.Timeout. It starts no call while the disk is stalled, so an
// abandoned call cannot overtake a later one. discard, unless nil, receives the result of an abandoned call that succeeds.
func RunCall[T any](disk *Disk, call func() (T, error), discard func(T)) (result T, _ error) {
	if disk.IsStalled() {
		return result, ErrStalled
	}
	var value T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = call()
	}()
	select {
	case <-done:
		return value, err
	case <-time.After(disk.Timeout):
	}
	disk.overdueCount.Add(1)
	go func() {
		defer disk.overdueCount.Add(-1)
		if <-done; err == nil && discard != nil {
			discard(value)
		}
	}()
	return result, ErrStalled
}
