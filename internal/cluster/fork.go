package cluster

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/cluster/voters"
)

// ErrRolledBack reports that the node has served a state from an old disk, and has now replaced it with the cluster's.
var ErrRolledBack = errors.New("this node has run from a disk image that predates the second voter")

// RolledBack is closed on ErrRolledBack. Revisions may have fallen, so the caller must close the Cluster and all users of
// its Store, and open them again.
func (c *Cluster) RolledBack() <-chan struct{} { return c.rolledBack }

// leaveFork replaces this node's member and state if a peer knows of a second voter and the member's log has never had one.
// Such a member elects itself, and issues the cluster's revisions again for other changes.
func (c *Cluster) leaveFork(ctx context.Context, peers map[control.NodeID]voters.Status) error {
	var witness voters.Status
	for _, peer := range peers {
		if peer.KnowsSeveralVoters() && peer.Revision > witness.Revision && member.GetLineage(peer.Revision) == c.store.getLineage() {
			witness = peer
		}
	}
	local := c.supervisor.local
	if witness.Node == 0 || local.getConfig().Lineage != c.store.getLineage() {
		return nil
	}
	if isAlone, _ := local.isFirstVoterAlone(ctx); !isAlone {
		return nil
	}
	snapshot, err := fetchCopy(ctx, c.store.endpoints.client, witness.Address)
	if err != nil || member.GetLineage(snapshot.Revision) != c.store.getLineage() {
		return err
	}
	c.config.Logger.Warn("replacing the control state with that of another node", "error", ErrRolledBack, "address", witness.Address)
	if err := c.replaceForkedState(snapshot); err != nil {
		return err
	}
	// The member is deleted last, so that an interrupted call is repeated.
	if err := c.saveState(); err != nil {
		return err
	}
	c.removeForkedCopies()
	return local.discardMember(voters.LogPosition{})
}

// replaceForkedState stops the member, saves the changes of the fork and puts snapshot in the mirror.
func (c *Cluster) replaceForkedState(snapshot control.Update) error {
	// Without its member, the node would apply the cluster's updates to the forked state.
	c.store.applyMutex.Lock()
	defer c.store.applyMutex.Unlock()
	c.supervisor.local.stopMember()
	c.supervisor.local.loadStoredLog()
	if c.store.listsSeveralVoters() {
		return nil
	}
	fork, intact := c.store.mirror.Snapshot(""), loadMirror(snapshot)
	if copied := c.copies.ReadNewest(); copied.Revision > fork.Revision && c.isForked(copied) { // A crash leaves the copy newer.
		fork = copied
	}
	// A resume marker precedes the first change of a fork.
	if slices.ContainsFunc(fork.Entries, func(entry control.Entry) bool {
		return strings.HasPrefix(entry.Key, control.ResumeMarkerPrefix) && !intact.Lookup(entry.Key).Exists()
	}) {
		if err := c.directory.WriteFork(statedir.Fork{Snapshot: fork}); err != nil {
			return err
		}
	}
	c.store.mirror.Replace(snapshot)
	c.store.aheadRevision.Store(0)
	c.saveMutex.Lock()
	c.savedRevision = 0 // Both states may have one revision.
	c.saveMutex.Unlock()
	if c.hasStartedCopies.Load() && !isClosed(c.rolledBack) {
		close(c.rolledBack)
	}
	return nil
}

func (c *Cluster) isForked(snapshot control.Update) bool {
	return member.GetLineage(snapshot.Revision) == c.store.getLineage() && !hasSeveralVoters(listNodes(snapshot))
}

// removeForkedCopies deletes the copies of the fork. Their revisions may be above the cluster's.
func (c *Cluster) removeForkedCopies() {
	if err := c.copies.RemoveIf(c.isForked); err != nil {
		c.config.Logger.Error("cannot delete an outdated copy of the control state", "error", err)
	}
}

// mergeFork merges the state that leaveFork has saved.
func (c *Cluster) mergeFork(ctx context.Context) error {
	fork, err := c.directory.ReadFork()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, statedir.ErrDamaged) {
		return nil
	} else if err == nil {
		err = c.config.RestoreRules.MergeState(ctx, c.store, fork.Snapshot)
	}
	if err != nil {
		return err
	}
	return c.directory.RemoveFork()
}
