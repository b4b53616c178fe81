package cluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/restore"
)

// IsQuarantined reports whether the cluster was restored and is not yet promoted. It takes no lock.
func (c *Cluster) IsQuarantined() bool { return c.store.getSeed().Value.Restore.IsQuarantined }

// Promote ends the quarantine, after which the old cluster's nodes follow this one.
func (c *Cluster) Promote(ctx context.Context) error { return c.store.promote(ctx) }

// Promote is Cluster.Promote for a command on the host of a running node.
func Promote(ctx context.Context, node config.Node) error {
	return useCurrentState(ctx, node, func(s *store) error { return s.promote(ctx, newCommandEventOp(node, ActionPromote, "")) })
}

func (s *store) promote(ctx context.Context, ops ...control.Op) error {
	if err := s.Sync(ctx); err != nil {
		return err
	}
	seed, nodes := s.getSeed(), s.nodes.List()
	if !seed.Exists() {
		return fmt.Errorf("%w: it was never restored", restore.ErrPromotionRefused)
	} else if !seed.Value.Restore.IsQuarantined {
		return nil
	}
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			status, err := statusMethod.Call(ctx, s.endpoints.client, node.ControlAddress, statusRequest{})
			if err == nil && status.View.HasLeader && status.Revision>>control.LineageShift != seed.Revision>>control.LineageShift {
				errs[index] = fmt.Errorf("%w: node %q still runs another cluster with a quorum; stop all its nodes first", restore.ErrPromotionRefused, node.Name)
			}
		})
	}
	group.Wait()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	seed.Value.Restore.IsQuarantined = false
	_, err := s.Commit(ctx, append(ops, control.SeedSchema.PutOp(seed.Name, seed.Value))...)
	return err
}

// isProbeOfQuarantine reports whether this node is quarantined and r is a probe by a node of another restore. Any answer but a
// failure could make that node follow, or erase its state as a removed node.
func (c *Cluster) isProbeOfQuarantine(r *http.Request, peer control.NodeID) bool {
	return r.URL.Path == statusMethod.Path && c.IsQuarantined() && peer != restoringNodeID && parseLineageHeader(r).RestoreID != c.store.getSeed().Name
}
