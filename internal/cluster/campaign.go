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

const campaignInterval = 100 * time.Millisecond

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
	// A voter can append the old leader's last entries after its log was read, and then refuses the candidate. So the election is
	// repeated until it has a result. A candidate ignores a repeat, and is replaced only by one with a newer log.
	var candidate string
	for ctx.Err() == nil && (running.LeaderID() == leader || running.LeaderID() == 0) {
		address, found := c.findCandidate(ctx, healthy, voterCount/2+1, candidate)
		if !found {
			return nil
		}
		if address != candidate {
			c.config.Logger.Info("starting an etcd election, because the leader is degraded or unreachable", "candidate", address)
		}
		candidate = address
		if _, err := campaignMethod.Call(ctx, c.store.endpoints.client, candidate, leader); err != nil {
			return err
		}
		_ = wait.Sleep(ctx, campaignInterval) // The loop's condition handles the end of ctx.
	}
	return nil
}

// findCandidate returns the address of the newest log among the first quorumSize of healthy that answer, and preferred among
// equals. They all vote for it. A candidate with an older log would depose the leader and lose.
func (c *Cluster) findCandidate(ctx context.Context, healthy []voters.Member, quorumSize int, preferred string) (address string, found bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	var newest voters.LogPosition
	answerCount, awaitsPreferred := 0, preferred != ""
	for _, voter := range healthy {
		group.Go(func() {
			log, err := logMethod.Call(ctx, c.store.endpoints.client, voter.Address, struct{}{})
			mutex.Lock()
			defer mutex.Unlock()
			awaitsPreferred = awaitsPreferred && voter.Address != preferred
			if err == nil && log.MemberName == voter.Name {
				answerCount++
				if order := log.LastEntry.Compare(newest); order > 0 || order == 0 && voter.Address == preferred {
					newest, address = log.LastEntry, voter.Address
				}
			}
			if answerCount >= quorumSize && !awaitsPreferred {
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
	if running := c.store.endpoints.local.Load(); running != nil && (running.LeaderID() == unhealthyLeader || running.LeaderID() == 0) {
		err = running.StartElection(ctx)
	}
	return struct{}{}, err
}
