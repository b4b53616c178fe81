package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/wait"
)

const (
	corruptInfix          = ".corrupt-"
	mergedInfix           = ".merged-"
	maxMergeRetryInterval = time.Minute
)

var errUnreadableEvents = errors.New("events that this node lacks are unreadable")

// mergeOtherCopies adds the events of every other copy on this node to the open one: the copy of an earlier release, a
// corrupt one, or the one on a disk that has returned. It retries, because a disk may recover and a peer may supply an
// unreadable event. It can be interrupted and repeated.
func (l *Log) mergeOtherCopies(ctx context.Context) {
	for delay := reopenInterval; ; delay = min(2*delay, maxMergeRetryInterval) {
		directories, failure := l.listOtherCopies()
		for _, directory := range directories {
			if err := l.mergeCopy(ctx, directory); err != nil {
				failure = errors.Join(failure, fmt.Errorf("merge %q: %w", directory, err))
			}
		}
		if ctx.Err() != nil {
			return
		}
		l.hasUnreadableEvents.Store(errors.Is(failure, errUnreadableEvents))
		l.hasMergedCopies.Store(true)
		if failure == nil {
			return
		}
		l.config.Logger.Error("cannot merge a copy of the audit log", "error", failure)
		_ = wait.Sleep(ctx, delay)
	}
}

func (l *Log) listOtherCopies() (copies []string, failure error) {
	disk := l.config.FS
	for _, directory := range slices.Concat(l.config.FormerDirectories, l.config.Directories) {
		names, err := disk.List(disk.PathDir(directory))
		if !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
		for _, name := range names {
			suffix, isCopy := strings.CutPrefix(name, disk.PathBase(directory))
			isCorrupt := strings.HasPrefix(suffix, corruptInfix) && !strings.Contains(suffix, mergedInfix)
			if isCopy && (isCorrupt || suffix == "" && directory != l.database.directory) {
				copies = append(copies, directory+suffix)
			}
		}
	}
	return copies, failure
}

func (l *Log) mergeCopy(ctx context.Context, directory string) error {
	source := newDatabase(l.config.FS, slog.New(slog.DiscardHandler))
	source.isReadOnly = true
	if err := source.open(directory); err != nil {
		return err
	}
	defer l.stream.RequestRelay()
	if err := errors.Join(l.copyEvents(ctx, source), source.close()); err != nil {
		return err
	}
	keptDirectory := fmt.Sprint(directory, mergedInfix, time.Now().UnixMilli())
	l.config.Logger.Info("merged a copy of the audit log", "directory", l.database.directory, "kept_directory", keptDirectory)
	return l.config.FS.Rename(directory, keptDirectory)
}

// copyEvents copies each origin up to its first unreadable event.
func (l *Log) copyEvents(ctx context.Context, source *database) error {
	var counts index.Cursors
	target, failure := l.database, source.runOperation(func(db *pebble.DB) (err error) {
		counts, err = readCounts(db)
		return err
	})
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
			if batch, err = source.readBatch(origin, copiedCount, min(count, copiedCount+maxEventsPerBatch)); len(batch.Events) == 0 {
				if !l.isOnIndexNode(ctx, origin, count) {
					failure = errors.Join(errUnreadableEvents, err)
				}
				break
			}
		}
	}
	return errors.Join(failure, ctx.Err(), target.sync())
}

// isOnIndexNode reports whether this node, which is no index node and so is never refilled, can do without count events of origin.
func (l *Log) isOnIndexNode(ctx context.Context, origin index.Origin, count uint64) bool {
	if l.config.Index.IsIndexNode() {
		return false
	}
	counts, _, err := l.reads.cursors(ctx, Stored, []index.Origin{origin})
	return err == nil && counts[origin] >= count
}
