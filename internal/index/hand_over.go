package index

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
)

// handOverTimeout allows two rounds of comparison, each of which may wait twice for catchUpTimeout.
const handOverTimeout = 4 * catchUpTimeout

var handOverMethod = rpc.Method[mesh.NodeID, bool]{Path: "/index/v1/hand-over", MaxRequestBytes: 1 << 10}

// ConfirmHandOver precedes the removal of node. It reports whether an index node other than node has compared itself with
// it, and has all that it holds. That is false for a former index node until a successor has merged it.
func (s *Service) ConfirmHandOver(ctx context.Context, node mesh.NodeID) bool {
	hasMerged, err := s.handOver(ctx, node)
	return err == nil && hasMerged
}

func (s *Service) mergeNode(ctx context.Context, node mesh.NodeID) (hasMerged bool, err error) {
	if node == s.self {
		return false, errOwnHandOver
	}
	streams := s.listStreams()
	hasAnswered := make([]bool, len(streams))
	var checks errgroup.Group
	for position, stream := range streams {
		checks.Go(func() error {
			unreachable, err := stream.WaitUntilCaughtUp(ctx, AllNodes)
			hasAnswered[position] = !slices.Contains(unreachable, node)
			return errors.Join(err, stream.config.Store.Sync())
		})
	}
	err = checks.Wait()
	return !slices.Contains(hasAnswered, false), err
}

var errOwnHandOver = errors.New("a node cannot confirm its own hand-over")
