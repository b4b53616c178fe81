package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	// fetchTimeout bounds one index node's attempt, which may wait twice for a second and then search for pageTimeLimit.
	fetchTimeout    = 5 * time.Second
	pageTimeLimit   = time.Second
	maxRequestBytes = 4 << 20
	// quickCatchUpTimeout bounds the wait of a BestEffort read.
	quickCatchUpTimeout = 150 * time.Millisecond
	// copyMergeTimeout bounds the wait for mergeOtherCopies.
	copyMergeTimeout      = time.Second
	copyMergePollInterval = 5 * time.Millisecond
)

// Freshness says which events an index node must have before it answers a read. It always has those of the calling process.
type Freshness uint8

const (
	// Stored adds nothing.
	Stored Freshness = iota
	// BestEffort is Confirmed, but reads what is stored after a short wait.
	BestEffort
	// Confirmed adds the events of the other index nodes, and so every alert and bookmark whose request has succeeded.
	Confirmed
	// Recorded adds the events of all nodes, which costs a request to each.
	Recorded
)

// Coverage says what the answer to a read may lack.
type Coverage struct {
	// Unreachable nodes may have events that no other has.
	Unreachable []mesh.NodeID
	// IsLocal means that no index node is reachable, and that the answer has only what this node holds.
	IsLocal bool
}

type readRequest[Query any] struct {
	Freshness Freshness
	// Origin and Count are the head of the caller's stream.
	Origin index.Origin
	Count  uint64
	Query  Query
}

type readResponse[Result any] struct {
	Result   Result
	Coverage Coverage
}

// fleetRead reads the whole log from any node.
type fleetRead[Query, Result any] func(context.Context, Freshness, Query) (Result, Coverage, error)

// newFleetRead returns a function that runs read on an index node or, if none is reachable, on this node.
func newFleetRead[Query, Result any](l *Log, name string, read func(context.Context, Query) (Result, error)) fleetRead[Query, Result] {
	serve := func(ctx context.Context, request readRequest[Query]) (response readResponse[Result], err error) {
		openCount := l.database.openCount.Load()
		if response.Coverage, err = l.catchUp(ctx, request.Freshness, index.Cursors{request.Origin: request.Count}); err == nil {
			response.Result, err = read(ctx, request.Query)
		}
		if err == nil && l.database.openCount.Load() != openCount {
			err = errReopened
		}
		return response, err
	}
	method := rpc.Method[readRequest[Query], readResponse[Result]]{Path: "/audit/v2/" + name, MaxRequestBytes: maxRequestBytes}
	call := index.NewCall(l.config.Index, method, fetchTimeout, serve)
	return func(ctx context.Context, freshness Freshness, query Query) (Result, Coverage, error) {
		request := readRequest[Query]{Freshness: freshness, Query: query}
		request.Origin, request.Count = l.stream.GetHead()
		response, err := call(ctx, request)
		if errors.Is(err, index.ErrNoIndexNode) && !l.config.Index.ReachesIndexNode() {
			response, err = serve(ctx, request)
		}
		return response.Result, response.Coverage, err
	}
}

// WaitUntilCaughtUp precedes a search of this node's copy. On an index node it waits until the copy has the events that
// freshness selects, and fails if that takes too long, as it does while an empty or old disk is refilled. The result
// names this node while events exist only in the unreadable part of a damaged copy.
func (l *Log) WaitUntilCaughtUp(ctx context.Context, freshness Freshness) (Coverage, error) {
	origin, count := l.stream.GetHead()
	return l.catchUp(ctx, freshness, index.Cursors{origin: count})
}

