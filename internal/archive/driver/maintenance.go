package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/wait"
)

const (
	// DefaultObjectDuration is the default of Settings.ObjectDuration.
	DefaultObjectDuration = 5 * time.Minute
	comparisonInterval    = 24 * time.Hour
	// The archive's tasks run these numbers of times per ObjectDuration.
	pollsPerObject     = 60
	deletionsPerObject = 5
	minArchiveInterval = 100 * time.Millisecond
)

// Settings configures the use of the archive.
type Settings struct {
	// Archive is required. Run runs it.
	Archive *archive.Archive
	// ObjectDuration is the time between two uploads of a camera.
	ObjectDuration time.Duration
	// LocalRetention is the age at which archived frames leave the disks. Zero keeps them until their space is needed.
	LocalRetention time.Duration
	// MemoryBytes is archive.Uploader.MemoryBytes.
	MemoryBytes int64
	// CameraPrefix is that of the control rows behind Config.FindCamera. It and the functions after it are required with a bucket.
	CameraPrefix string
	MergePolicy  archive.MergeFunc
	// NewPlaceholderOp returns the write of a row for a camera whose name and group are unknown.
	NewPlaceholderOp func(camera media.CameraID, now media.Timestamp) control.Op
}

func (d *Driver) getPollInterval() time.Duration {
	return max(d.config.Settings.ObjectDuration/pollsPerObject, minArchiveInterval)
}

// Run runs each task in its own goroutine, since any of them may wait for the bucket or take hours.
func (d *Driver) Run(ctx context.Context) {
	context.AfterFunc(ctx, d.stopWatch)
	if node, _ := d.nodes.Get(d.self); node.VoterOnly {
		return // No node queries its index, for which its disk is not sized.
	}
	var group sync.WaitGroup
	defer group.Wait()
	a, config, pollInterval := d.archive, d.config.Settings, d.getPollInterval()
	slowInterval := max(config.ObjectDuration/deletionsPerObject, pollInterval)
	group.Go(func() { a.Run(ctx, pollInterval) })
	if !a.HasBucket() {
		return
	}
	for _, prefix := range d.listPolicyPrefixes() {
		stopWatch := d.config.Control.Watch(prefix, func(control.Update) { d.isPolicyUnchanged.Store(false) })
		context.AfterFunc(ctx, stopWatch)
	}
	group.Go(func() { d.runUploads(ctx) })
	group.Go(func() { d.retention.LoadHiddenExpiry(ctx) })
	isStarted := func() bool { return d.GetRevision() != 0 }
	// It does no harm if two nodes run the maintainer's tasks for a while.
	isMaintainer := func() bool { return d.config.GetComparison().FindMaintainer() == d.self }
	// A quarantined cluster runs only the first readingTaskCount tasks.
	const readingTaskCount = 2
	for index, task := range []task{
		{"start the archive", pollInterval, true, d.mayStartArchive, func() error { return a.Start(ctx, d.retention.GetClusterTime()) }},
		{"exchange holds and rules with the archive", pollInterval, true, func() bool { return isMaintainer() && d.isInLowestSubcluster() },
			func() error { return d.ExchangePolicy(ctx) }},
		// The errors of these two are those of a disk or an object, which have their own alarms.
		{"evict archived footage", pollInterval, false, isStarted, func() error { return a.Evict(ctx, config.LocalRetention, d.confirmArchived) }},
		{"inspect archived objects", pollInterval, false, isStarted, func() error { return a.InspectSuspects(ctx, d.readBackObjects) }},
		{"delete expired objects", slowInterval, true, func() bool { return isMaintainer() && (d.retention.HasRules() || a.HasUnfinishedDeletions()) },
			func() error { return a.DeleteExpired(ctx, d.retention.LoadConditionalPolicy) }},
		{"sample archived objects", slowInterval, true, isMaintainer, func() error { return a.SampleObject(d.retention.GetClusterTime()) }},
		{"compare the archive with its index", slowInterval, true, func() bool {
			status := a.GetStatus()
			return status.NeedsComparison || isMaintainer() && d.retention.GetClusterTime().Sub(status.ComparedAt).Abs() > comparisonInterval
		}, func() error { return a.Compare(ctx, d.retention.GetClusterTime(), d.readBackObjects) }},
	} {
		isDue := task.isDue
		task.isDue = func() bool {
			return a.GetStatus().IsReadable && (index < readingTaskCount || !a.IsQuarantined()) && isDue()
		}
		group.Go(func() { d.runTask(ctx, task) })
	}
}

