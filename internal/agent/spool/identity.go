package spool

import "github.com/cockroachdb/pebble/v2/vfs"

// ReadCamera returns the Config.Camera of the spool in directory, or "" if there is no readable one.
func ReadCamera(fileSystem vfs.FS, directory string) string {
	var s Spool
	if s.job.disk = (&disk{fs: fileSystem, path: directory}); s.recoverState() != nil {
		return ""
	}
	return s.state.Camera
}
