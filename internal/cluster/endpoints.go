package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/wait"
)

const (
	// The first attempt of a request takes at most attemptTimeout, plus timeoutPerKey for each key. That covers an election and
	// the three round trips between sites that a commit can take: to a voter, to the leader and to a majority.
	attemptTimeout = 450*time.Millisecond + 3*control.MaxSiteRoundTrip
	timeoutPerKey  = 500 * time.Microsecond
	// retryDelay separates two attempts on one endpoint.
	retryDelay = 50 * time.Millisecond
	// failurePenalty is how long an endpoint that failed is tried last.
	failurePenalty = 3 * time.Second
	// quorumTimeout is how long after the last sign of a leader the quorum counts as lost.
	quorumTimeout = 2500 * time.Millisecond
)

// memberService is an etcd member in this process or on another node.
type memberService interface {
	Read(ctx context.Context, keys []string) (member.Outcome, error)
	Execute(ctx context.Context, transaction member.Transaction) (member.Outcome, error)
	WaitForChanges(ctx context.Context, after control.Revision) (member.Changes, error)
	ReadDelta(ctx context.Context, after control.Revision) (control.Delta, error)
}

type remoteMember struct {
	client  *http.Client
	address string
}

func (r remoteMember) Read(ctx context.Context, keys []string) (member.Outcome, error) {
	return readMethod.Call(ctx, r.client, r.address, keys)
}

func (r remoteMember) Execute(ctx context.Context, transaction member.Transaction) (member.Outcome, error) {
	return executeMethod.Call(ctx, r.client, r.address, transaction)
}

func (r remoteMember) WaitForChanges(ctx context.Context, after control.Revision) (member.Changes, error) {
	return changesMethod.Call(ctx, r.client, r.address, after)
}

func (r remoteMember) ReadDelta(ctx context.Context, after control.Revision) (control.Delta, error) {
	return deltaMethod.Call(ctx, r.client, r.address, after)
}

type endpoint struct {
	node    control.NodeID
	service memberService
}

// endpoints chooses the etcd members to which this node sends its requests.
type endpoints struct {
	self   control.NodeID
	nodes  *control.NodeTable
	client *http.Client
	// selfAddress is set in a command that runs beside the node's own process.
	selfAddress string
	// local is this node's running member, or nil.
	local atomic.Pointer[member.Member]
	// isReachable is nil until Cluster.SetReachability.
	isReachable atomic.Pointer[func(control.NodeID) bool]

	// quorumPeriod counts the times that this process has gained the quorum.
	quorumPeriod atomic.Int64

	mutex sync.Mutex // A leaf lock.
	// running holds the nodes that reported a member, which an outdated node table may not show.
	running      map[control.NodeID]bool
	failedAt     map[control.NodeID]time.Time
	leaderSeenAt time.Time
}

func newEndpoints(self control.NodeID, nodes *control.NodeTable, client *http.Client) *endpoints {
	return &endpoints{
		self: self, nodes: nodes, client: client, running: map[control.NodeID]bool{}, failedAt: map[control.NodeID]time.Time{},
	}
}

func (e *endpoints) setRunning(node control.NodeID, running bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.running[node] = running
}

func (e *endpoints) isRunning(node control.NodeID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.running[node]
}

func (e *endpoints) recordFailure(node control.NodeID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.failedAt[node] = time.Now()
}

func (e *endpoints) recordLeaderSeen() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Since(e.leaderSeenAt) >= quorumTimeout {
		e.quorumPeriod.Add(1)
	}
	e.leaderSeenAt = time.Now()
}

func (e *endpoints) getLeaderSeenAt() time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.leaderSeenAt
}

func (e *endpoints) hasSeenLeader() bool { return !e.getLeaderSeenAt().IsZero() }

func (e *endpoints) hasQuorum() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Since(e.leaderSeenAt) < quorumTimeout
}

// listByPreference returns the local member first, then those of this node's domain, and unreachable or recently failed endpoints last.
// Equals are rotated by this node's ID, which spreads the nodes over the voters.
func (e *endpoints) listByPreference() []endpoint {
	// The only voter has every commit. If it is a fork, the revisions of other members belong to another history.
	if local := e.local.Load(); local != nil && local.IsOnlyVoter() {
		return []endpoint{{e.self, local}}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	self, _ := e.nodes.Get(e.self)
	var list []endpoint
	for _, isSameDomain := range []bool{true, false} {
		members := control.FilterNodes(e.nodes.List(), func(node control.NodeInfo) bool {
			return node.ID != e.self && (node.Voter || e.running[node.ID]) && isSameDomain == (node.FailureDomain == self.FailureDomain)
		})
		for index := range members {
			node := members[(index+int(e.self))%len(members)]
			list = append(list, endpoint{node.ID, remoteMember{e.client, node.ControlAddress}})
		}
	}
	if local := e.local.Load(); local != nil {
		list = slices.Insert(list, 0, endpoint{e.self, local})
	} else if e.selfAddress != "" {
		list = slices.Insert(list, 0, endpoint{e.self, remoteMember{e.client, e.selfAddress}})
	}
	now := time.Now()
	getFailureAge := func(p endpoint) time.Duration {
		// An unreachable node has its turn once the others have failed, because only its mesh port may be blocked.
		if isReachable := e.isReachable.Load(); isReachable != nil && !(*isReachable)(p.node) {
			return min(now.Sub(e.failedAt[p.node]), failurePenalty/2)
		}
		return min(now.Sub(e.failedAt[p.node]), failurePenalty)
	}
	slices.SortStableFunc(list, func(a, b endpoint) int { return cmp.Compare(getFailureAge(b), getFailureAge(a)) })
	return list
}

type memberCall func(context.Context, memberService) (member.Outcome, error)

// callAny returns the first successful result of call, which must be idempotent. It tries one endpoint at a time, and doubles its
// timeout after each, so that overloaded voters get few copies of a request.
func (e *endpoints) callAny(ctx context.Context, keyCount int, call memberCall) (member.Outcome, error) {
	timeout := attemptTimeout + time.Duration(keyCount)*timeoutPerKey
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+timeout)
	defer cancel()
	var failed []control.NodeID
	lastError := errors.New("no voter answered")
	for ctx.Err() == nil {
		candidates := e.listByPreference()
		if len(candidates) == 0 || slices.Contains(failed, candidates[0].node) {
			failed, _ = nil, wait.Sleep(ctx, retryDelay) // The loop's condition handles the end of ctx.
			continue
		}
		attemptCtx, cancelAttempt := context.WithTimeout(ctx, timeout)
		outcome, err := call(attemptCtx, candidates[0].service)
		hasTimedOut := attemptCtx.Err() != nil
		cancelAttempt()
		switch {
		case err == nil:
			e.recordLeaderSeen()
			return outcome, nil
		case ctx.Err() != nil: // A caller's short timeout says nothing of the endpoint.
			continue
		case hasTimedOut:
			timeout *= 2
		}
		e.recordFailure(candidates[0].node)
		failed, lastError = append(failed, candidates[0].node), err
	}
	return member.Outcome{}, fmt.Errorf("%w: %w (%w)", control.ErrUnavailable, ctx.Err(), lastError)
}
