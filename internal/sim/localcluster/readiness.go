package localcluster

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	// readinessPollIntervalPerNode bounds the rate of checks of all nodes together.
	readinessPollIntervalPerNode = 5 * time.Millisecond
	readinessCheckTimeout        = 5 * time.Second
)

// WaitUntilReady waits until every node that is neither down nor paused is ready, has a quorum and
// reaches all the others, and etcd has as many voters as those nodes allow.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	var active []*host
	for _, h := range c.hosts {
		if p := h.process.Load(); p != nil && !p.exitRequested.Load() && !p.paused.Load() {
			active = append(active, h)
		}
	}
	// The waits are concurrent, so that the error names a node that has exited rather than one that waits for it.
	group, ctx := errgroup.WithContext(ctx)
	for _, h := range active {
		group.Go(func() error {
			if err := c.waitForNode(ctx, h, active); err != nil {
				return fmt.Errorf("%s is not ready: %w\n%s", h.Name, err, h.ReadLogTail())
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Cluster) waitForNode(ctx context.Context, h *host, active []*host) error {
	clientConfig := c.ClientConfig()
	clientConfig.Addresses = []string{h.BaseURL}
	nodeClient, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer nodeClient.Close()
	ctx, cancel := h.limitToProcess(ctx)
	defer cancel()
	for {
		if err := checkNode(context.WithoutCancel(ctx), nodeClient, h, active); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(max(readinessPollInterval, time.Duration(len(active))*readinessPollIntervalPerNode))
	}
}

func checkNode(ctx context.Context, nodeClient *client.Client, h *host, active []*host) error {
	ctx, cancel := context.WithTimeout(ctx, readinessCheckTimeout)
	defer cancel()
	if err := nodeClient.CheckReady(ctx, h.BaseURL); err != nil {
		return err
	}
	status, err := nodeClient.GetStatus(ctx)
	if err != nil {
		return err
	}
	voterCount, reachable := 0, map[string]client.NodeStatus{}
	for _, node := range status.Nodes {
		if node.Reachable {
			reachable[node.Name] = node
		}
		if node.Voter {
			voterCount++
		}
	}
	var rows []control.NodeInfo
	for _, peer := range active {
		node, ok := reachable[peer.Name]
		if !ok {
			return fmt.Errorf("it does not reach %s", peer.Name)
		}
		rows = append(rows, control.NodeInfo{ID: peer.ID, Draining: node.Draining, FailureDomain: node.FailureDomain})
	}
	if required := voters.CountRequiredVoters(rows); !status.HasQuorum || voterCount < required {
		return fmt.Errorf("it reports %d of %d voters, and has_quorum is %t", voterCount, required, status.HasQuorum)
	}
	return nil
}
