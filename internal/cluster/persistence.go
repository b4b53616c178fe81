package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/cluster/voters"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/wait"
)

const (
	saveInterval = time.Second
	// A large state is saved less often, so that saving takes at most 1/saveIntervalFactor of the time.
	saveIntervalFactor = 50
	maxSaveInterval    = 10 * time.Second
)

// persistPeriodically keeps the control directory current until ctx ends.
func (c *Cluster) persistPeriodically(ctx context.Context) {
	warnings := rate.Sometimes{Interval: warningInterval}
	// A change to the nodes is saved at once, because a restart looks for its peers among them.
	nodesChanged := make(chan struct{}, 1)
	defer c.store.Watch(control.NodeSchema.Prefix, func(control.Update) { wait.Notify(nodesChanged) })()
	var nextStateSave time.Time
	for {
		reserved, err := c.directory.AdjustReserve()
		c.metrics.spaceReserved.Set(convertToGauge(reserved))
		err = errors.Join(err, c.renewCertificates())
		if start := time.Now(); start.After(nextStateSave) {
			err = errors.Join(err, c.saveState())
			nextStateSave = start.Add(min(time.Since(start)*saveIntervalFactor, maxSaveInterval))
		}
		if err != nil {
			c.metrics.diskErrors.Inc()
			warnings.Do(func() { c.config.Logger.Error("cannot update the control directory", "error", err) })
		}
		select {
		case <-time.After(saveInterval):
		case <-nodesChanged:
			nextStateSave = time.Time{}
		case <-ctx.Done():
			return
		}
	}
}

// saveState writes the copy of the control state, from which the node starts without a quorum.
func (c *Cluster) saveState() error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if c.store.mirror.Revision() == c.savedRevision {
		return nil
	}
	state := c.store.describeState()
	state.JoinRevision = control.Revision(c.store.joinRevision.Load())
	revision, err := c.directory.SaveState(state, c.unsavedChanges)
	if err == nil {
		c.savedRevision = revision
	}
	return err
}

// adoptJoinRevision raises the node's join revision to revision, and makes the next saveState write it.
func (c *Cluster) adoptJoinRevision(revision control.Revision) {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	c.store.joinRevision.Store(int64(revision))
	c.savedRevision = 0
}

// describeState dates the state at the last sign of a quorum. A restore skips counters by the time since.
func (s *store) describeState() statedir.State {
	return statedir.State{Node: s.endpoints.self, SavedAt: cmp.Or(s.endpoints.getLeaderSeenAt(), s.loadedAt)}
}

func (s *store) exportState() statedir.State {
	state := s.describeState()
	state.Snapshot = s.mirror.Snapshot("")
	return state
}

// renewCertificates renews the certificates when they are due, and keeps etcd's files equal to them.
func (c *Cluster) renewCertificates() error {
	credentials, lineage := c.store.credentials, c.store.getLineageState()
	if err := credentials.RenewIfDue(time.Now(), int64(lineage.Number), lineage.RestoreID); err != nil {
		return err
	}
	keyPair, err := credentials.EncodePeerKeyPair()
	if err != nil || bytes.Equal(keyPair, c.savedKeyPair) {
		return err
	}
	if err := c.directory.WriteCertificates(keyPair, credentials.Authority().CertificatePEM()); err != nil {
		return err
	}
	c.savedKeyPair = keyPair
	return nil
}

// eraseSecrets leaves a removed node with only the mark that it was removed.
func (c *Cluster) eraseSecrets() error {
	return errors.Join(
		c.supervisor.local.discardMember(voters.LogPosition{}),
		c.directory.WriteState(statedir.State{Removed: true, SavedAt: time.Now()}),
		c.directory.WriteCertificates(nil, nil),
		c.directory.RemoveFork(),
	)
}

// newCopies returns the copies of the state of s in the data directories.
func newCopies(config Config, s *store) (*restore.Copies, error) {
	codec, err := statedir.NewCopyCodec(s.secrets.SignInKey)
	return restore.NewCopies(restore.CopiesConfig{
		Codec: codec, Directories: config.Node.Storage.DataDirectories, CheckMount: config.CheckMount, Mirror: s.mirror, Logger: config.Logger,
		Merge: func(ctx context.Context, other control.Update) error {
			if err := config.RestoreRules.MergeState(ctx, s, other); err != nil {
				return err
			}
			// Another restore of the same backup may have issued the ID of a merged node.
			_, err := clusterSchema.Modify(ctx, s, clusterRecordName, func(record *clusterRecord, _ bool) error {
				for _, node := range s.nodes.List() {
					record.LastNodeID = max(record.LastNodeID, node.ID)
				}
				return nil
			})
			return err
		},
	}), err
}

// WaitUntilCopied waits until a data directory of this node has every commit that preceded the call. It
// proves nothing about the other nodes, which write their copies when they receive a commit.
func (c *Cluster) WaitUntilCopied(ctx context.Context) error {
	if !c.HasQuorum() {
		return control.ErrUnavailable
	}
	// The mirror already has this node's own commits, so their copy does not wait for voters that have stalled since.
	if err := c.copies.WaitForRevision(ctx, c.store.mirror.Revision()); err != nil {
		return err
	}
	if err := c.store.Sync(ctx); err != nil {
		return err
	}
	return c.copies.WaitForRevision(ctx, c.store.mirror.Revision())
}