func (l *Log) catchUp(ctx context.Context, freshness Freshness, required index.Cursors) (coverage Coverage, err error) {
	if freshness == BestEffort {
		ctx, cancel := context.WithTimeout(ctx, quickCatchUpTimeout)
		defer cancel()
		if coverage, err = l.catchUp(ctx, Confirmed, required); errors.Is(err, context.DeadlineExceeded) {
			err = nil
		}
		return coverage, err
	}
	switch {
	case !l.config.Index.IsIndexNode():
		coverage = Coverage{Unreachable: slices.Concat(l.config.Index.ListUnreachableNodes(), l.config.Index.ListIndexNodes()), IsLocal: true}
		slices.Sort(coverage.Unreachable)
		coverage.Unreachable = slices.Compact(coverage.Unreachable)
	case freshness == Recorded:
		coverage.Unreachable, err = l.stream.WaitUntilCaughtUp(ctx, index.AllNodes)
	case freshness == Confirmed:
		coverage.Unreachable, err = l.stream.WaitUntilCaughtUp(ctx, index.IndexNodes)
	default:
		err = l.stream.WaitUntilMerged(ctx)
	}
	if err == nil {
		err = l.stream.WaitForCursors(ctx, required)
	}
	if err == nil {
		err = l.waitUntilCopiesMerged(ctx)
	}
	if err != nil {
		return coverage, fmt.Errorf("search the audit log: %w", err)
	}
	if l.hasUnreadableEvents.Load() {
		coverage.Unreachable = append(coverage.Unreachable, l.config.Index.Self())
	}
	return coverage, nil
}

func (l *Log) waitUntilCopiesMerged(ctx context.Context) error {
	for start := time.Now(); !l.hasMergedCopies.Load(); {
		if err := wait.Sleep(ctx, copyMergePollInterval); err != nil {
			return err
		}
		if time.Since(start) > copyMergeTimeout {
			return errors.New("this node is still moving its copy to a data directory")
		}
	}
	return nil
}

// fleetReads has the reads that an index node serves.
type fleetReads struct {
	cursors         fleetRead[[]index.Origin, index.Cursors]
	events          fleetRead[Query, Page]
	markers         fleetRead[MarkerQuery, [][]Marker]
	deviceHistories fleetRead[uint64, deviceHistorySet]
}

func newFleetReads(l *Log) fleetReads {
	return fleetReads{
		cursors: newFleetRead(l, "cursors", func(_ context.Context, origins []index.Origin) (index.Cursors, error) {
			return l.database.getCounts(append([]index.Origin{}, origins...))
		}),
		events: newFleetRead(l, "events", func(ctx context.Context, query Query) (Page, error) {
			return l.SearchPage(ctx, query, maxEventsPerBatch, pageTimeLimit)
		}),
		markers:         newFleetRead(l, "markers", l.readQueriedMarkers),
		deviceHistories: newFleetRead(l, "device-histories", l.readDeviceHistories),
	}
}

// CollectEvents waits until an index node has the events that freshness selects.
func (l *Log) CollectEvents(ctx context.Context, freshness Freshness) (Coverage, error) {
	_, coverage, err := l.reads.cursors(ctx, freshness, nil)
	return coverage, err
}

// FetchEvents is Search of the whole log from any node, which CollectEvents may precede. The functions of query are
// ignored. It fails if no index node answers.
func (l *Log) FetchEvents(ctx context.Context, query Query) iter.Seq2[Event, error] {
	return yieldPages(query, func(query Query) (Page, error) {
		page, coverage, err := l.reads.events(ctx, Stored, query)
		if coverage.IsLocal {
			return Page{}, index.ErrNoIndexNode
		}
		return page, err
	})
}

// MarkerQuery selects the markers of Cameras, either by Period or by their numbers.
type MarkerQuery struct {
	Cameras []media.CameraID
	// Period selects the first Limit markers of all cameras together, oldest first for each, if Limit is set.
	Period media.TimeRange
	Limit  int
	// FirstNumber and LastNumber are inclusive.
	FirstNumber, LastNumber uint64
}

// FetchMarkers returns the markers of each of query.Cameras, from any node.
func (l *Log) FetchMarkers(ctx context.Context, freshness Freshness, query MarkerQuery) ([][]Marker, Coverage, error) {
	return l.reads.markers(ctx, freshness, query)
}

func (l *Log) readQueriedMarkers(_ context.Context, query MarkerQuery) (byCamera [][]Marker, err error) {
	byCamera, remainingCount := make([][]Marker, len(query.Cameras)), query.Limit
	for position, camera := range query.Cameras {
		if query.Limit == 0 {
			byCamera[position], err = l.database.findMarkers(camera, query.FirstNumber, query.LastNumber)
		} else {
			byCamera[position], err = l.database.listMarkers(camera, query.Period, remainingCount)
		}
		if remainingCount -= len(byCamera[position]); err != nil {
			return nil, err
		}
	}
	return byCamera, nil
}

// ReachesIndexNode reports whether a read of the whole log can succeed.
func (l *Log) ReachesIndexNode() bool { return l.config.Index.ReachesIndexNode() }
