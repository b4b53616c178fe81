package agent

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

// watchOrphanedSpools reports the backlogs of cameras that are no longer configured, until other processes have uploaded
// them. This agent cannot: a spool holds no stream key, so that its disk alone cannot pose as the camera.
func (l *eventLoop) watchOrphanedSpools(ctx context.Context, cameras []*camera) {
	for {
		orphans := findOrphanedSpools(l.config.SpoolDirectory, cameras)
		logOrphanedSpools(l.config.Logger, orphans)
		err := l.callInLoop(ctx, func(media.Instant) error {
			for _, c := range l.cameras {
				c.setOrphanedSpools(orphans)
			}
			return nil
		})
		if err != nil || len(orphans) == 0 || wait.Sleep(ctx, time.Minute) != nil {
			return
		}
	}
}

func logOrphanedSpools(logger *slog.Logger, orphans []control.OrphanedSpool) {
	for _, orphan := range orphans {
		logger.Warn("a camera that is not configured has a backlog; upload it with --upload-only, its key and this --spool-dir",
			"directory", orphan.Directory, "bytes", orphan.BacklogBytes)
	}
}

func findOrphanedSpools(root string, cameras []*camera) (orphans []control.OrphanedSpool) {
	names, _ := fs.Glob(os.DirFS(root), cameraDirectoryPrefix+"*") // It fails only for a malformed pattern.
	for _, name := range append(names, ".") {
		directory := filepath.Join(root, name)
		if slices.ContainsFunc(cameras, func(c *camera) bool { return filepath.Clean(c.spoolDirectory) == directory }) {
			continue
		}
		if description, id, byteCount := spool.ReadBacklog(vfs.Default, directory); byteCount > 0 {
			orphans = append(orphans, control.OrphanedSpool{ID: id, Directory: directory, Camera: description, BacklogBytes: byteCount})
		}
	}
	return orphans
}

// setOrphanedSpools tells the cluster of those orphans that are its own cameras.
func (c *camera) setOrphanedSpools(orphans []control.OrphanedSpool) {
	var backlogs []wire.OrphanedBacklog
	for _, orphan := range orphans {
		if id, ok := c.key.ParseCameraOfCluster(orphan.Camera); ok {
			backlogs = append(backlogs, wire.OrphanedBacklog{Camera: id, Bytes: orphan.BacklogBytes, Spool: orphan.ID})
		}
	}
	c.orphanedSpools = orphans
	c.core.SetOrphanedBacklogs(backlogs)
}
