package recording

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

const (
	// DefaultObjectDuration is the default of ArchiveConfig.ObjectDuration.
	DefaultObjectDuration = 5 * time.Minute
	comparisonInterval    = day
	// The archive's tasks run these numbers of times per ObjectDuration.
	pollsPerObject     = 60
	deletionsPerObject = 5
	minArchiveInterval = 100 * time.Millisecond
)

// ArchiveConfig configures the use of the archive.
type ArchiveConfig struct {
	// Archive is required. Run runs it.
	Archive *archive.Archive
	// ObjectDuration is the time between two uploads of a camera.
	ObjectDuration time.Duration
	// LocalRetention is the age at which archived frames leave the disks. Zero keeps them until their space is needed.
	LocalRetention time.Duration
	// MemoryBytes is archive.Uploader.MemoryBytes.
	MemoryBytes int64
	// CameraPrefix and the functions after it describe the control rows behind Config.FindCamera. They are required with a bucket.
	CameraPrefix string
	MergeCameras control.MergeFunc
	// NewPlaceholderOp returns the write of a row for a camera whose name and group are unknown.
	NewPlaceholderOp func(camera media.CameraID, now media.Timestamp) control.Op
	// MergeDrillCamera returns nil for a camera that is not to be added. knownBefore is that of archive.Policy.
	MergeDrillCamera func(current, drill control.Entry, knownBefore, now media.Timestamp) ([]byte, error)
	ReadOrigins      func() (Origins, error)
	// IsDrill reports whether the cluster is a declared drill. It is required with a bucket.
	IsDrill func() bool
}

func (s *Service) getArchiveInterval() time.Duration {
	return max(s.config.Archive.ObjectDuration/pollsPerObject, minArchiveInterval)
}

// runArchive runs each task in its own goroutine, since any of them may wait for the bucket or take hours.
func (s *Service) runArchive(ctx context.Context) {
	if node, _ := s.nodes.Get(s.self); node.VoterOnly {
		return // No node queries its index, for which its disk is not sized.
	}
	var group sync.WaitGroup
	defer group.Wait()
	a, config, pollInterval := s.archive, s.config.Archive, s.getArchiveInterval()
	slowInterval := max(config.ObjectDuration/deletionsPerObject, pollInterval)
	group.Go(func() { a.Run(ctx, pollInterval) })
	if !a.HasBucket() {
		return
	}
	for _, prefix := range s.listPolicyPrefixes() {
		stopWatch := s.config.Control.Watch(prefix, func(control.Update) { s.isPolicyUnchanged.Store(false) })
		context.AfterFunc(ctx, stopWatch)
	}
	group.Go(func() { s.runUploads(ctx) })
	group.Go(func() {
		// Expired parts of objects must not reappear until the first pass of retention.
		if policy, err := s.loadDeletionPolicy(ctx); err == nil {
			s.lastDeletionPolicy.CompareAndSwap(nil, &policy)
		}
	})
	isStarted := func() bool { return s.getArchiveRevision() != 0 }
	// It does no harm if two nodes run the maintainer's tasks for a while.
	isMaintainer := func() bool { return s.latest.Load().findArchiveMaintainer() == s.self }
	group.Go(func() {
		// If this waited for the bucket, nodes that change one at a time during an outage would all be new at its end.
		s.runArchiveTask(ctx, archiveTask{"check whether the nodes are a clone", pollInterval, true, isStarted, func() error { return s.registerInstallations(ctx) }})
	})
	for _, task := range []archiveTask{
		{"start the archive", pollInterval, true, s.mayStartArchive, func() error { return a.Start(ctx, s.getClusterTime()) }},
		// The errors of these two are those of a disk or an object, which have their own alarms.
		{"evict archived footage", pollInterval, false, isStarted, func() error { return a.Evict(ctx, config.LocalRetention, s.confirmArchived) }},
		{"inspect archived objects", pollInterval, false, isStarted, func() error { return a.InspectSuspects(ctx, s.readBackObjects) }},
		{"exchange holds and rules with the archive", pollInterval, true, func() bool { return isMaintainer() && s.isInLowestSubcluster() },
			func() error { return s.exchangePolicy(ctx) }},
		{"delete expired objects", slowInterval, true, func() bool { return isMaintainer() && (s.rules.Len() > 0 || a.HasUnfinishedDeletions()) },
			func() error { return a.DeleteExpired(ctx, s.loadConditionalPolicy) }},
		{"sample archived objects", slowInterval, true, isMaintainer, func() error { return a.SampleObject(s.getClusterTime()) }},
		{"compare the archive with its index", slowInterval, true, func() bool {
			status := a.GetStatus()
			return status.NeedsComparison || isMaintainer() && s.getClusterTime().Sub(status.ComparedAt).Abs() > comparisonInterval
		}, func() error { return a.Compare(ctx, s.getClusterTime(), s.readBackObjects) }},
	} {
		isDue := task.isDue
		task.isDue = func() bool { return a.GetStatus().IsReadable && isDue() }
		group.Go(func() { s.runArchiveTask(ctx, task) })
	}
}

// archiveTask is a step that runs at interval, while isDue.
type archiveTask struct {
	description string
	interval    time.Duration
	// raisesAlarm puts the error of the last run into the node's report.
	raisesAlarm bool
	isDue       func() bool
	run         func() error
}

