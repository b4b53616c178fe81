package agent

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/wire"
)

const cameraDirectoryPrefix = "camera-"

// selectSpoolDirectory finds a spool by the camera's key, so that the backlog and the device's identity survive a new
// name, and a change between the command line and a vehicle file.
func selectSpoolDirectory(root, cameraName string, key wire.StreamKey) string {
	if spool.ReadCamera(vfs.Default, root) == key.DescribeCamera() {
		return root
	}
	directory := filepath.Join(root, fmt.Sprint(cameraDirectoryPrefix, key.Camera))
	if cameraName != "" || spool.MayBelongTo(vfs.Default, directory, key.DescribeCamera()) {
		return directory
	}
	return root
}

// checkSpoolExists refuses an upload from a directory in which none of the cameras has a spool. Its success would
// be taken for proof that their backlog is saved.
func checkSpoolExists(root string, cameras []config.Camera) error {
	var descriptions []string
	for _, camera := range cameras {
		key, err := wire.ParseStreamKey(camera.Key)
		if err != nil || spool.MayBelongTo(vfs.Default, selectSpoolDirectory(root, camera.Name, key), key.DescribeCamera()) {
			return err
		}
		descriptions = append(descriptions, key.DescribeCamera())
	}
	return fmt.Errorf("the directory %q has no spool of %s; check --spool-dir and the key", root, strings.Join(descriptions, " or "))
}

// checkSecondSpools fails if one of cameras, which have finished, has a backlog in another directory.
func checkSecondSpools(root string, cameras []*camera) error {
	for _, orphan := range findOrphanedSpools(root, cameras) {
		if slices.ContainsFunc(cameras, func(c *camera) bool { return c.key.DescribeCamera() == orphan.Camera }) {
			return fmt.Errorf("%s has a further backlog of %d bytes; upload it with --upload-only --spool-dir %q",
				orphan.Camera, orphan.BacklogBytes, orphan.Directory)
		}
	}
	return nil
}
