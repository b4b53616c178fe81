package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/cluster/voters"
	"example.com/fieldcam/internal/wait"
)

// probeTimeout includes the three round trips of a new connection, also at control.MaxSiteRoundTrip.
const probeTimeout = 500 * time.Millisecond

var errPeerQuarantined = errors.New("the node runs a restored cluster in quarantine")

type stallSource struct {
	getStallTime func() time.Duration
	startedAt    time.Time
}

// prober exchanges statuses with other nodes.
type prober struct {
	store     *store
	local     *localMember
	startedAt time.Time
	// stallSource is nil until Cluster.SetStallSource.
	stallSource atomic.Pointer[stallSource]
	// wake asks the supervisor for an early round.
	wake chan struct{}
	// refusedAsRemoved is set if a peer has answered in this round that this node was removed.
	refusedAsRemoved atomic.Bool
	// restoredNode is a target of probeNodes that has answered in this round with a later lineage, or nil.
	restoredNode atomic.Pointer[control.NodeInfo]
	// splitNode is a probed node that has answered in this round with a leader of another restore, or nil.
	splitNode atomic.Pointer[control.NodeInfo]

	mutex sync.Mutex // A leaf lock.
	// received holds the statuses in the requests since the last round.
	received map[control.NodeID]voters.Status
	heardAt  map[control.NodeID]time.Time
	// joinRequestedAt holds the nodes that have asked to join again and have sent no status since.
	joinRequestedAt map[control.NodeID]time.Time
	// movedPeers holds the addresses that peers have reported for themselves and that the node table lacks.
	// reportedAddresses holds those that peers have reported for others.
	movedPeers, reportedAddresses map[control.NodeID]string
	// probeErrors holds the result of each node's last probe.
	probeErrors map[control.NodeID]error
	// collision is the answer in this round of a node that runs another restore with this lineage number.
	collision error
	// probedAt is the last round in which a peer had probed this node, or no peer answered.
	probedAt time.Time
}

func newProber(store *store, local *localMember) *prober {
	return &prober{
		store: store, local: local, startedAt: time.Now(), probedAt: time.Now(), wake: make(chan struct{}, 1),
		received: map[control.NodeID]voters.Status{}, heardAt: map[control.NodeID]time.Time{},
		joinRequestedAt: map[control.NodeID]time.Time{}, probeErrors: map[control.NodeID]error{},
		movedPeers: map[control.NodeID]string{}, reportedAddresses: map[control.NodeID]string{},
	}
}

func (p *prober) getOwnStatus() voters.Status {
	status := p.local.getStatus()
	status.Address, status.Revision = p.local.template.Address, p.store.mirror.Revision()
	if row, isListed := p.store.nodes.Get(status.Node); isListed {
		status.Name = row.Name
	}
	if source := p.stallSource.Load(); source != nil {
		status.StallTime, status.ServingTime = source.getStallTime(), time.Since(source.startedAt)
	}
	lineage := p.store.getLineageState()
	status.ListsSeveralVoters = lineage.ListsSeveralVoters && lineage.Number == member.GetLineage(status.Revision)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.movedPeers, p.isListedAddress)
	maps.DeleteFunc(p.reportedAddresses, p.isListedAddress)
	status.MovedPeers = maps.Clone(p.movedPeers)
	maps.DeleteFunc(p.joinRequestedAt, func(_ control.NodeID, at time.Time) bool { return time.Since(at) > joinAttemptTimeout })
	status.EmptyNodes = slices.Collect(maps.Keys(p.joinRequestedAt))
	return status
}

func (p *prober) isListedAddress(node control.NodeID, address string) bool {
	row, _ := p.store.nodes.Get(node)
	return row.ControlAddress == address
}

// listMovedNodes returns those of nodes that have been reported at another address, with that address.
func (p *prober) listMovedNodes(nodes []control.NodeInfo) (moved []control.NodeInfo) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range nodes {
		for _, address := range slices.Compact([]string{p.movedPeers[node.ID], p.reportedAddresses[node.ID]}) {
			if node.ControlAddress = address; address != "" {
				moved = append(moved, node)
			}
		}
	}
	return moved
}

// recordJoinRequest notes that a listed node has lost its control directory.
func (p *prober) recordJoinRequest(node control.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.joinRequestedAt[node] = time.Now()
}

func (p *prober) serveStatus(_ context.Context, request statusRequest) (voters.Status, error) {
	if request.Sender.Node != 0 { // Restore asks without being a node.
		p.recordStatus(request.Sender, p.received)
	}
	if request.Urgent {
		wait.Notify(p.wake)
	}
	if p.local.disk.isStalled() {
		return voters.Status{}, errDiskStalled
	}
	return p.getOwnStatus(), nil
}

