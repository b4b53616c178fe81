package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errNotMounted = errors.New("its disk is not mounted")

// CheckMount fails if dataDirectory may be a mount point without its disk, where a later mount would hide what is written.
func CheckMount(stateDirectory, dataDirectory string) error {
	current, err := locateDirectory(dataDirectory)
	if err == nil && current.path != "" {
		_, err = newMountRecord(vfs.Default, stateDirectory, dataDirectory).comparePath(current, newDirectory(vfs.Default, dataDirectory))
	}
	return err
}

// checkMount is CheckMount, and also records the mount.
func (d *disk) checkMount() error {
	config := &d.store.config
	if config.StateDirectory == "" {
		return nil
	}
	endOperation := d.startOperation()
	current, err := locateDirectory(d.dataDirectory)
	if endOperation(); err != nil || current.path == "" {
		return err
	}
	record := newMountRecord(config.FS, config.StateDirectory, d.dataDirectory)
	if isRecorded, err := record.comparePath(current, d.directory); err != nil || isRecorded {
		return err
	}
	if err := record.parent.createPath(record.parent.path); err != nil {
		return err
	}
	return record.parent.replaceFile(record.path, []byte(current.path+"\x00"+current.mountPoint))
}

// mountRecord is a file with the path that a data directory last had within its file system. That path is the same
// on a replaced disk, loses leading elements if a disk is added, and gains them if the disk is absent.
type mountRecord struct {
	parent directory
	path   string
}

func newMountRecord(fileSystem vfs.FS, stateDirectory, dataDirectory string) mountRecord {
	parent := directory{fs: fileSystem, path: fileSystem.PathJoin(stateDirectory, "mounts")}
	return mountRecord{parent, parent.joinPath(fmt.Sprintf("%.8x", sha256.Sum256([]byte(filepath.Clean(dataDirectory)))))}
}

// comparePath reports whether the record holds current, and fails if current shows that recordings lacks its disk.
func (r mountRecord) comparePath(current mountLocation, recordings directory) (isRecorded bool, _ error) {
	data, err := r.parent.readFile(r.path)
	var recorded mountLocation
	recorded.path, recorded.mountPoint, _ = strings.Cut(string(data), "\x00")
	isMoved := !hasPathSuffix(recorded.path, current.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil || recorded == current:
		return err == nil, err
	case isMoved || len(current.mountPoint) < len(recorded.mountPoint):
		// A directory that was moved with its files is accepted.
		if _, err := recordings.fs.Stat(recordings.joinPath(formatFile)); err != nil || isMoved && hasPathSuffix(current.path, recorded.path) {
			return false, fmt.Errorf("%w: it was %q in the file system at %q, and is now %q in that at %q; mount the disk, or delete %q to record here",
				errNotMounted, recorded.path, recorded.mountPoint, current.path, current.mountPoint, r.path)
		}
	}
	return false, nil
}

// ListMountedDirectories returns the data directories, except those that lack their disk.
func (s *Store) ListMountedDirectories() (directories []string) {
	for _, d := range s.disks {
		if !d.isUnmounted.Load() {
			directories = append(directories, d.dataDirectory)
		}
	}
	return directories
}

func hasPathSuffix(path, suffix string) bool { return suffix == "/" || strings.HasSuffix(path, suffix) }

// mountLocation is a path relative to the root of its file system, and where that file system begins. A bind mount can
// have the same path on its disk and on the file system below it.
type mountLocation struct{ path, mountPoint string }

// locateDirectory returns the zero location on a system that does not list its mounts. path need not exist.
func locateDirectory(path string) (mountLocation, error) {
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if errors.Is(err, fs.ErrNotExist) {
		return mountLocation{}, nil
	} else if err != nil {
		return mountLocation{}, err
	}
	if path, err = filepath.Abs(path); err == nil {
		path, err = resolveSymlinks(path)
	}
	return translateMountedPath(string(mounts), path), err
}

func resolveSymlinks(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		resolved, err = resolveSymlinks(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}

// translateMountedPath replaces the deepest mount point in path with the root of its mount. mounts has the format of
// proc_pid_mountinfo(5). The bind mounts of a service's sandbox therefore do not change the result.
func translateMountedPath(mounts, path string) (location mountLocation) {
	const deviceField, rootField, mountPointField = 2, 3, 4
	unescaper := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
	var deepest string
	devices := map[string]string{}
	for line := range strings.Lines(mounts) {
		fields := strings.Split(line, " ")
		if len(fields) <= mountPointField {
			continue
		}
		mountPoint := unescaper.Replace(fields[mountPointField])
		if relative, err := filepath.Rel(mountPoint, path); err == nil && filepath.IsLocal(relative) {
			if devices[mountPoint] = fields[deviceField]; len(mountPoint) >= len(deepest) {
				deepest, location.path = mountPoint, filepath.Join(unescaper.Replace(fields[rootField]), relative)
			}
		}
	}
	for _, mountPoint := range slices.Backward(slices.Sorted(maps.Keys(devices))) {
		if devices[mountPoint] != devices[deepest] {
			break
		}
		location.mountPoint = mountPoint
	}
	return location
}
