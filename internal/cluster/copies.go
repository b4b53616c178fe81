package cluster

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/diskcall"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// maxConcurrentReads bounds the memory of a start, which reads the whole state from each data directory.
	maxConcurrentReads = 4
	copyPollInterval   = 2 * time.Millisecond
	// copyBurstWindow is the idle time that counts toward later pauses. Only a sustained series of commits,
	// such as the takeovers of a large fleet, therefore delays a copy.
	copyBurstWindow = time.Minute
	// copyRefreshInterval bounds the age of statedir.Copy.InUseAt in a cluster that commits nothing.
	copyRefreshInterval = time.Minute
)

// errStateReplaced cancels a write, because the node has just followed a restore or left a fork.
var errStateReplaced = errors.New("the control state has been replaced")

// stateCopies keeps a copy of the control state, without the cluster's keys, in each data directory.
type stateCopies struct {
	config      Config
	store       *store
	codec       statedir.CopyCodec
	directories []*copyDirectory
	isStarted   atomic.Bool
	// refreshInterval is a time.Duration.
	refreshInterval atomic.Int64

	// mutex serializes merges.
	mutex sync.Mutex
}

// copyDirectory has a goroutine of its own, so that a stalled disk delays no other.
type copyDirectory struct {
	path           string
	disk           diskcall.Disk
	urgent         chan struct{}
	writer         *statedir.CopyWriter
	unsavedChanges *control.Tracker
	savedRevision  atomic.Int64
	// mergedLineage is the lineage that includes the file's changes, whose state may therefore replace it.
	mergedLineage atomic.Int64
}

func (d *copyDirectory) isMergedInto(revision control.Revision) bool {
	return int64(member.GetLineage(revision)) == d.mergedLineage.Load()
}

func newStateCopies(config Config, store *store) (*stateCopies, error) {
	codec, err := statedir.NewCopyCodec(store.secrets.SignInKey)
	copies := &stateCopies{config: config, store: store, codec: codec}
	copies.refreshInterval.Store(int64(copyRefreshInterval))
	for _, path := range config.Node.Storage.DataDirectories {
		copies.directories = append(copies.directories, &copyDirectory{
			path: path, disk: diskcall.Disk{Timeout: diskcall.DefaultTimeout}, urgent: make(chan struct{}, 1),
			writer: codec.NewWriter(path), unsavedChanges: store.mirror.NewTracker(),
		})
	}
	return copies, err
}

// accessDirectory runs call within the disk's timeout, unless the directory lacks its disk.
func accessDirectory[T any](c *stateCopies, directory *copyDirectory, call func() (T, error)) (T, error) {
	return diskcall.RunCall(&directory.disk, func() (zero T, _ error) {
		if c.config.CheckMount != nil {
			if err := c.config.CheckMount(directory.path); err != nil {
				directory.mergedLineage.Store(-1)    // The disk that returns may have another copy.
				return zero, errors.New(err.Error()) // It must not match fs.ErrNotExist, which means that there is no copy.
			}
		}
		return call()
	}, nil)
}

func (c *stateCopies) readCopy(directory *copyDirectory) (statedir.Copy, error) {
	return accessDirectory(c, directory, func() (statedir.Copy, error) { return c.codec.Read(directory.path) })
}

func (c *stateCopies) modifyCopy(directory *copyDirectory, modify func() error) error {
	_, err := accessDirectory(c, directory, func() (struct{}, error) { return struct{}{}, modify() })
	return err
}

