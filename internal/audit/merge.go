package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// mergeOtherCopies adds the events of every other copy on this node to the open one: the copy of an
// earlier release, or the one on a disk that has returned. It can be interrupted and repeated.
func (l *Log) mergeOtherCopies(ctx context.Context) {
	for _, directory := range l.config.listExisting(slices.Concat(l.config.FormerDirectories, l.config.Directories)) {
		if directory == l.database.directory {
			continue
		}
		err := l.mergeCopy(ctx, directory)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			l.config.Logger.Error("cannot merge a copy of the audit log", "directory", directory, "error", err)
		}
	}
	l.hasMergedCopies.Store(true)
}

func (l *Log) mergeCopy(ctx context.Context, directory string) error {
	source, err := openDatabase(directory, l.config.FS, l.config.Logger)
	if err != nil {
		return err
	}
	if err := errors.Join(copyEvents(ctx, source, l.database), source.close()); err != nil {
		return err
	}
	keptDirectory := fmt.Sprintf("%s.merged-%d", directory, time.Now().UnixMilli())
	l.config.Logger.Info("merged a copy of the audit log", "directory", l.database.directory, "kept_directory", keptDirectory)
	return l.config.FS.Rename(directory, keptDirectory)
}

func copyEvents(ctx context.Context, source, target *database) error {
	counts, err := source.readCounts()
	if err != nil {
		return err
	}
	for origin, count := range counts {
		// The first batch is empty, and only finds how many events target has.
		for batch := (eventBatch{Origin: origin}); ctx.Err() == nil; {
			copiedCount, err := target.insertBatch(batch)
			if err != nil {
				return err
			}
			if copiedCount >= count {
				break
			}
			if batch, err = source.readBatch(origin, copiedCount, min(count, copiedCount+maxEventsPerPush)); err != nil {
				return err
			}
		}
	}
	return errors.Join(ctx.Err(), target.sync())
}
