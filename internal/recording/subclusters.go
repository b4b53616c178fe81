package recording

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// maxDelegates is how many nodes of another subcluster get a request before it fails. They are in different domains if possible.
const maxDelegates = 3

func (s *Service) getSubcluster() control.SubclusterID { return s.nodes.GetSubcluster(s.self) }

// listStorageNodes returns the nodes of this subcluster that may hold recordings, sorted by ID.
func (s *Service) listStorageNodes() []control.NodeInfo {
	states := s.latest.Load().nodes
	return slices.DeleteFunc(s.nodes.ListSubclusterOf(s.self), func(node control.NodeInfo) bool {
		return node.VoterOnly && !slices.ContainsFunc(states, func(state *nodeState) bool { return state.id() == node.ID && state.hasFootage() })
	})
}

func listNodeIDs(nodes []control.NodeInfo) []mesh.NodeID {
	ids := make([]mesh.NodeID, len(nodes))
	for i, node := range nodes {
		ids[i] = node.ID
	}
	return ids
}

// listSubclusters returns, in ascending order, the subclusters that have a node for recordings, or else this node's.
func (s *Service) listSubclusters() []control.SubclusterID {
	nodes := control.FilterNodes(s.nodes.List(), func(node control.NodeInfo) bool { return !node.VoterOnly })
	if len(nodes) == 0 {
		return []control.SubclusterID{s.getSubcluster()}
	}
	return control.ListSubclusters(nodes)
}

// hasQuorum reports whether this node's mirror follows the control state. An election does not change the result.
func (s *Service) hasQuorum() bool { return !s.config.Mesh.LacksMostVoters() }

// footageLocator finds the subclusters to ask about cameras, for one state of the node table.
type footageLocator struct {
	findCamera func(media.CameraID) (Camera, bool)
	all        []control.SubclusterID
	// trustsRecords is false without a quorum, when a camera may have moved since its record was last seen.
	trustsRecords bool
}

func (s *Service) newFootageLocator() footageLocator {
	all := s.listSubclusters()
	return footageLocator{s.config.FindCamera, all, len(all) > 1 && s.hasQuorum()}
}

// listSubclusters returns, in ascending order, those that may have footage of camera. The result must not be modified.
func (l footageLocator) listSubclusters(camera media.CameraID) []control.SubclusterID {
	if !l.trustsRecords {
		return l.all
	}
	registration, _ := l.findCamera(camera)
	if registration.Record == nil || registration.Record.HasUnknownFootage {
		return l.all
	}
	// The nodes of a subcluster that is gone were removed after their footage was copied, or with a confirmation of its loss.
	return slices.DeleteFunc(registration.Record.ListFootageSubclusters(), func(id control.SubclusterID) bool { return !slices.Contains(l.all, id) })
}

// awaitsRebuild reports whether a restore has left it open which subclusters have footage of the camera.
func (l footageLocator) awaitsRebuild(registration Camera) bool {
	return len(l.all) > 1 && registration.Record != nil && registration.Record.HasUnknownFootage
}

// listDelegates returns the nodes that can answer for subcluster, in the order in which to ask them. The first is in this node's
// domain if possible, where it is near and fails together with this node. It is the same in each call, so its connection stays open.
func (s *Service) listDelegates(subcluster control.SubclusterID) []mesh.NodeID {
	self, _ := s.nodes.Get(s.self)
	if self.Subcluster == subcluster {
		return []mesh.NodeID{s.self}
	}
	candidates, usedDomains := control.FilterSubcluster(s.nodes.List(), subcluster), map[control.Domain]bool{}
	rank := func(node control.NodeInfo) int {
		state := s.config.Mesh.GetNodeState(node.ID)
		return computeRank(state.Reachable, !state.Health.Degraded, !usedDomains[node.GetDomain()], node.IsServing(), node.GetDomain() == self.GetDomain())
	}
	var delegates []mesh.NodeID
	for len(candidates) > 0 && len(delegates) < maxDelegates {
		best := slices.MaxFunc(candidates, func(a, b control.NodeInfo) int {
			return cmp.Or(rank(a)-rank(b), cmp.Compare(scoreDelegate(s.self, a.ID), scoreDelegate(s.self, b.ID)))
		})
		delegates, usedDomains[best.GetDomain()] = append(delegates, best.ID), true
		candidates = slices.DeleteFunc(candidates, func(node control.NodeInfo) bool { return node.ID == best.ID })
	}
	return delegates
}

