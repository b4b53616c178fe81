package agent

import (
	"fmt"
	"io/fs"
	"os"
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

func hasCameraDirectories(root string) bool {
	names, _ := fs.Glob(os.DirFS(root), cameraDirectoryPrefix+"*") // It fails only for a malformed pattern.
	return len(names) > 0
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

// checkOtherSpools fails if one of cameras, which have finished, has a backlog in another directory. An upload with a
// vehicle file stands for the whole device, so it also fails for the backlog of any other camera.
func checkOtherSpools(settings Config, cameras []*camera) error {
	orphans := findOrphanedSpools(settings.SpoolDirectory, cameras)
	logOrphanedSpools(settings.Logger, orphans)
	for _, orphan := range orphans {
		if slices.ContainsFunc(cameras, func(c *camera) bool { return c.key.DescribeCamera() == orphan.Camera }) {
			return fmt.Errorf("%s has a further backlog of %d bytes; upload it with --upload-only --spool-dir %q",
				orphan.Camera, orphan.BacklogBytes, orphan.Directory)
		}
	}
	if len(orphans) > 0 && settings.UploadOnly && settings.Cameras[0].Name != "" {
		return fmt.Errorf("%s is not configured, and has a backlog of %d bytes in %q; upload it with --upload-only and its key",
			orphans[0].Camera, orphans[0].BacklogBytes, orphans[0].Directory)
	}
	return nil
}
