package sim

import (
	"errors"
	"fmt"
	"os"
	"runtime/pprof"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// createDirectories creates the directories of options, so that a bad path fails before the run.
func createDirectories(options Options) error {
	for _, directory := range []string{options.DataDirectory, options.HistoryDirectory, options.LogDirectory} {
		if directory == "" {
			continue
		}
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
	}
	return nil
}

// startCPUProfile profiles this process into the file at path, unless path is empty.
func startCPUProfile(path string) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}

// findFilesystemType returns the type, such as "ext4" or "tmpfs", of the file system that holds directory.
func findFilesystemType(directory string) (string, error) {
	var status unix.Statx_t
	mounts, err := procfs.GetMounts()
	if err := errors.Join(err, unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_MNT_ID, &status)); err != nil {
		return "", fmt.Errorf("find the file system of %q: %w", directory, err)
	}
	for _, mount := range mounts {
		if uint64(mount.MountID) == status.Mnt_id {
			return mount.FSType, nil
		}
	}
	return "unknown", nil
}
