package control

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// findMemoryDirectory returns the directory for the sockets of an agent that starts on a read-only spool. Any user can
// create that path, so it is trusted only if it belongs to root, this user or the spool's owner.
func findMemoryDirectory(spoolDirectory string) (path string, isTrusted bool) {
	var spool, found unix.Stat_t
	if unix.Stat(spoolDirectory, &spool) != nil {
		return "", false
	}
	path = fmt.Sprintf("/dev/shm/fieldcam-agent-%d-%d", spool.Dev, spool.Ino)
	return path, unix.Lstat(path, &found) == nil && (found.Uid == 0 || found.Uid == spool.Uid || int(found.Uid) == os.Geteuid())
}

// PrepareSocketPath returns the default path at which to Listen for a camera. An alert must not depend on the spool's disk.
func PrepareSocketPath(spoolDirectory, cameraName string) string {
	directory, isTrusted := findMemoryDirectory(spoolDirectory)
	if unix.Access(spoolDirectory, unix.W_OK) != nil && (isTrusted || os.Mkdir(directory, 0o700) == nil) {
		return SocketPath(directory, cameraName)
	}
	if isTrusted {
		os.Remove(SocketPath(directory, cameraName)) // FindSocketDirectory would prefer what a killed agent left.
	}
	return SocketPath(spoolDirectory, cameraName)
}

// FindSocketDirectory returns the directory that has the default sockets of the agent with spoolDirectory.
func FindSocketDirectory(spoolDirectory string) string {
	if directory, isTrusted := findMemoryDirectory(spoolDirectory); isTrusted {
		if paths, _ := filepath.Glob(SocketPath(directory, "*")); len(paths) > 0 { // It fails only for a malformed pattern.
			return directory
		}
	}
	return spoolDirectory
}

// RemoveStaleSockets removes the default sockets that a killed agent left for cameras that have since been renamed or removed.
func RemoveStaleSockets(spoolDirectory string) {
	for _, directory := range []string{FindSocketDirectory(spoolDirectory), spoolDirectory} {
		names, _ := fs.Glob(os.DirFS(directory), SocketPath("", "*")) // It fails only for a malformed pattern.
		for _, name := range names {
			removeStaleSocket(filepath.Join(directory, name))
		}
	}
}
