package diskcall

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLockDoesNotWaitForTheLockOfAStalledDisk(t *testing.T) {
	stalledPath, path := filepath.Join(t.TempDir(), "LOCK"), filepath.Join(t.TempDir(), "LOCK")
	require.NoError(t, os.WriteFile(stalledPath, nil, 0o600))
	leased, err := os.Open(stalledPath)
	require.NoError(t, err)
	// A read lease blocks a call that opens the file for writing, until the file is closed.
	_, err = unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	require.NoError(t, err)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if lock, err := DefaultFS.Lock(stalledPath); err == nil {
			lock.Close()
		}
	}()
	defer func() { <-done }()
	defer leased.Close()
	require.Eventually(t, func() bool {
		lease, _ := unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0)
		return lease == unix.F_UNLCK
	}, 30*time.Second, time.Millisecond)

	lock, err := RunCall(&Disk{Timeout: 10 * time.Second}, func() (io.Closer, error) { return DefaultFS.Lock(path) }, nil)
	require.NoError(t, err)
	_, err = DefaultFS.Lock(path)
	require.ErrorIs(t, err, unix.EAGAIN)
	require.NoError(t, lock.Close())
}
