package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/restore"
)

// splitTimeout spans several rounds of probes.
const splitTimeout = 5 * maxRoundInterval

// IsQuarantined reports whether the cluster was restored and is not yet promoted. It takes no lock.
func (c *Cluster) IsQuarantined() bool { return c.store.getSeed().Value.Restore.IsQuarantined }

// Promote ends the quarantine, after which the old cluster's nodes follow this one.
func (c *Cluster) Promote(ctx context.Context) error { return c.store.promote(ctx, c.config.Node) }

// Promote is Cluster.Promote for a command on the host of a running node.
func Promote(ctx context.Context, node config.Node) error {
	return useCurrentState(ctx, node, func(s *store) error { return s.promote(ctx, node, newCommandEventOp(node, ActionPromote, "")) })
}

func (s *store) promote(ctx context.Context, node config.Node, ops ...control.Op) error {
	if err := s.Sync(ctx); err != nil {
		return err
	}
	seed := s.getSeed()
	if !seed.Exists() {
		return fmt.Errorf("%w: it was never restored", restore.ErrPromotionRefused)
	} else if !seed.Value.Restore.IsQuarantined {
		return nil
	}
	if err := s.checkNoOtherCluster(ctx, node); err != nil {
		return err
	}
	seed.Value.Restore.IsQuarantined = false
	_, err := s.Commit(ctx, append(ops, control.SeedSchema.PutOp(seed.Name, seed.Value))...)
	return err
}

// checkNoOtherCluster probes as restoringNodeID, since another cluster refuses the ID of a node that it has removed or never had.
func (s *store) checkNoOtherCluster(ctx context.Context, self config.Node) error {
	record, err := readClusterRecord(s.mirror)
	if err != nil {
		return err
	}
	credentials, err := issueCredentials(record.Value, restoringNodeID, self)
	if err != nil {
		return err
	}
	client := rpc.NewClient(credentials.NewClientTLS(), getSourceIP(self))
	client.Transport = lineageTransport{client.Transport.(*http.Transport), s}
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, 4*probeTimeout)
	defer cancel()
	nodes := s.nodes.List()
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			status, err := statusMethod.Call(ctx, client, node.ControlAddress, statusRequest{})
			if refusal, ok := errors.AsType[*rpc.Refusal](err); ok && refusal.StatusCode == http.StatusConflict {
				errs[index] = fmt.Errorf("%w: node %q runs another promoted restore; stop all its nodes first", restore.ErrPromotionRefused, node.Name)
			} else if err == nil && status.View.HasLeader && member.GetLineage(status.Revision) != s.getLineage() {
				errs[index] = fmt.Errorf("%w: node %q still runs another cluster with a quorum; stop all its nodes first", restore.ErrPromotionRefused, node.Name)
			}
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}

// isProbeOfQuarantine reports whether this node is quarantined and r is a probe from another cluster. Any answer but a failure
// could make that node follow, or erase its state as a removed node. Only Restore, which sends no lineage, gets an answer.
func (c *Cluster) isProbeOfQuarantine(r *http.Request, peer control.NodeID) bool {
	isFromRestore := peer == restoringNodeID && r.Header.Get(lineageHeader) == ""
	return r.URL.Path == statusMethod.Path && c.IsQuarantined() && !isFromRestore && parseLineageHeader(r).RestoreID != c.store.getSeed().Name
}

// GetSplitNode returns the name of a listed node that runs in a second cluster with a quorum, or "".
func (c *Cluster) GetSplitNode() string { return c.store.getPause().Value.SplitNode }

func (s *store) getPause() control.Row[control.Restore] {
	row, _ := control.RestoreSchema.DecodeEntry(s.mirror.Lookup(control.RestoreSchema.Prefix)) // A pause with unknown fields names no node.
	return row
}

// recordSplit pauses deletion while a listed node runs in a second cluster, whose holds this one lacks. The leader, which probes
// all nodes, clears the node's name after splitTimeout without such an answer. The pause remains.
func (s *supervisor) recordSplit(ctx context.Context) error {
	pause, splitNode := s.store.getPause(), s.prober.splitNode.Swap(nil)
	if splitNode != nil || !s.local.getStatus().View.IsLeader {
		s.splitSeenAt = time.Now()
	}
	switch {
	case !s.store.endpoints.hasQuorum():
		return nil
	case splitNode != nil && pause.Value.SplitNode == "":
		s.logger.Warn("pausing deletion, because a restore has split this cluster's nodes into two clusters", "other_node", splitNode.Name)
		pause.Value.SplitNode, pause.Value.RestoredAt = splitNode.Name, cmp.Or(pause.Value.RestoredAt, time.Now())
	case pause.Value.SplitNode != "" && time.Since(s.splitSeenAt) > splitTimeout:
		pause.Value.SplitNode = ""
	default:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if _, err := s.store.commitOps(ctx, control.RestoreSchema.PutOp("", pause.Value).IfRevision(pause.Revision)); !errors.Is(err, control.ErrConflict) {
		return err
	}
	return nil
}
