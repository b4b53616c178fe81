package localcluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Disk says what a node finds on its disk when it restarts.
type Disk string

// The values of Disk.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	// DiskOld is the disk as it was at SnapshotDisks.
	DiskOld Disk = "old"
)

const (
	// stopSettleTime lets SIGSTOP reach every thread of the node.
	stopSettleTime = 2 * time.Millisecond
	// Files with more data than this are copied after the node has resumed, up to the length that
	// they had. Such files are logs and segments, which only grow.
	maxPausedCopyBytes = 4 << 20
)

// Restart starts a node that is down. It does not wait for it; see WaitUntilReady.
func (c *Cluster) Restart(index int, disk Disk) error {
	h := c.hosts[index]
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.closed || h.getRunning() != nil {
		return fmt.Errorf("start %s: it is running, or the cluster is closed", h.Name)
	}
	if err := h.prepareDisk(disk); err != nil {
		return fmt.Errorf("start %s with disk %q: %w", h.Name, disk, err)
	}
	return c.startProcess(index)
}

func (h *host) getSnapshotDirectory() string { return h.DiskDirectory + ".snapshot" }

func (h *host) prepareDisk(disk Disk) error {
	switch disk {
	case DiskKeep:
		return nil
	case DiskEmpty:
		return os.RemoveAll(h.DiskDirectory)
	case DiskOld:
		if _, err := os.Stat(h.getSnapshotDirectory()); err != nil {
			return err
		}
		return copyTree(h.getSnapshotDirectory(), h.DiskDirectory, func() {})
	default:
		return errors.New("the disk must be keep, empty or old")
	}
}

// SnapshotDisks copies the disks of the given nodes, or of all nodes, for DiskOld. Each node is
// stopped for a few milliseconds, so that the copy is what a crash at that moment would leave.
func (c *Cluster) SnapshotDisks(indexes ...int) error {
	var err error
	for index, h := range c.hosts {
		if len(indexes) == 0 || slices.Contains(indexes, index) {
			err = errors.Join(err, h.snapshotDisk())
		}
	}
	return err
}

func (h *host) snapshotDisk() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := os.MkdirAll(h.DiskDirectory, 0o700); err != nil { // A spare node has none.
		return err
	}
	resume := func() {}
	if p := h.getRunning(); p != nil && p.handle.Signal(syscall.SIGSTOP) == nil {
		resume = func() {
			if !p.paused.Load() {
				_ = p.handle.Signal(syscall.SIGCONT) // This fails only if the process has ended.
			}
		}
		time.Sleep(stopSettleTime)
	}
	if err := copyTree(h.DiskDirectory, h.getSnapshotDirectory(), resume); err != nil {
		return fmt.Errorf("copy the disk of %s: %w", h.Name, err)
	}
	return nil
}

// copyTree replaces target with a copy of source. It calls release once source may change again.
func copyTree(source, target string, release func()) error {
	var deferred []fileCopy
	err := os.RemoveAll(target)
	err = errors.Join(err, fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.Mkdir(filepath.Join(target, name), 0o700)
		}
		file, err := openFileCopy(filepath.Join(source, name), filepath.Join(target, name))
		switch {
		case errors.Is(err, fs.ErrNotExist): // A system call in progress has renamed the file.
			return nil
		case err != nil:
			return err
		case file.dataBytes > maxPausedCopyBytes && entry.Name() != "db": // etcd updates "db" in place.
			deferred = append(deferred, file)
			return nil
		}
		return file.finish()
	}))
	release()
	for _, file := range deferred {
		err = errors.Join(err, file.finish())
	}
	return err
}

// fileCopy is an open file, with the extents that held data when it was opened.
type fileCopy struct {
	source          *os.File
	targetPath      string
	size, dataBytes int64
	extents         [][2]int64
}

func openFileCopy(sourcePath, targetPath string) (fileCopy, error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return fileCopy{}, err
	}
	file := fileCopy{source: source, targetPath: targetPath}
	file.size, err = source.Seek(0, io.SeekEnd)
	for start, end := int64(0), int64(0); err == nil && end < file.size; {
		if start, err = source.Seek(end, unix.SEEK_DATA); err == nil {
			end, err = source.Seek(start, unix.SEEK_HOLE)
			file.extents, file.dataBytes = append(file.extents, [2]int64{start, end}), file.dataBytes+end-start
		}
	}
	if err != nil && !errors.Is(err, unix.ENXIO) { // ENXIO means that only a hole follows.
		return fileCopy{}, errors.Join(err, source.Close())
	}
	return file, nil
}

func (f fileCopy) finish() error {
	defer f.source.Close()
	target, err := os.OpenFile(f.targetPath, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	for _, extent := range f.extents {
		_, copyErr := io.Copy(io.NewOffsetWriter(target, extent[0]), io.NewSectionReader(f.source, extent[0], extent[1]-extent[0]))
		err = errors.Join(err, copyErr)
	}
	return errors.Join(err, target.Truncate(f.size), target.Close())
}