// scoreDelegate spreads the callers over the nodes of a subcluster.
func scoreDelegate(caller, delegate mesh.NodeID) uint32 {
	const multiplier = 0x9e3779b1
	return (uint32(caller)*multiplier>>16 ^ uint32(delegate)) * multiplier
}

// subclusterEndpoint is a request that any one node answers for its whole subcluster, with its own catalog and failure detector.
type subclusterEndpoint[Request, Response any] struct {
	service  *Service
	delegate endpoint[delegatedRequest[Request], Response]
	// isPoor, if set, reports whether another node of the subcluster may have a better response.
	isPoor func(Response) bool
}

type delegatedRequest[Request any] struct {
	Subcluster       control.SubclusterID
	IncludesSuspects bool
	Request          Request
}

func registerSubclusterEndpoint[Request, Response any](
	s *Service, name string, timeout time.Duration, handle func(context.Context, Request) (Response, error),
) subclusterEndpoint[Request, Response] {
	return subclusterEndpoint[Request, Response]{service: s, delegate: registerEndpoint(s, "subcluster/"+name, timeout,
		func(ctx context.Context, r delegatedRequest[Request]) (response Response, err error) {
			if own := s.getSubcluster(); own != r.Subcluster {
				return response, fmt.Errorf("%w: node %d is in subcluster %d, not %d", ErrUnavailable, s.self, own, r.Subcluster)
			}
			if r.IncludesSuspects {
				ctx = s.outages.includeSuspects(ctx)
			}
			return handle(ctx, r.Request)
		})}
}

// callSubcluster returns the response of the first delegate that has a good one, or else of the last that answered.
func (e subclusterEndpoint[Request, Response]) callSubcluster(ctx context.Context, subcluster control.SubclusterID, request Request) (Response, error) {
	var response Response
	var firstErr error
	hasResponse, delegates := false, e.service.listDelegates(subcluster)
	for _, node := range delegates {
		answer, err := e.delegate.callNode(ctx, node, delegatedRequest[Request]{subcluster, includesSuspects(ctx), request})
		if node == e.service.self || err == nil && (e.isPoor == nil || !e.isPoor(answer)) {
			return answer, err
		} else if firstErr = cmp.Or(firstErr, err); err == nil {
			response, hasResponse = answer, true
		}
	}
	if hasResponse {
		return response, nil
	}
	return response, fmt.Errorf("%w: subcluster %d does not answer: %w", ErrUnavailable, subcluster, cmp.Or(firstErr, errUnreachable))
}

// callEach sends each subcluster its request concurrently. Every subcluster is in either responses or errs.
func (e subclusterEndpoint[Request, Response]) callEach(
	ctx context.Context, requests map[control.SubclusterID]Request,
) (responses map[control.SubclusterID]Response, errs map[control.SubclusterID]error) {
	responses, errs = map[control.SubclusterID]Response{}, map[control.SubclusterID]error{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for subcluster, request := range requests {
		group.Go(func() {
			response, err := e.callSubcluster(ctx, subcluster, request)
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

// callAll is callEach with one request for all of subclusters.
func (e subclusterEndpoint[Request, Response]) callAll(
	ctx context.Context, subclusters []control.SubclusterID, request Request,
) (map[control.SubclusterID]Response, map[control.SubclusterID]error) {
	requests := make(map[control.SubclusterID]Request, len(subclusters))
	for _, subcluster := range subclusters {
		requests[subcluster] = request
	}
	return e.callEach(ctx, requests)
}

// isSubclusterDown reports whether all nodes of subcluster are down.
func (s *Service) isSubclusterDown(subcluster control.SubclusterID) bool {
	return !slices.ContainsFunc(control.FilterSubcluster(s.nodes.List(), subcluster), func(node control.NodeInfo) bool { return !s.outages.isDown(node.ID) })
}
