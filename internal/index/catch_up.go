package index

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/wait"
)

const (
	// catchUpTimeout bounds the wait for the other nodes' cursors, and then the wait for their changes.
	catchUpTimeout      = time.Second
	catchUpPollInterval = 2 * time.Millisecond
	maintenanceInterval = 250 * time.Millisecond
	// dropDelay is how long after the last received batch a node keeps its copy, since the sender would send all of it again.
	dropDelay = 5 * time.Second
)

// mergeState is the immutable result of an index node's comparisons with all nodes. Stream.merge is nil before the first.
type mergeState struct {
	// isIncomplete is set from a failed first comparison until one succeeds.
	isIncomplete bool
	// comparedNodes are the other index nodes that were reachable at any successful one.
	comparedNodes []mesh.NodeID
}

// ErrMerging reports that an index node lacks changes that other nodes have, as a new one does.
var ErrMerging = errors.New("this node is still receiving changes from the other nodes")

// Scope selects the nodes with which a check compares this node.
type Scope uint8

const (
	// IndexNodes have every change that a node with a working index node has confirmed.
	IndexNodes Scope = iota
	// AllNodes also have the changes that are on their way. The check costs a request to each node.
	AllNodes
)

type backlogRequest struct {
	Receiver   mesh.NodeID
	Generation uint64
}

// reportBacklog returns the held cursors that the receiver has not confirmed, and sends it those changes at once.
func (s *Stream) reportBacklog(_ context.Context, request backlogRequest) (Cursors, error) {
	held, err := s.readHeldCursors()
	if sender := s.copySenders()[request.Receiver]; sender != nil {
		sender.setGeneration(request.Generation)
		if held = sender.removeConfirmed(held); len(held) > 0 {
			sender.requestRelay()
		}
	}
	return held, err
}

// IsMerged reports whether this index node has had all changes of the reachable nodes, at a time when it reached each index node
// that it reaches now. That must be after it became one, after Reset, and after it was last cut off from the others. A later
// backlog does not change the result.
func (s *Stream) IsMerged() bool {
	state := s.merge.Load()
	return state != nil && !state.isIncomplete &&
		!slices.ContainsFunc(s.service.listOtherIndexNodes(), func(node mesh.NodeID) bool { return !slices.Contains(state.comparedNodes, node) })
}

// WaitUntilMerged precedes a read that need not have the latest changes. It returns at once if IsMerged, and is otherwise WaitUntilCaughtUp.
func (s *Stream) WaitUntilMerged(ctx context.Context) error {
	if s.IsMerged() {
		return nil
	}
	_, err := s.WaitUntilCaughtUp(ctx, AllNodes)
	return err
}

// WaitUntilCaughtUp precedes a read on an index node. It waits until the Store has every change that the nodes of scope
// had at the call, and otherwise fails with ErrMerging. It returns the nodes that are unreachable or did not answer:
// the Store may lack changes that only they have. Concurrent callers share their requests.
func (s *Stream) WaitUntilCaughtUp(ctx context.Context, scope Scope) (unreachable []mesh.NodeID, err error) {
	switch state := s.merge.Load(); {
	case state != nil && state.isIncomplete:
		return nil, ErrMerging
	case !s.IsMerged():
		scope = AllNodes // Former index nodes may have what no present one has.
	}
	return s.checks.runCheck(ctx, scope, s.compareWithNodes)
}

