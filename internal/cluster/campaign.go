package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
	"example.com/fieldcam/internal/wait"
)

// ReplaceUnhealthyLeader starts an election if etcd's leader is unhealthy, the healthy voters are a majority, and this node is
// the first of them. A leader that is slow but answers would otherwise stay, and delay every takeover.
func (c *Cluster) ReplaceUnhealthyLeader(ctx context.Context, isUnhealthy func(control.NodeID) bool) error {
	running := c.store.endpoints.local.Load()
	if running == nil {
		return nil
	}
	var healthy []voters.Member
	var isLeaderUnhealthy bool
	leader, voterCount := running.LeaderID(), 0
	for _, voter := range running.View().Members {
		if voter.Learner {
			continue
		}
		if voterCount++; isUnhealthy(voter.Node()) {
			isLeaderUnhealthy = isLeaderUnhealthy || voter.ID == leader
		} else {
			healthy = append(healthy, voter)
		}
	}
	if !isLeaderUnhealthy || slices.ContainsFunc(healthy, func(voter voters.Member) bool { return voter.Node() < c.Self().ID }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	address, found := c.findCandidate(ctx, healthy, voterCount/2+1)
	if !found {
		return nil
	}
	c.config.Logger.Info("starting an etcd election, because the leader is degraded or unreachable", "candidate", address)
	if _, err := campaignMethod.Call(ctx, c.store.endpoints.client, address, leader); err != nil {
		return err
	}
	// This member follows the old leader until the request for its vote arrives. A second election would then cancel the first.
	for deadline := time.Now().Add(probeTimeout); running.LeaderID() == leader && time.Now().Before(deadline); {
		if wait.Sleep(ctx, minRoundInterval) != nil {
			break
		}
	}
	return nil
}

// findCandidate returns the address of the newest log among the first quorumSize of healthy that answer. They all vote
// for it. A candidate with an older log would depose the leader and lose.
func (c *Cluster) findCandidate(ctx context.Context, healthy []voters.Member, quorumSize int) (address string, found bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	var newest voters.LogPosition
	answerCount := 0
	for _, voter := range healthy {
		group.Go(func() {
			log, err := logMethod.Call(ctx, c.store.endpoints.client, voter.Address, struct{}{})
			if err != nil || log.MemberName != voter.Name {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if log.LastEntry.Compare(newest) > 0 {
				newest, address = log.LastEntry, voter.Address
			}
			if answerCount++; answerCount == quorumSize {
				cancel()
			}
		})
	}
	group.Wait()
	return address, answerCount >= quorumSize
}

func (c *Cluster) serveLog(ctx context.Context, _ struct{}) (voters.Log, error) {
	if running := c.store.endpoints.local.Load(); running != nil {
		return running.ReadLog(ctx)
	}
	return voters.Log{}, errNoMember
}

func (c *Cluster) serveCampaign(ctx context.Context, unhealthyLeader uint64) (_ struct{}, err error) {
	if running := c.store.endpoints.local.Load(); running != nil && running.LeaderID() == unhealthyLeader {
		err = running.StartElection(ctx)
	}
	return struct{}{}, err
}