// recordStatus notes a peer's status and adds it to statuses, which p.mutex guards. It ignores a peer of another
// lineage, which may be a drill that uses the ID of a running node.
func (p *prober) recordStatus(status voters.Status, statuses map[control.NodeID]voters.Status) {
	if member.GetLineage(status.Revision) != p.store.getLineage() {
		return
	}
	p.store.endpoints.setRunning(status.Node, status.State == voters.MemberRunning)
	if p.store.hasClusterLeader(status) {
		p.store.endpoints.recordLeaderSeen()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statuses[status.Node], p.heardAt[status.Node] = status, time.Now()
	delete(p.joinRequestedAt, status.Node)
	if !p.isListedAddress(status.Node, status.Address) {
		p.movedPeers[status.Node] = status.Address
	} else {
		delete(p.movedPeers, status.Node)
	}
	delete(p.reportedAddresses, status.Node)
	maps.Copy(p.reportedAddresses, status.MovedPeers)
}

// probeNodes sends this node's status to targets. It returns their answers, and also those answers
// together with the statuses that peers have sent since the last call.
func (p *prober) probeNodes(ctx context.Context, targets []control.NodeInfo, isUrgent func(control.NodeInfo) bool) (answers, heard map[control.NodeID]voters.Status) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answers = map[control.NodeID]voters.Status{}
	var group sync.WaitGroup
	for _, target := range targets {
		group.Go(func() {
			if status, err := p.probeNode(ctx, target, isUrgent(target)); err == nil {
				p.recordStatus(status, answers)
				lineage, ownLineage := member.GetLineage(status.Revision), p.store.getLineage()
				if lineage > ownLineage {
					p.restoredNode.Store(&target)
				}
				if lineage != ownLineage && status.View.HasLeader {
					p.splitNode.Store(&target)
				}
			}
		})
	}
	if !p.store.endpoints.hasQuorum() { // With a quorum, each node publishes its address.
		for _, target := range p.listMovedNodes(targets) {
			group.Go(func() {
				if status, err := p.probeNode(ctx, target, false); err == nil {
					p.recordStatus(status, answers)
				}
			})
		}
	}
	group.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.received) > 0 || len(answers) == 0 {
		p.probedAt = time.Now()
	}
	heard = maps.Clone(p.received)
	maps.Copy(heard, answers)
	clear(p.received)
	return answers, heard
}

func (p *prober) probeNode(ctx context.Context, target control.NodeInfo, urgent bool) (voters.Status, error) {
	request := statusRequest{Urgent: urgent}
	if !p.local.disk.isStalled() {
		request.Sender = p.getOwnStatus()
	}
	status, err := statusMethod.Call(ctx, p.store.endpoints.client, target.ControlAddress, request)
	if err != nil {
		p.store.endpoints.recordFailure(target.ID)
	}
	refusal, ok := errors.AsType[*rpc.Refusal](err)
	if ok && refusal.StatusCode == http.StatusLocked {
		err = errPeerQuarantined
	}
	p.mutex.Lock()
	p.probeErrors[target.ID] = err
	p.mutex.Unlock()
	if ok && refusal.StatusCode == http.StatusGone {
		p.refusedAsRemoved.Store(true)
	} else if ok && refusal.StatusCode == http.StatusConflict {
		p.splitNode.Store(&target)
		p.mutex.Lock()
		p.collision = err
		p.mutex.Unlock()
	}
	// A restore gives a new ID to a node that its backup lacks.
	isRenumbered := strings.EqualFold(status.Name, target.Name) && member.GetLineage(status.Revision) > p.store.getLineage()
	if err == nil && status.Node != target.ID && !isRenumbered {
		err = fmt.Errorf("node %d answered at %s instead of node %d", status.Node, target.ControlAddress, target.ID)
	}
	return status, err
}

// isRunningElsewhere reports whether another process has the identity in row, which a process at
// address is about to take. A host that accepts the connection and does not answer may be paused,
// so it counts as running.
func (p *prober) isRunningElsewhere(ctx context.Context, row control.NodeInfo, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := p.probeNode(ctx, row, false)
	if err == nil {
		return status.Address != address || row.ControlAddress == address
	}
	if errors.Is(err, pki.ErrOtherRelease) {
		return true
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return false
	}
	return os.IsTimeout(err) && row.ControlAddress != address
}

func (p *prober) takeCollision() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err, p.collision = p.collision, nil
	return err
}

// checkInbound reports a node that reaches its peers while they do not reach it.
func (p *prober) checkInbound() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.probedAt) < warningInterval {
		return nil
	}
	return fmt.Errorf("other nodes do not reach this one at %s; check `host` and the firewall", p.local.template.Address)
}

// findFailedNodes returns the set of nodes whose last probe has failed with cause.
func (p *prober) findFailedNodes(cause error) map[control.NodeID]bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	failed := map[control.NodeID]bool{}
	for node, err := range p.probeErrors {
		if errors.Is(err, cause) {
			failed[node] = true
		}
	}
	return failed
}

// measureSilences returns the time since each node was last heard, or since this process started.
func (p *prober) measureSilences(nodes []control.NodeInfo) map[control.NodeID]time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	silences := map[control.NodeID]time.Duration{}
	for _, node := range nodes {
		silences[node.ID] = min(time.Since(p.heardAt[node.ID]), time.Since(p.startedAt))
	}
	return silences
}