func (s *Service) runArchiveTask(ctx context.Context, task archiveTask) {
	for hasFailed := false; wait.Sleep(ctx, task.interval) == nil; {
		var err error
		if task.isDue() {
			err = task.run()
		}
		if errors.Is(err, archive.ErrNoIndex) || errors.Is(err, control.ErrConflict) || ctx.Err() != nil {
			err = nil
		} else if err != nil && !hasFailed {
			s.config.Logger.Warn(task.description, "error", err)
		}
		// The lack of a quorum has its own alarm.
		if hasFailed = err != nil; hasFailed && task.raisesAlarm && !errors.Is(err, control.ErrUnavailable) {
			s.maintenanceErrors.Store(task.description, task.description+": "+err.Error())
		} else {
			s.maintenanceErrors.Delete(task.description)
		}
	}
}

// mayStartArchive reports whether the cluster had an archive before, or no node is restarting. Both holders of a frame would
// upload it while they get the setting in turn.
func (s *Service) mayStartArchive() bool {
	view := s.latest.Load()
	return s.getArchiveRevision() != 0 || view.participants != nil && !view.expectsNode
}

// isInLowestSubcluster reports whether no subcluster with a lower ID has a reachable node for recordings.
func (s *Service) isInLowestSubcluster() bool {
	own := s.getSubcluster()
	return !slices.ContainsFunc(s.nodes.List(), func(node control.NodeInfo) bool {
		return node.Subcluster < own && !node.VoterOnly && s.config.Mesh.IsReachable(node.ID)
	})
}

// installationReport describes the storage nodes of one subcluster.
type installationReport struct {
	Present map[control.NodeID]archive.Installation
	// IsSettled is set if every reachable node has answered, and no other is expected back.
	IsSettled bool
}

func (v *clusterView) reportInstallations() installationReport {
	report := installationReport{map[control.NodeID]archive.Installation{}, v.participants != nil && !v.expectsNode}
	for node, archived := range v.archiveReports {
		report.Present[node] = archived.NodeInstallation
	}
	return report
}

// registerInstallations judges a new node beside the nodes of all subclusters, since any original shows that the cluster is no clone.
func (s *Service) registerInstallations(ctx context.Context) error {
	if s.archive.HasInstallations(s.latest.Load().reportInstallations().Present) {
		return nil
	}
	reports, errs := s.endpoints.archive.installations.callAll(ctx, s.listSubclusters(), struct{}{})
	present, isSettled := map[control.NodeID]archive.Installation{}, true
	for _, report := range reports {
		maps.Copy(present, report.Present)
		isSettled = isSettled && report.IsSettled
	}
	for subcluster := range errs {
		isSettled = isSettled && s.isSubclusterDown(subcluster)
	}
	// The view of a moved node that started long before the others would otherwise decide as soon as they give it a quorum.
	hasMajority := 2*len(present) > len(control.FilterNodes(s.nodes.List(), func(node control.NodeInfo) bool { return !node.VoterOnly }))
	return s.archive.RegisterInstallations(ctx, present, hasMajority && isSettled)
}

// loadConditionalPolicy is an archive.PolicyLoader. AddHold writes lastHoldSchema, and commitChange the checkpoint.
func (s *Service) loadConditionalPolicy(ctx context.Context) (store.Policy, []control.Op, error) {
	entries, err := s.config.Control.Get(ctx, lastHoldSchema.Key(""), checkpointSchema.Key(""))
	if err != nil {
		return nil, nil, err
	}
	var conditions []control.Op
	for _, entry := range entries {
		conditions = append(conditions, control.Check(entry.Key, entry.Revision))
	}
	policy, err := s.loadDeletionPolicy(ctx)
	return policy, conditions, err
}

// CompareArchive makes the daily comparison of the archive with its index due now.
func (s *Service) CompareArchive(ctx context.Context) error {
	return s.administerArchive("compare", func() error { return s.archive.RequestComparison(ctx) })
}

// TakeOverArchive records an administrator's statement that the clusters from which this one was restored are gone. It
// merges their holds and rules. Their objects then expire, and replace local copies, like this cluster's own.
func (s *Service) TakeOverArchive(ctx context.Context) error {
	if s.archive.HasBucket() && s.config.Archive.IsDrill() {
		return fmt.Errorf("%w: a drill cannot take over the archive; if the cluster is gone, restore again without --drill", ErrInvalidArgument)
	}
	return s.administerArchive("take over", func() error {
		if err := s.archive.MergePolicies(ctx, true, s.mergePolicy); err != nil {
			return err
		}
		return s.addPlaceholderCameras(ctx)
	})
}

func (s *Service) administerArchive(verb string, run func() error) error {
	if !s.archive.HasBucket() {
		if s.getArchiveRevision() == 0 {
			return fmt.Errorf("%s the archive: %w: %w", verb, ErrInvalidArgument, archive.ErrNoBucket)
		}
		run = func() error { return archive.ErrNoBucket }
	}
	if err := run(); errors.Is(err, archive.ErrNothingInherited) {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	} else if err != nil {
		return fmt.Errorf("%s the archive: %w: %w", verb, ErrUnavailable, err)
	}
	return nil
}
