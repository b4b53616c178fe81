package restore

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/diskcall"
	"example.com/fieldcam/internal/wait"
)

const (
	// maxConcurrentReads bounds the memory of a start, which reads the whole state from each data directory.
	maxConcurrentReads = 4
	copyPollInterval   = 2 * time.Millisecond
	// Writes take at most 1/pauseFactor of the time, averaged over burstWindow. Only a sustained series of commits, such as the
	// takeovers of a large fleet, therefore delays a copy, and by at most maxPause.
	pauseFactor, burstWindow, maxPause = 50, time.Minute, 10 * time.Second
	retryInterval                      = time.Second
)

// errStateReplaced cancels a write, because the node has just followed a restore or left a fork.
var errStateReplaced = errors.New("the control state has been replaced")

// IsCopied excludes the cluster's keys and the pause of deletion, which a restore writes itself.
func IsCopied(key string) bool {
	return key != control.ClusterRecordKey && key != control.RestoreSchema.Key("")
}

// CopiesConfig configures Copies. ReadNewest needs only Codec and Directories.
type CopiesConfig struct {
	Codec       statedir.CopyCodec
	Directories []string
	// CheckMount, unless nil, fails for a data directory that may be a mount point without its disk.
	CheckMount func(dataDirectory string) error
	Mirror     *control.Mirror
	// Merge commits the facts of a copy from another lineage.
	Merge  func(context.Context, control.Update) error
	Logger *slog.Logger
}

// Copies keeps a copy of the control state, without the cluster's keys, in each data directory. A quarantined cluster writes a second
// file, so that the first keeps the real cluster's changes until a promotion.
type Copies struct {
	config      CopiesConfig
	directories []*copyDirectory
	mergeMutex  sync.Mutex
	// mergedDigest is that of the last merged copy and the lineage that received it. A node's disks usually have equal copies.
	mergedDigest uint64
}

// copyDirectory has a goroutine of its own, so that a stalled disk delays no other.
type copyDirectory struct {
	path          string
	disk          diskcall.Disk
	urgent        chan struct{}
	savedRevision atomic.Int64
	// mergedLineage is the lineage that includes the facts of both files, whose state may therefore replace them.
	mergedLineage atomic.Int64
}

// NewCopies does no I/O.
func NewCopies(config CopiesConfig) *Copies {
	c := &Copies{config: config}
	for _, path := range config.Directories {
		c.directories = append(c.directories, &copyDirectory{path: path, disk: diskcall.Disk{Timeout: diskcall.DefaultTimeout}, urgent: make(chan struct{}, 1)})
	}
	return c
}

// accessDirectory runs call within the disk's timeout, unless the directory lacks its disk.
func accessDirectory[T any](c *Copies, directory *copyDirectory, call func() (T, error)) (T, error) {
	return diskcall.RunCall(&directory.disk, func() (zero T, _ error) {
		if c.config.CheckMount != nil {
			if err := c.config.CheckMount(directory.path); err != nil {
				directory.mergedLineage.Store(-1) // The disk that returns may have another copy.
				return zero, err
			}
		}
		return call()
	}, nil)
}

// readCopies leaves out a file that is absent or damaged.
func (c *Copies) readCopies(directory *copyDirectory) ([]control.Update, error) {
	return accessDirectory(c, directory, func() (snapshots []control.Update, _ error) {
		for _, codec := range []statedir.CopyCodec{c.config.Codec, c.config.Codec.ForQuarantine()} {
			if snapshot, err := codec.Read(directory.path); err == nil {
				snapshots = append(snapshots, snapshot)
			} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statedir.ErrDamaged) {
				return nil, err
			}
		}
		return snapshots, nil
	})
}

func (c *Copies) visitDirectories(visit func(*copyDirectory) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for _, directory := range c.directories {
		group.Go(func() error { return visit(directory) })
	}
	return group.Wait()
}

// ReadNewest returns the readable copy with the highest revision, or revision 0.
func (c *Copies) ReadNewest() (newest control.Update) {
	var mutex sync.Mutex
	_ = c.visitDirectories(func(directory *copyDirectory) error {
		snapshots, err := c.readCopies(directory)
		mutex.Lock()
		defer mutex.Unlock()
		for _, snapshot := range snapshots {
			if snapshot.Revision > newest.Revision {
				newest = snapshot
			}
		}
		return err
	})
	return newest
}

// RemoveIf deletes the copies of each directory that has one for which isOutdated reports true.
func (c *Copies) RemoveIf(isOutdated func(control.Update) bool) error {
	return c.visitDirectories(func(directory *copyDirectory) error {
		snapshots, err := c.readCopies(directory)
		if slices.ContainsFunc(snapshots, isOutdated) {
			_, err = accessDirectory(c, directory, func() (any, error) {
				return nil, errors.Join(c.config.Codec.Remove(directory.path), c.config.Codec.ForQuarantine().Remove(directory.path))
			})
		}
		return err
	})
}

