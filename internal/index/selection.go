package index

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/wait"
)

const (
	selectionInterval       = time.Second
	defaultReplacementDelay = time.Minute
)

// readinessMethod reports whether a node has merged every stream. It fails if the node cannot store one.
var readinessMethod = rpc.Method[struct{}, bool]{Path: "/index/v1/readiness"}

func (s *Service) reportReadiness(context.Context, struct{}) (isMerged bool, err error) {
	isMerged = true
	for _, stream := range s.listStreams() {
		if _, err := stream.config.Store.ReadCursors([]Origin{}); err != nil {
			return false, err
		}
		isMerged = isMerged && stream.IsMerged()
	}
	return isMerged, nil
}

// selector is the leader's memory of the nodes' absences. A new leader starts with none.
type selector struct {
	service *Service
	delay   time.Duration
	// absentSince has the nodes that failed the last check or were degraded, and usableFrom those that have returned from a long absence.
	absentSince, usableFrom map[mesh.NodeID]time.Time
}

func (s *Service) runSelection(ctx context.Context) {
	leader := selector{
		service: s, delay: cmp.Or(s.config.ReplacementDelay, defaultReplacementDelay),
		absentSince: map[mesh.NodeID]time.Time{}, usableFrom: map[mesh.NodeID]time.Time{},
	}
	for wait.Sleep(ctx, min(selectionInterval, leader.delay)) == nil {
		current := s.membership.Load()
		if len(current.nodes) <= NodeCount || !s.config.IsLeader() {
			clear(leader.absentSince)
			continue
		}
		members := leader.chooseMembers(ctx, current)
		if slices.Equal(members, current.stored.Value.Nodes) {
			continue
		}
		op := selectionSchema.PutOp(selectionName, selection{Nodes: members}).IfRevision(current.stored.Revision)
		if _, err := s.config.Store.Commit(ctx, op); err != nil {
			s.config.Logger.Debug("cannot store the index nodes", "error", err)
		} else {
			s.config.Logger.Info("chose the index nodes", "nodes", members, "previous_nodes", current.members)
		}
	}
}

func (l *selector) chooseMembers(ctx context.Context, current *membership) []mesh.NodeID {
	isMergedByNode, now := l.service.fetchReadiness(ctx, current.members), time.Now()
	for _, node := range current.nodes {
		_, isPresent := isMergedByNode[node.ID]
		if !slices.Contains(current.members, node.ID) {
			isPresent = l.service.config.Mesh.IsReachable(node.ID)
		}
		isPresent = isPresent && !l.service.config.Mesh.GetNodeState(node.ID).Health.Degraded
		if since, wasAbsent := l.absentSince[node.ID]; isPresent {
			delete(l.absentSince, node.ID)
		} else if !wasAbsent {
			l.absentSince[node.ID] = now
		} else if now.Sub(since) >= l.delay {
			l.usableFrom[node.ID] = now.Add(l.delay)
		}
	}
	input := planInput{nodes: current.nodes, current: current.members, maxMoves: 1, isUsable: func(node mesh.NodeID) bool {
		since, isAbsent := l.absentSince[node]
		if slices.Contains(current.members, node) {
			isLeaving := slices.ContainsFunc(current.nodes, func(info control.NodeInfo) bool { return info.ID == node && info.Draining })
			return !isAbsent || (now.Sub(since) < l.delay && !isLeaving)
		}
		return !isAbsent && now.After(l.usableFrom[node])
	}}
	if slices.ContainsFunc(current.members, func(node mesh.NodeID) bool { return !isMergedByNode[node] }) {
		input.maxMoves = 0
	}
	return planMembers(input)
}

// fetchReadiness omits the nodes that do not answer.
func (s *Service) fetchReadiness(ctx context.Context, nodes []mesh.NodeID) map[mesh.NodeID]bool {
	ctx, cancel := context.WithTimeout(ctx, selectionInterval)
	defer cancel()
	return callNodes(ctx, s, nodes, readinessMethod, struct{}{})
}

// callNodes calls method on those of nodes that are reachable, in parallel, and returns the answers.
func callNodes[Request, Response any](
	ctx context.Context, s *Service, nodes []mesh.NodeID, method rpc.Method[Request, Response], request Request,
) map[mesh.NodeID]Response {
	var (
		calls     sync.WaitGroup
		mutex     sync.Mutex
		responses = map[mesh.NodeID]Response{}
	)
	for _, node := range nodes {
		calls.Go(func() {
			_ = s.runWhileReachable(ctx, node, func(ctx context.Context) error { // The caller sees the missing answer.
				response, err := method.Send(ctx, rpc.BindNode(s.config.Mesh.SendRequest, node), request)
				if err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					responses[node] = response
				}
				return err
			})
		})
	}
	calls.Wait()
	return responses
}
