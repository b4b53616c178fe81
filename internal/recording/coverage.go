package recording

import (
	"context"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// coverage is what the cluster holds of one camera at one moment.
type coverage struct {
	byNode map[mesh.NodeID]store.SpanSet
	// readable is the union of byNode.
	readable store.SpanSet
	// unavailable holds frames that are known to have been stored and cannot be read now.
	unavailable store.SpanSet
	// isComplete is set when every acknowledged frame is in readable or unavailable.
	isComplete bool
	expiry     store.Expiry
	// deletedBefore is the end of the newest footage that any node has deleted.
	deletedBefore media.Timestamp
	backlog       Backlog
}

// isAnswerComplete reports whether the nodes that answered a query hold a copy of every acknowledged
// frame. Each such frame was stored on two nodes, so one node may be absent, unless another may have
// lost its disk since.
func isAnswerComplete(nodeCount, answerCount, caughtUpCount int) bool {
	return answerCount > 0 && (answerCount == nodeCount || caughtUpCount == nodeCount-1)
}

// fetchCoverage asks every node for its frames of camera.
func (s *Service) fetchCoverage(ctx context.Context, camera media.CameraID) (*coverage, error) {
	c := &coverage{byNode: map[mesh.NodeID]store.SpanSet{}, expiry: s.getPolicy()(camera)}
	nodes := listNodeIDs(s.listStorageNodes())
	responses := s.endpoints.summary.callNodes(ctx, nodes, camera)
	caughtUpCount := 0
	for node, response := range responses {
		c.byNode[node] = response.Summary.Spans
		c.readable = c.readable.Add(response.Summary.Spans...)
		c.unavailable = c.unavailable.Add(response.Summary.UnreadableSpans...)
		c.deletedBefore = max(c.deletedBefore, response.Summary.ExpiredBefore)
		if response.IsCaughtUp {
			caughtUpCount++
		}
	}
	view := s.latest.Load()
	c.unavailable = c.unavailable.Add(view.unavailable[camera]...).Remove(c.readable...)
	c.isComplete = isAnswerComplete(countRequiredNodes(view, nodes, responses), len(responses), caughtUpCount)
	return c, ctx.Err()
}

// countRequiredNodes counts nodes, except those that did not answer and whose footage has been
// evacuated.
func countRequiredNodes[Response any](view *clusterView, nodes []mesh.NodeID, responses map[mesh.NodeID]Response) (count int) {
	for _, node := range nodes {
		if _, hasAnswered := responses[node]; hasAnswered || !view.isEvacuated(node) {
			count++
		}
	}
	return count
}