func (s *Stream) compareWithNodes(ctx context.Context, scope Scope) (unreachable []mesh.NodeID, err error) {
	current := s.service.membership.Load()
	var sources []mesh.NodeID
	for _, node := range current.nodes {
		if node.ID != s.service.self && (scope == AllNodes || slices.Contains(current.members, node.ID)) {
			sources = append(sources, node.ID)
		}
	}
	comparedNodes := s.service.listOtherIndexNodes()
	origin, head := s.GetHead()
	required := Cursors{origin: head}
	fetching, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	request := backlogRequest{Receiver: s.service.self, Generation: s.generation.Load()}
	backlogs := callNodes(fetching, s.service, sources, s.backlogMethod, request)
	for _, backlog := range backlogs {
		for origin, cursor := range backlog {
			required[origin] = max(required[origin], cursor)
		}
	}
	for _, node := range current.nodes {
		_, hasAnswered := backlogs[node.ID]
		if !hasAnswered && (slices.Contains(sources, node.ID) || !s.service.config.Mesh.IsReachable(node.ID)) {
			unreachable = append(unreachable, node.ID)
		}
	}
	switch err = s.WaitForCursors(ctx, required); {
	case errors.Is(err, ErrMerging) && !s.IsMerged():
		s.merge.Store(&mergeState{isIncomplete: true})
	case err == nil && scope == AllNodes && s.generation.Load() == request.Generation:
		if previous := s.merge.Load(); previous != nil {
			comparedNodes = slices.Compact(slices.Sorted(slices.Values(append(comparedNodes, previous.comparedNodes...))))
		}
		s.merge.Store(&mergeState{comparedNodes: comparedNodes})
	}
	return unreachable, err
}

// WaitForCursors waits, for at most a second, until the Store has reached required, which it modifies.
func (s *Stream) WaitForCursors(ctx context.Context, required Cursors) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for {
		stored, err := s.config.Store.ReadCursors(slices.AppendSeq([]Origin{}, maps.Keys(required)))
		if err != nil {
			return err
		}
		maps.DeleteFunc(required, func(origin Origin, cursor uint64) bool { return stored[origin] >= cursor })
		if len(required) == 0 {
			return nil
		}
		if wait.Sleep(ctx, catchUpPollInterval) != nil {
			var missingCount uint64
			for origin, cursor := range required {
				missingCount += cursor - stored[origin]
			}
			return fmt.Errorf("%w: it lacks %d of stream %s", ErrMerging, missingCount, s.config.Name)
		}
	}
}

// runMaintenance checks the merge of an index node, and lets any other node drop its copy.
func (s *Stream) runMaintenance(ctx context.Context) {
	for wait.Sleep(ctx, maintenanceInterval) == nil {
		if !s.service.IsIndexNode() {
			s.merge.Store(nil)
			s.dropSyncedChanges()
			continue
		}
		if s.IsMerged() && s.service.IsOnlyReachableIndexNode() {
			s.merge.Store(&mergeState{})
		}
		if _, err := s.config.Store.ReadCursors([]Origin{}); err == nil && !s.IsMerged() {
			_, _ = s.checks.runCheck(ctx, AllNodes, s.compareWithNodes) // It sets merge.
		}
	}
}

func (s *Stream) dropSyncedChanges() {
	s.mutex.Lock()
	isReceiving := time.Since(s.receivedAt) < dropDelay
	s.mutex.Unlock()
	members, senders := s.service.ListIndexNodes(), s.copySenders()
	if isReceiving || len(members) < NodeCount || slices.ContainsFunc(members, func(node mesh.NodeID) bool {
		return senders[node] == nil || !senders[node].isWorking()
	}) {
		return
	}
	synced, err := s.config.Store.ReadCursors(nil)
	if err != nil {
		return
	}
	for origin := range synced {
		for _, node := range members {
			synced[origin] = min(synced[origin], senders[node].getCursor(origin))
		}
	}
	s.config.Store.DropSynced(synced)
}

// sharedChecks lets concurrent callers share a comparison. The zero value is ready.
type sharedChecks struct{ group singleflight.Group }

type checkResult struct {
	startedAt   time.Time
	unreachable []mesh.NodeID
}

// runCheck succeeds only with a run of check that started no earlier than this call.
func (c *sharedChecks) runCheck(
	ctx context.Context, scope Scope, check func(context.Context, Scope) ([]mesh.NodeID, error),
) ([]mesh.NodeID, error) {
	for calledAt := time.Now(); ; {
		results := c.group.DoChan(fmt.Sprint(scope), func() (any, error) {
			startedAt := time.Now()
			unreachable, err := check(context.WithoutCancel(ctx), scope) // It ends within two catchUpTimeouts.
			return checkResult{startedAt, unreachable}, err
		})
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case shared := <-results:
			if result, _ := shared.Val.(checkResult); shared.Err != nil || !result.startedAt.Before(calledAt) {
				return slices.Clone(result.unreachable), shared.Err
			}
		}
	}
}
