package recording

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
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
	// CameraPrefix and MergeCameras describe the control rows behind Config.FindCamera. They are required with a bucket.
	CameraPrefix string
	MergeCameras control.MergeFunc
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
	group.Go(func() { s.runUploads(ctx) })
	group.Go(func() {
		// Expired parts of objects must not reappear until the first pass of retention.
		if policy, err := s.loadDeletionPolicy(ctx); err == nil {
			s.lastDeletionPolicy.CompareAndSwap(nil, &policy)
		}
	})
	repeat := func(description string, interval time.Duration, isDue func() bool, run func() error) {
		group.Go(func() {
			for hasFailed := false; wait.Sleep(ctx, interval) == nil; {
				if !a.GetStatus().IsReadable || !isDue() {
					continue
				}
				err := run()
				if errors.Is(err, archive.ErrNoIndex) || ctx.Err() != nil {
					continue
				} else if err != nil && !hasFailed {
					s.config.Logger.Warn(description, "error", err)
				}
				hasFailed = err != nil
			}
		})
	}
	isStarted := func() bool { return s.getArchiveRevision() != 0 }
	repeat("start the archive", pollInterval, s.mayStartArchive, func() error { return a.Start(ctx, s.getClusterTime()) })
	repeat("evict archived footage", pollInterval, isStarted, func() error { return a.Evict(ctx, config.LocalRetention) })
	repeat("inspect archived objects", pollInterval, isStarted, func() error { return a.InspectSuspects(ctx, s.readBackObjects) })
	// The other tasks need only one node. It does no harm if two run them for a while.
	isMaintainer := func() bool { return s.latest.Load().findArchiveMaintainer() == s.self }
	repeat("exchange holds and rules with the archive", pollInterval, isMaintainer, func() error { return s.exchangePolicy(ctx) })
	repeat("delete expired objects", slowInterval, func() bool { return isMaintainer() && s.rules.Len() > 0 },
		func() error { return a.DeleteExpired(ctx, s.loadConditionalPolicy) })
	repeat("sample archived objects", slowInterval, isMaintainer, func() error { return a.SampleObject(s.getClusterTime()) })
	repeat("compare the archive with its index", slowInterval, func() bool {
		status := a.GetStatus()
		return status.NeedsComparison || isMaintainer() && s.getClusterTime().Sub(status.ComparedAt).Abs() > comparisonInterval
	}, func() error { return a.Compare(ctx, s.getClusterTime(), s.readBackObjects) })
}

// mayStartArchive reports whether the cluster had an archive before, or every running node is of a release that reads one.
func (s *Service) mayStartArchive() bool {
	if s.getArchiveRevision() != 0 {
		return true
	}
	view := s.latest.Load()
	for _, report := range view.archiveReports {
		if !report.IsSupported {
			return false
		}
	}
	return view.participants != nil && !view.expectsNode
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
	return s.administerArchive("take over", func() error { return s.archive.MergePolicies(ctx, true, s.mergePolicy) })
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
