package recording

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

const (
	// maxPartitionWait is how long a node that is partitioned withholds an incomplete answer. A node that has
	// just resumed or started reconnects in that time, and clients ask a second node well within it. A
	// sole survivor then serves what it has.
	maxPartitionWait      = 2 * time.Second
	partitionPollInterval = 100 * time.Millisecond
)

// coverage is what the cluster holds of one camera at one moment.
type coverage struct {
	camera media.CameraID
	byNode map[mesh.NodeID]store.SpanSet
	// readable is the union of byNode.
	readable store.SpanSet
	// unavailable holds frames that are known to have been stored and cannot be read now.
	unavailable store.SpanSet
	// isComplete is set when every acknowledged frame is in readable or unavailable.
	isComplete bool
	// isPartitioned is set when the coverage is incomplete and another node may well have a better one.
	isPartitioned bool
	expiry        store.Expiry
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
	c := &coverage{camera: camera, byNode: map[mesh.NodeID]store.SpanSet{}, expiry: s.buildPolicy()(camera)}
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
	requiredCount := countRequiredNodes(view, nodes, responses)
	c.isComplete = isAnswerComplete(requiredCount, len(responses), caughtUpCount)
	isMissingOnlyHere := func(node mesh.NodeID) bool {
		_, hasAnswered := responses[node]
		return !hasAnswered && mesh.IsReachedByPeer(s.config.Mesh.Peers(), node)
	}
	c.isPartitioned = !c.isComplete && (2*len(responses) <= requiredCount || slices.ContainsFunc(nodes, isMissingOnlyHere))
	return c, ctx.Err()
}

// waitForCoverage is fetchCoverage, repeated for up to maxPartitionWait while this node is partitioned.
func (s *Service) waitForCoverage(ctx context.Context, camera media.CameraID) (*coverage, error) {
	c, err := s.fetchCoverage(ctx, camera)
	for start := time.Now(); err == nil && c.isPartitioned && time.Since(start) < maxPartitionWait; {
		time.Sleep(partitionPollInterval)
		c, err = s.fetchCoverage(ctx, camera)
	}
	return c, err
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

// listHolders returns the nodes that have any of sequences, in random order to spread the reads.
func (c *coverage) listHolders(sequences media.SequenceRange) (holders []mesh.NodeID) {
	for node, spans := range c.byNode {
		if len(spans.Overlapping(sequences)) > 0 {
			holders = append(holders, node)
		}
	}
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders
}

// findSeekPoint is store.FindSeekPoint across the holders, among which a GOP may be divided. It returns
// the newest keyframe or, if there is none, the newest other point, and whether every holder answered.
func (s *Service) findSeekPoint(ctx context.Context, c *coverage, request seekRequest) (best store.SeekPoint, isComplete bool) {
	holders := c.listHolders(request.Sequences)
	points := s.endpoints.seek.callNodes(ctx, holders, request)
	for _, point := range points {
		isBetter := point.IsKeyframe && !best.IsKeyframe || point.IsKeyframe == best.IsKeyframe && point.Sequence > best.Sequence
		if isBetter && request.Sequences.Contains(point.Sequence) {
			best = point
		}
	}
	return best, len(points) == len(holders)
}