// visitDirectories calls visit for each directory, on up to maxConcurrentReads goroutines, and waits for them.
func (c *stateCopies) visitDirectories(visit func(*copyDirectory)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for _, directory := range c.directories {
		group.Go(func() error {
			visit(directory)
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
}

func (c *stateCopies) readNewestCopy() (newest control.Update) {
	var mutex sync.Mutex
	c.visitDirectories(func(directory *copyDirectory) {
		snapshot, _ := c.readCopy(directory) // An unreadable copy has revision 0.
		mutex.Lock()
		defer mutex.Unlock()
		if snapshot.Revision > newest.Revision {
			newest = snapshot.Update
		}
	})
	return newest
}

// start first merges the copies, so that a node serves no request from a state older than its disks'.
func (c *stateCopies) start(ctx context.Context, tasks *sync.WaitGroup) {
	c.isStarted.Store(true)
	c.visitDirectories(func(directory *copyDirectory) {
		// keepCurrent retries and logs other errors, so that a failed disk does not keep the node down.
		for err := control.ErrUnavailable; errors.Is(err, control.ErrUnavailable) && ctx.Err() == nil; {
			err = c.mergeIfRestored(ctx, directory)
		}
		tasks.Go(func() { c.keepCurrent(ctx, directory) })
	})
}

func (c *stateCopies) keepCurrent(ctx context.Context, directory *copyDirectory) {
	warnings := rate.Sometimes{Interval: warningInterval}
	var nextCopy time.Time
	for ctx.Err() == nil {
		waitCtx, cancel := context.WithTimeout(ctx, time.Duration(c.refreshInterval.Load()))
		isRefresh := c.store.mirror.WaitForRevision(waitCtx, control.Revision(directory.savedRevision.Load()+1)) != nil
		cancel()
		if ctx.Err() != nil || isRefresh && !c.store.endpoints.hasQuorum() {
			continue
		}
		start := time.Now()
		err := c.saveCopy(ctx, directory, isRefresh)
		pause := min(max(nextCopy.Sub(start), -copyBurstWindow)+time.Since(start)*saveIntervalFactor, maxSaveInterval)
		nextCopy = start.Add(pause)
		if err != nil && ctx.Err() == nil {
			pause = saveInterval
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

// saveCopy writes a state that is newer than the directory's. With isRefresh it also writes the same revision again, to renew InUseAt.
func (c *stateCopies) saveCopy(ctx context.Context, directory *copyDirectory, isRefresh bool) error {
	if err := c.mergeIfRestored(ctx, directory); err != nil {
		return err
	}
	canReplace := func(revision control.Revision) bool {
		return directory.isMergedInto(revision) && int64(revision) >= directory.savedRevision.Load()
	}
	if revision := c.store.mirror.Revision(); !canReplace(revision) || int64(revision) == directory.savedRevision.Load() && !isRefresh {
		return nil
	}
	revision, err := accessDirectory(c, directory, func() (revision control.Revision, err error) {
		err = directory.writer.Save(func(needsAll bool) (next statedir.Copy, isComplete bool, _ error) {
			if c.store.endpoints.hasSeenLeader() {
				next.InUseAt = media.NewTimestamp(c.store.endpoints.getLeaderSeenAt())
			}
			if next.Update, isComplete = directory.unsavedChanges.Take(needsAll); !canReplace(next.Revision) {
				return next, false, errStateReplaced
			}
			revision, next.Entries = next.Revision, slices.DeleteFunc(next.Entries, func(entry control.Entry) bool { return !isCopied(entry.Key) })
			return next, isComplete, nil
		})
		return revision, err
	})
	if errors.Is(err, errStateReplaced) {
		return nil
	} else if err == nil {
		directory.savedRevision.Store(int64(revision))
	}
	return err
}

func (c *stateCopies) mergeIfRestored(ctx context.Context, directory *copyDirectory) error {
	lineage := c.store.getLineageState()
	if int64(lineage.Number) == directory.mergedLineage.Load() {
		return nil
	}
	var surviving *stateHistory
	snapshot, err := c.readCopy(directory)
	if err == nil {
		surviving, err = readHistory(snapshot.Update)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, statedir.ErrDamaged):
	case err != nil:
		return err
	case member.GetLineage(snapshot.Revision) == lineage.Number && surviving.restoreIDs[lineage.Number] == lineage.RestoreID:
		// A node that starts from an old state_directory must not replace a newer copy.
		directory.savedRevision.Store(int64(snapshot.Revision))
	default:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		surviving.inUseAt = max(surviving.inUseAt, snapshot.InUseAt)
		if err := mergeSurvivingState(ctx, c.store, surviving, c.config); err != nil {
			return err
		}
		c.config.Logger.Info("merged the control state from before the restore", "data_directory", directory.path)
	}
	directory.mergedLineage.Store(int64(lineage.Number))
	return nil
}

// isCopied excludes the cluster's keys and the mark of an unconfirmed restore, which a restore writes itself.
func isCopied(key string) bool {
	return key != clusterSchema.Key(clusterRecordName) && key != control.RestoreSchema.Key("")
}

// WaitUntilCopied waits until a data directory of this node has every commit that preceded the call. It
// proves nothing about the other nodes, which write their copies when they receive a commit.
func (c *Cluster) WaitUntilCopied(ctx context.Context) error {
	if !c.HasQuorum() {
		return control.ErrUnavailable
	}
	err := c.store.Sync(ctx)
	revision := int64(c.store.mirror.Revision())
	for _, directory := range c.copies.directories {
		wait.Notify(directory.urgent)
	}
	isCurrent := func(directory *copyDirectory) bool { return directory.savedRevision.Load() >= revision }
	for err == nil && !slices.ContainsFunc(c.copies.directories, isCurrent) {
		err = wait.Sleep(ctx, copyPollInterval)
	}
	return err
}
