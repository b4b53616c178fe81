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
	// A request also goes to the next endpoint after hedgeDelay, plus hedgeDelayPerKey for each key, plus the
	// hedgeRoundTrips between sites that a commit can take: to a voter, to the leader and to a majority.
	hedgeDelay       = 60 * time.Millisecond
	hedgeDelayPerKey = 50 * time.Microsecond
	hedgeRoundTrips  = 3
	// retryDelay separates two attempts on one endpoint.
	retryDelay = 50 * time.Millisecond
	// failurePenalty is how long an endpoint that failed, or lost to a later one, is tried last.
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

	// quorumPeriod counts the times that this process has gained the quorum.
	quorumPeriod atomic.Int64

	mutex sync.Mutex // A leaf lock.
	// running holds the nodes that reported a member, which an outdated node table may not show.
	running      map[control.NodeID]bool
	failedAt     map[control.NodeID]time.Time
	leaderSeenAt time.Time
	// leastRoundTrips holds the duration of the fastest probe of each node.
	leastRoundTrips map[control.NodeID]time.Duration
}

func newEndpoints(self control.NodeID, nodes *control.NodeTable, client *http.Client) *endpoints {
	return &endpoints{
		self: self, nodes: nodes, client: client, running: map[control.NodeID]bool{}, failedAt: map[control.NodeID]time.Time{},
		leastRoundTrips: map[control.NodeID]time.Duration{},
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

func (e *endpoints) recordRoundTrip(node control.NodeID, roundTrip time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.leastRoundTrips[node] = min(cmp.Or(e.leastRoundTrips[node], control.MaxSiteRoundTrip), roundTrip)
}

// getSiteRoundTrip returns the round trip to the farthest voter of another declared domain, or 0.
func (e *endpoints) getSiteRoundTrip() (roundTrip time.Duration) {
	self, _ := e.nodes.Get(e.self)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, node := range e.nodes.List() {
		if node.Voter && node.FailureDomain != self.FailureDomain {
			roundTrip = max(roundTrip, e.leastRoundTrips[node.ID])
		}
	}
	return roundTrip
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

// listByPreference returns the local member first, then those of this node's domain, and recently failed endpoints last.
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
	getFailureAge := func(p endpoint) time.Duration { return min(now.Sub(e.failedAt[p.node]), failurePenalty) }
	slices.SortStableFunc(list, func(a, b endpoint) int { return cmp.Compare(getFailureAge(b), getFailureAge(a)) })
	return list
}

type memberCall func(context.Context, memberService) (member.Outcome, error)

type attemptResult struct {
	node    control.NodeID
	outcome member.Outcome
	err     error
}

// callAny returns the first successful result of call, which must be idempotent. It adds another
// endpoint whenever the ones in use fail or are slow, so a paused or cut-off voter costs one hedge
// delay.
func (e *endpoints) callAny(ctx context.Context, keyCount int, call memberCall) (member.Outcome, error) {
	delay := hedgeDelay + hedgeRoundTrips*e.getSiteRoundTrip() + time.Duration(keyCount)*hedgeDelayPerKey
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+10*delay)
	defer cancel()
	results := make(chan attemptResult)
	var started []control.NodeID
	lastError := errors.New("no voter answered")
	for ctx.Err() == nil {
		for _, candidate := range e.listByPreference() {
			if !slices.Contains(started, candidate.node) {
				started = append(started, candidate.node)
				group.Go(func() { repeatCall(ctx, candidate, call, results) })
				break
			}
		}
		select {
		case result := <-results:
			if result.err != nil {
				lastError = result.err
				continue
			}
			for _, slower := range started[:slices.Index(started, result.node)] {
				e.recordFailure(slower)
			}
			e.recordLeaderSeen()
			return result.outcome, nil
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return member.Outcome{}, fmt.Errorf("%w: %w (%w)", control.ErrUnavailable, ctx.Err(), lastError)
}

// repeatCall calls one endpoint until it succeeds or ctx ends, and reports every attempt.
func repeatCall(ctx context.Context, target endpoint, call memberCall, results chan<- attemptResult) {
	for {
		outcome, err := call(ctx, target.service)
		select {
		case results <- attemptResult{target.node, outcome, err}:
		case <-ctx.Done():
		}
		if err == nil || wait.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
}