// task is a step that runs at interval, while isDue.
type task struct {
	description string
	interval    time.Duration
	// raisesAlarm puts the error of the last run into the node's report.
	raisesAlarm bool
	isDue       func() bool
	run         func() error
}

func (d *Driver) runTask(ctx context.Context, task task) {
	for hasFailed := false; wait.Sleep(ctx, task.interval) == nil; {
		var err error
		if task.isDue() {
			err = task.run()
		}
		if errors.Is(err, archive.ErrNoIndex) || errors.Is(err, control.ErrConflict) || ctx.Err() != nil {
			err = nil
		} else if err != nil && !hasFailed {
			d.config.Logger.Warn(task.description, "error", err)
		}
		// The lack of a quorum has its own alarm.
		if hasFailed = err != nil; hasFailed && task.raisesAlarm && !errors.Is(err, control.ErrUnavailable) {
			d.maintenanceErrors.Store(task.description, task.description+": "+err.Error())
		} else {
			d.maintenanceErrors.Delete(task.description)
		}
	}
}

// mayStartArchive reports whether the cluster had an archive before, or no node is restarting. Both holders of a frame would
// upload it while they get the setting in turn.
func (d *Driver) mayStartArchive() bool {
	view := d.config.GetComparison()
	return d.GetRevision() != 0 || view.IsSettled
}

// isInLowestSubcluster reports whether no subcluster with a lower ID has a reachable node for recordings.
func (d *Driver) isInLowestSubcluster() bool {
	own := d.peers.GetSubcluster()
	return !slices.ContainsFunc(d.nodes.List(), func(node control.NodeInfo) bool {
		return node.Subcluster < own && !node.VoterOnly && d.config.Mesh.IsReachable(node.ID)
	})
}

// CompareArchive makes the daily comparison of the archive with its index due now.
func (d *Driver) CompareArchive(ctx context.Context) error {
	return d.administerArchive("compare", func() error { return d.archive.RequestComparison(ctx) })
}

// TakeOverArchive records an administrator's statement that the clusters from which this one was restored are gone. It
// merges their holds and rules. Their objects then expire, and replace local copies, like this cluster's own.
func (d *Driver) TakeOverArchive(ctx context.Context) error {
	return d.administerArchive("take over", func() error {
		if err := d.archive.MergePolicies(ctx, true, d.config.Settings.MergePolicy); err != nil {
			return err
		}
		return d.addPlaceholderCameras(ctx)
	})
}

func (d *Driver) administerArchive(verb string, run func() error) error {
	if d.archive.IsQuarantined() {
		return fmt.Errorf("%s the archive: %w: %w", verb, footage.ErrInvalidArgument, restore.ErrQuarantined)
	}
	if !d.archive.HasBucket() {
		if d.GetRevision() == 0 {
			return fmt.Errorf("%s the archive: %w: %w", verb, footage.ErrInvalidArgument, archive.ErrNoBucket)
		}
		run = func() error { return archive.ErrNoBucket }
	}
	if err := run(); errors.Is(err, archive.ErrNothingInherited) {
		return fmt.Errorf("%w: %w", footage.ErrInvalidArgument, err)
	} else if err != nil {
		return fmt.Errorf("%s the archive: %w: %w", verb, footage.ErrUnavailable, err)
	}
	return nil
}