// Start first merges the copies, so that a node serves no request from a state older than its disks'. Tasks then keep them current.
func (c *Copies) Start(ctx context.Context, tasks *sync.WaitGroup, isQuarantined func() bool) {
	_ = c.visitDirectories(func(directory *copyDirectory) error {
		// keepCurrent retries and logs other errors, so that a failed disk does not keep the node down.
		for err := control.ErrUnavailable; errors.Is(err, control.ErrUnavailable) && ctx.Err() == nil; {
			err = c.mergeIfRestored(ctx, directory)
		}
		tasks.Go(func() { c.keepCurrent(ctx, directory, isQuarantined) })
		return nil
	})
}

func (c *Copies) keepCurrent(ctx context.Context, directory *copyDirectory, isQuarantined func() bool) {
	warnings, changes := rate.Sometimes{Interval: maxPause}, c.config.Mirror.NewTracker()
	mayHaveSecondFile := true
	// A writer's first write replaces its file, and a cluster leaves quarantine only once, so they can share the tracker.
	writers := map[bool]*statedir.CopyWriter{false: c.config.Codec.NewWriter(directory.path), true: c.config.Codec.ForQuarantine().NewWriter(directory.path)}
	for nextCopy := (time.Time{}); c.config.Mirror.WaitForRevision(ctx, control.Revision(directory.savedRevision.Load()+1)) == nil && ctx.Err() == nil; {
		start := time.Now()
		err := c.mergeIfRestored(ctx, directory)
		if isQuarantined := isQuarantined(); err == nil {
			if err = c.saveCopy(directory, writers[isQuarantined], changes); err == nil && !isQuarantined && mayHaveSecondFile {
				_, err = accessDirectory(c, directory, func() (any, error) { return nil, c.config.Codec.ForQuarantine().Remove(directory.path) })
				mayHaveSecondFile = err != nil
			}
		}
		pause := min(max(nextCopy.Sub(start), -burstWindow)+time.Since(start)*pauseFactor, maxPause)
		if nextCopy = start.Add(pause); err != nil && ctx.Err() == nil && !errors.Is(err, errStateReplaced) {
			pause = retryInterval
			warnings.Do(func() {
				c.config.Logger.Error("cannot copy the control state", "data_directory", directory.path, "error", err)
			})
		}
		select {
		case <-time.After(pause):
		case <-directory.urgent:
		case <-ctx.Done():
		}
	}
}

func (c *Copies) saveCopy(directory *copyDirectory, writer *statedir.CopyWriter, changes *control.Tracker) error {
	if int64(c.config.Mirror.Revision()) <= directory.savedRevision.Load() {
		return nil
	}
	revision, err := accessDirectory(c, directory, func() (revision int64, err error) {
		err = writer.Save(func(needsAll bool) (control.Update, bool, error) {
			next, isComplete := changes.Take(needsAll)
			if revision = int64(next.Revision); revision>>control.LineageShift != directory.mergedLineage.Load() || revision < directory.savedRevision.Load() {
				return next, false, errStateReplaced
			}
			next.Entries = slices.DeleteFunc(next.Entries, func(entry control.Entry) bool { return !IsCopied(entry.Key) })
			return next, isComplete, nil
		})
		return revision, err
	})
	if err == nil {
		directory.savedRevision.Store(revision)
	}
	return err
}

func (c *Copies) mergeIfRestored(ctx context.Context, directory *copyDirectory) error {
	if int64(c.config.Mirror.Revision()>>control.LineageShift) == directory.mergedLineage.Load() {
		return nil
	}
	own := c.config.Mirror.Collect(control.SeedSchema.Prefix)
	ownSeed := control.FindSeed(own.Entries)
	snapshots, err := c.readCopies(directory)
	if err != nil {
		return err
	}
	c.mergeMutex.Lock()
	defer c.mergeMutex.Unlock()
	for _, snapshot := range snapshots {
		if isSameHistory(snapshot, own) {
			// A node that starts from an old state_directory must not replace a newer copy.
			directory.savedRevision.Store(max(directory.savedRevision.Load(), int64(snapshot.Revision)))
			continue
		}
		digest := xxhash.Sum64String(ownSeed.Name)
		for _, entry := range snapshot.Entries {
			digest += xxhash.Sum64String(entry.Key + string(entry.Value))
		}
		if digest != c.mergedDigest {
			if err := c.config.Merge(ctx, snapshot); err != nil {
				return err
			}
			c.mergedDigest = digest
			c.config.Logger.Info("merged a copy of the control state from another restore", "data_directory", directory.path)
		}
	}
	directory.mergedLineage.Store(int64(own.Revision >> control.LineageShift))
	return nil
}

// WaitForRevision waits until one data directory has revision.
func (c *Copies) WaitForRevision(ctx context.Context, revision control.Revision) (err error) {
	for _, directory := range c.directories {
		wait.Notify(directory.urgent)
	}
	for err == nil && !slices.ContainsFunc(c.directories, func(d *copyDirectory) bool { return d.savedRevision.Load() >= int64(revision) }) {
		err = wait.Sleep(ctx, copyPollInterval)
	}
	return err
}
