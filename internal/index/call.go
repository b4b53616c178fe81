package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
)

// demotionPeriod is how long calls try an index node last after it has failed one, was absent or was chosen. It lags then.
const demotionPeriod = 5 * time.Second

var (
	// ErrNoIndexNode reports that no index node answered. The caller serves what it knows, and marks its answer.
	ErrNoIndexNode = errors.New("no index node answered")
	// ErrNotIndexNode is a node's answer to a caller whose control state is older or newer than its own.
	ErrNotIndexNode = errors.New("the node is not an index node")

	errUnreachable = errors.New("the node is unreachable")
)

// Forward calls attempt for one reachable index node after another until it returns nil, and otherwise returns an
// error that wraps ErrNoIndexNode or that of ctx. This node comes first if it is one, then those of its failure
// domain; a slow or failing one comes last. The context of an attempt ends when the failure detector suspects its node, which gets a second attempt if it is back at the end.
func (s *Service) Forward(ctx context.Context, attempt func(ctx context.Context, node mesh.NodeID) error) error {
	failure, nodes := ErrNoIndexNode, s.rankIndexNodes()
	for position, firstCount := 0, len(nodes); position < len(nodes); position++ {
		node := nodes[position]
		err := s.runWhileReachable(ctx, node, func(ctx context.Context) error { return attempt(ctx, node) })
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !errors.Is(err, errUnreachable) {
			s.demotedAt.Store(node, time.Now())
		} else if position < firstCount {
			nodes = append(nodes, node) // A busy node is suspected only briefly.
			continue
		}
		failure = fmt.Errorf("%w; node %d: %s", failure, node, err.Error())
	}
	s.metrics.unansweredCalls.Inc()
	return failure
}

// ReachesIndexNode reports whether any index node is this node or reachable.
func (s *Service) ReachesIndexNode() bool {
	return slices.ContainsFunc(s.ListIndexNodes(), s.config.Mesh.IsReachable)
}

// IsOnlyReachableIndexNode reports whether the cluster has other index nodes, and this one reaches none of them.
func (s *Service) IsOnlyReachableIndexNode() bool {
	return len(s.ListIndexNodes()) > 1 && len(s.listOtherIndexNodes()) == 0
}

// listOtherIndexNodes returns the reachable ones.
func (s *Service) listOtherIndexNodes() []mesh.NodeID {
	return slices.DeleteFunc(slices.Clone(s.ListIndexNodes()), func(node mesh.NodeID) bool { return node == s.self || !s.config.Mesh.IsReachable(node) })
}

// demoteAbsentNodes demotes the index nodes that are unreachable or not among previous, and this one while it reaches no other.
func (s *Service) demoteAbsentNodes(members, previous []mesh.NodeID) {
	for _, node := range members {
		if !slices.Contains(previous, node) || !s.config.Mesh.IsReachable(node) || (node == s.self && s.IsOnlyReachableIndexNode()) {
			s.demotedAt.Store(node, time.Now())
		}
	}
}

func (s *Service) rankIndexNodes() []mesh.NodeID {
	current := s.membership.Load()
	ranks := map[mesh.NodeID]int{}
	for position, node := range current.members {
		// The remainder spreads the callers over equally good nodes.
		rank := (position + int(s.self)) % len(current.members)
		demotedAt, _ := s.demotedAt.Load(node)
		isDemoted := demotedAt != nil && time.Since(demotedAt.(time.Time)) < demotionPeriod
		health := s.config.Mesh.GetNodeState(node).Health
		// A node that returns from an absence finds all three demoted, and is itself the one that lags.
		for weight, hasPenalty := range []bool{
			node != s.self, current.getDomain(node) != current.getDomain(s.self), isDemoted && node == s.self,
			health.Degraded || health.DiskStalled || health.Stopping, isDemoted,
		} {
			if hasPenalty {
				rank += NodeCount << weight
			}
		}
		ranks[node] = rank
	}
	return slices.SortedFunc(slices.Values(current.members), func(a, b mesh.NodeID) int { return cmp.Compare(ranks[a], ranks[b]) })
}

// runWhileReachable cancels call when the failure detector suspects node, and does not start it for a suspected one.
func (s *Service) runWhileReachable(ctx context.Context, node mesh.NodeID, call func(context.Context) error) error {
	if node == s.self {
		return call(ctx)
	}
	if !s.config.Mesh.IsReachable(node) {
		return errUnreachable
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer s.config.Mesh.AfterUnreachable(node, func() { cancel(errUnreachable) })()
	err := call(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errUnreachable) {
		return errUnreachable
	}
	return err
}

// Call is a procedure that runs on an index node. It fails as Service.Forward does.
type Call[Request, Response any] func(context.Context, Request) (Response, error)

// NewCall serves method while this node is an index node, and returns the function that calls it through
// Service.Forward, with timeout for each attempt. On an index node that is a plain call of serve, whose response is
// not copied. An error of serve makes the caller try the next node.
//
// A subscription is a loop of calls whose request has the caller's cursor, and which serve delays until it has changes.
func NewCall[Request, Response any](
	s *Service, method rpc.Method[Request, Response], timeout time.Duration, serve func(context.Context, Request) (Response, error),
) Call[Request, Response] {
	method.Handle(s.config.Mesh.Mux(), func(ctx context.Context, request Request) (response Response, err error) {
		if !s.IsIndexNode() {
			return response, ErrNotIndexNode
		}
		return serve(ctx, request)
	})
	return func(ctx context.Context, request Request) (response Response, err error) {
		err = s.Forward(ctx, func(ctx context.Context, node mesh.NodeID) (err error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if node == s.self {
				response, err = serve(ctx, request)
			} else {
				response, err = method.Send(ctx, rpc.BindNode(s.config.Mesh.SendRequest, node), request)
			}
			return err
		})
		return response, err
	}
}
