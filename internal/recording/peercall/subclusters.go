package peercall

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/recording/footage"
)

// maxDelegates is how many nodes of another subcluster get a request before it fails. They are in different domains if possible.
const maxDelegates = 3

// GetSubcluster returns the subcluster of this node.
func (c *Caller) GetSubcluster() control.SubclusterID { return c.nodes.GetSubcluster(c.self) }

// ListNodeIDs returns the ID of each of nodes.
func ListNodeIDs(nodes []control.NodeInfo) []mesh.NodeID {
	ids := make([]mesh.NodeID, len(nodes))
	for i, node := range nodes {
		ids[i] = node.ID
	}
	return ids
}

// ListSubclusters returns, in ascending order, the subclusters that have a node for recordings, or else this node's.
func (c *Caller) ListSubclusters() []control.SubclusterID {
	nodes := control.FilterNodes(c.nodes.List(), func(node control.NodeInfo) bool { return !node.VoterOnly })
	if len(nodes) == 0 {
		return []control.SubclusterID{c.GetSubcluster()}
	}
	return control.ListSubclusters(nodes)
}

// HasQuorum reports whether this node's mirror follows the control state. An election does not change the result.
func (c *Caller) HasQuorum() bool { return !c.mesh.LacksMostVoters() }

// listDelegates returns the nodes that can answer for subcluster, in the order in which to ask them. The first is in this node's
// domain if possible, where it is near and fails together with this node. It is the same in each call, so its connection stays open.
func (c *Caller) listDelegates(subcluster control.SubclusterID) []mesh.NodeID {
	self, _ := c.nodes.Get(c.self)
	if self.Subcluster == subcluster {
		return []mesh.NodeID{c.self}
	}
	candidates, usedDomains := control.FilterSubcluster(c.nodes.List(), subcluster), map[control.Domain]bool{}
	rank := func(node control.NodeInfo) int {
		state := c.mesh.GetNodeState(node.ID)
		return ComputeRank(state.Reachable, !state.Health.Degraded, !usedDomains[node.GetDomain()], node.IsServing(), node.GetDomain() == self.GetDomain())
	}
	var delegates []mesh.NodeID
	for len(candidates) > 0 && len(delegates) < maxDelegates {
		best := slices.MaxFunc(candidates, func(a, b control.NodeInfo) int {
			return cmp.Or(rank(a)-rank(b), cmp.Compare(ScoreDelegate(c.self, a.ID), ScoreDelegate(c.self, b.ID)))
		})
		delegates, usedDomains[best.GetDomain()] = append(delegates, best.ID), true
		candidates = slices.DeleteFunc(candidates, func(node control.NodeInfo) bool { return node.ID == best.ID })
	}
	return delegates
}

// ScoreDelegate spreads the callers over the nodes of a subcluster.
func ScoreDelegate(caller, delegate mesh.NodeID) uint32 {
	const multiplier = 0x9e3779b1
	return (uint32(caller)*multiplier>>16 ^ uint32(delegate)) * multiplier
}

// SubclusterEndpoint is a request that any one node answers for its whole subcluster, with its own catalog and failure detector.
type SubclusterEndpoint[Request, Response any] struct {
	caller   *Caller
	delegate Endpoint[delegatedRequest[Request], Response]
	// IsPoor, if set, reports whether another node of the subcluster may have a better response.
	IsPoor func(Response) bool
}

type delegatedRequest[Request any] struct {
	Subcluster       control.SubclusterID
	IncludesSuspects bool
	Request          Request
}

// RegisterSubclusterEndpoint makes this node answer the requests to name for its subcluster with handle.
func RegisterSubclusterEndpoint[Request, Response any](
	c *Caller, name string, timeout time.Duration, handle func(context.Context, Request) (Response, error),
) SubclusterEndpoint[Request, Response] {
	return SubclusterEndpoint[Request, Response]{caller: c, delegate: RegisterEndpoint(c, "subcluster/"+name, timeout,
		func(ctx context.Context, r delegatedRequest[Request]) (response Response, err error) {
			if own := c.GetSubcluster(); own != r.Subcluster {
				return response, fmt.Errorf("%w: node %d is in subcluster %d, not %d", footage.ErrUnavailable, c.self, own, r.Subcluster)
			}
			if r.IncludesSuspects {
				ctx = c.IncludeSuspects(ctx)
			}
			return handle(ctx, r.Request)
		})}
}

// CallSubcluster returns the response of the first delegate that has a good one, or else of the last that answered.
func (e SubclusterEndpoint[Request, Response]) CallSubcluster(ctx context.Context, subcluster control.SubclusterID, request Request) (Response, error) {
	var response Response
	var firstErr error
	hasResponse, delegates := false, e.caller.listDelegates(subcluster)
	for _, node := range delegates {
		answer, err := e.delegate.CallNode(ctx, node, delegatedRequest[Request]{subcluster, includesSuspects(ctx), request})
		if node == e.caller.self || err == nil && (e.IsPoor == nil || !e.IsPoor(answer)) {
			return answer, err
		} else if firstErr = cmp.Or(firstErr, err); err == nil {
			response, hasResponse = answer, true
		}
	}
	if hasResponse {
		return response, nil
	}
	return response, fmt.Errorf("%w: subcluster %d does not answer: %w", footage.ErrUnavailable, subcluster, cmp.Or(firstErr, ErrUnreachable))
}

// CallEach sends each subcluster its request concurrently. Every subcluster is in either responses or errs.
func (e SubclusterEndpoint[Request, Response]) CallEach(
	ctx context.Context, requests map[control.SubclusterID]Request,
) (responses map[control.SubclusterID]Response, errs map[control.SubclusterID]error) {
	responses, errs = map[control.SubclusterID]Response{}, map[control.SubclusterID]error{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for subcluster, request := range requests {
		group.Go(func() {
			response, err := e.CallSubcluster(ctx, subcluster, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				errs[subcluster] = err
			} else {
				responses[subcluster] = response
			}
		})
	}
	group.Wait()
	return responses, errs
}

// CallAll is CallEach with one request for all of subclusters.
func (e SubclusterEndpoint[Request, Response]) CallAll(
	ctx context.Context, subclusters []control.SubclusterID, request Request,
) (map[control.SubclusterID]Response, map[control.SubclusterID]error) {
	requests := make(map[control.SubclusterID]Request, len(subclusters))
	for _, subcluster := range subclusters {
		requests[subcluster] = request
	}
	return e.CallEach(ctx, requests)
}

// IsSubclusterDown reports whether all nodes of subcluster are down.
func (c *Caller) IsSubclusterDown(subcluster control.SubclusterID) bool {
	return !slices.ContainsFunc(control.FilterSubcluster(c.nodes.List(), subcluster), func(node control.NodeInfo) bool { return !c.IsDown(node.ID) })
}
