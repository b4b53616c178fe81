package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/wait"
)

// catchUp brings the node up to date with a quorum, once, and then closes c.catchUpDone.
func (c *Cluster) catchUp(ctx context.Context) {
	copied := c.copies.ReadNewest()
	for {
		err := control.ErrUnavailable
		if c.HasQuorum() && c.store.isVerified() {
			err = c.publishSelf(ctx)
		}
		// A disk from before the second voter has a quorum by itself. Only the data directories can show its age.
		isOutdated := err == nil && len(c.supervisor.local.getStatus().View.ListVoterNames()) == 1 &&
			copied.Revision > c.store.mirror.Revision()
		if c.supervisor.isBehindCopies.Store(isOutdated); isOutdated {
			err = control.ErrUnavailable
		}
		if err == nil {
			err = c.store.adoptCopyIfAhead(copied)
		}
		if err == nil {
			err = c.mergeFork(ctx)
		}
		if err == nil {
			c.hasStartedCopies.Store(true)
			c.copies.Start(ctx, &c.tasks, c.IsQuarantined)
		}
		if err == nil || errors.Is(err, errDuplicateNode) {
			c.catchUpError = err
			close(c.catchUpDone)
			return
		}
		if wait.Sleep(ctx, minRoundInterval) != nil {
			return
		}
	}
}

// publishPeriodically commits what commands have saved without a quorum, and rewrites this node's row after a restore has
// replaced it, until ctx ends or another host replaces the node.
func (c *Cluster) publishPeriodically(ctx context.Context) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for publishedLineage := c.store.getLineage(); wait.Sleep(ctx, saveInterval) == nil; {
		if row, _ := c.store.nodes.Get(c.Self().ID); c.HasCaughtUp() && c.isReplacedBy(row) {
			c.replaced <- c.newDuplicateNodeError(row)
			return
		}
		if !c.HasCaughtUp() || !c.HasQuorum() {
			continue
		}
		var err error
		if lineage := c.store.getLineage(); lineage != publishedLineage {
			if err = c.publishSelf(ctx); err == nil {
				publishedLineage = lineage
			}
		}
		err = errors.Join(err, c.directory.CommitPendingOps(func(op control.Op) error {
			_, err := c.store.Commit(ctx, op)
			return err
		}))
		if err != nil && ctx.Err() == nil {
			warnings.Do(func() {
				c.config.Logger.Warn("cannot publish this node's row or saved audit events; retrying", "error", err)
			})
		}
	}
}

// WaitUntilCaughtUp waits until this process has had the current control state once. Before that, Store and Nodes
// show the state on a disk that may be old, from which no camera or user may be authorized.
func (c *Cluster) WaitUntilCaughtUp(ctx context.Context) error {
	select {
	case <-c.catchUpDone:
		return c.catchUpError
	case <-c.removed:
		return ErrRemoved
	case <-ctx.Done():
		return ctx.Err()
	}
}

// HasCaughtUp reports whether WaitUntilCaughtUp would succeed at once.
func (c *Cluster) HasCaughtUp() bool { return isClosed(c.catchUpDone) && c.catchUpError == nil }

func (c *Cluster) waitUntilStarted(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.WaitUntilCaughtUp(waiting); err != nil && waiting.Err() == nil {
		return err
	}
	for !c.supervisor.converged.Load() && waiting.Err() == nil {
		time.Sleep(minRoundInterval)
	}
	return ctx.Err()
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// DescribeRecovery tells the operator which nodes a cluster with no quorum needs, and how to go on without them.
// It is empty while the operator has nothing to do.
func (c *Cluster) DescribeRecovery() string { return c.supervisor.describeRecovery() }

func (s *supervisor) describeRecovery() string {
	const command = "stop one running node, run `fieldcam cluster restore` on it, start it again, and run `fieldcam cluster promote` there."
	if self, _ := s.store.nodes.Get(s.store.endpoints.self); s.store.isAheadOfEtcd() {
		return fmt.Sprintf("The voters have lost confirmed changes that %[1]s still has, so deletion is paused. "+
			"Stop all nodes, run `fieldcam cluster restore` on %[1]s, start it, run `fieldcam cluster promote` there, and then start the others.", self.Name)
	}
	if s.isBehindCopies.Load() {
		return "Its state_directory is older than its data directories. Start the other nodes. To go on without them, " + command
	}
	missing := s.missingNodes.Load()
	if missing == nil || s.store.endpoints.hasQuorum() {
		return ""
	}
	if others := s.prober.findFailedNodes(pki.ErrOtherRelease); len(others) > 0 {
		return "Another release of fieldcam runs on " + s.formatNodeNames(slices.Sorted(maps.Keys(others))) +
			". Stop all nodes, and start them with the same release."
	}
	if restored := s.prober.findFailedNodes(errPeerQuarantined); len(restored) > 0 {
		return "A restored cluster is in quarantine on " + s.formatNodeNames(slices.Sorted(maps.Keys(restored))) +
			". Unless it is a drill, run `fieldcam cluster promote` there."
	}
	var diskFaults []string
	for _, node := range s.store.nodes.List() {
		if cause := (*s.statuses.Load())[node.ID].DiskError; cause != "" {
			diskFaults = append(diskFaults, fmt.Sprintf("%s (%s)", node.Name, cause))
		}
	}
	if len(diskFaults) > 0 {
		return "First free space on, or replace, the disk of " + strings.Join(diskFaults, ", ") + "."
	}
	if len(*missing) == 0 {
		return "The nodes that answer have not elected a leader. If that lasts, " + command
	}
	return fmt.Sprintf("The cluster is waiting for %[1]s. To go on without %[1]s, %s", s.formatNodeNames(*missing), command)
}

func (s *supervisor) formatNodeNames(ids []control.NodeID) string {
	var names []string
	for _, id := range ids {
		name := "node " + id.String()
		if node, listed := s.store.nodes.Get(id); listed {
			name = node.Name
		}
		names = append(names, name)
	}
	return strings.Join(names, ", ")
}
