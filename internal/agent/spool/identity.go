package spool

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/media"
)

// ReadCamera returns the Config.Camera of the spool in directory, or "" if there is no readable one.
func ReadCamera(fileSystem vfs.FS, directory string) string {
	var s Spool
	if s.job.disk = (&disk{fs: fileSystem, path: directory}); s.recoverState() != nil {
		return ""
	}
	return s.state.Camera
}

// MayBelongTo reports whether directory holds a spool of camera, or one whose camera cannot be read.
func MayBelongTo(fileSystem vfs.FS, directory, camera string) bool {
	if owner := ReadCamera(fileSystem, directory); owner != "" {
		return owner == camera
	}
	names, err := fileSystem.List(directory)
	return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(names, func(name string) bool {
		_, isSegment := parseSegmentName(name)
		return isSegment || slices.Contains(stateFileNames, name)
	})
}

// ReadBacklog returns the Config.Camera, the ID and the pending bytes of the spool in directory, which it does not modify.
func ReadBacklog(fileSystem vfs.FS, directory string) (camera string, id media.SpoolID, byteCount int64) {
	s := Spool{config: Config{FS: fileSystem, Directory: directory}}
	if s.job.disk = (&disk{fs: fileSystem, path: directory}); s.recoverState() != nil || s.recoverSegments() != nil {
		return "", 0, 0
	}
	for l := range s.state.allLogs {
		byteCount += l.estimatePendingBytes(newIndexRange(0, l.FrameCount))
	}
	return s.state.Camera, s.state.ID, byteCount
}
