package eventloop

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxReadySockets is the most sockets that one tick reads. The kernel reports the others first in the next.
const maxReadySockets = 1024

// readiness finds the sockets that have input. The loop's mutex guards it.
type readiness struct {
	descriptor int
	events     [maxReadySockets]unix.EpollEvent
	// readers has a key per registration, because the kernel reuses the number of a closed descriptor.
	readers map[int32]*Task
	lastKey int32
}

func (r *readiness) open() (err error) {
	r.readers = map[int32]*Task{}
	if r.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return fmt.Errorf("create the event loop's epoll instance: %w", err)
	}
	return nil
}

func (r *readiness) scheduleReaders() {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.descriptor), uintptr(unsafe.Pointer(&r.events)), maxReadySockets, 0, 0, 0)
	if errno != 0 {
		return // The next tick repeats an interrupted call.
	}
	for _, event := range r.events[:count] {
		if task := r.readers[event.Fd]; task != nil {
			task.scheduleLocked()
		}
	}
}

// addReader schedules task in each tick in which descriptor has input, until descriptor is closed.
func (l *Loop) addReader(descriptor int, task *Task) (key int32, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &l.readiness
	r.lastKey++
	if err := unix.EpollCtl(r.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: r.lastKey}); err != nil {
		return 0, fmt.Errorf("add descriptor %d to the event loop's epoll instance: %w", descriptor, err)
	}
	r.readers[r.lastKey] = task
	return r.lastKey, nil
}

func (l *Loop) removeReader(key int32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.readiness.readers, key)
}
