package recording

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// fetchCoverage asks the subclusters that may have frames of a camera, and then the archive.
func (s *Service) fetchCoverage(ctx context.Context, query driver.CoverageQuery) (*coverage, error) {
	camera, locator := query.Camera, s.NewFootageLocator()
	c := &coverage{camera: camera, query: query, byNode: map[mesh.NodeID]store.SpanSet{}, Evidence: footage.Evidence{IsComplete: true, IsExhaustive: true}, hasAllNodes: true}
	c.GatheredAt = s.GetClusterTime()
	c.Registration, _ = s.config.FindCamera(camera)
	c.Held, c.AwaitsRebuild = s.ListKeptTimes(camera), locator.AwaitsRebuild(c.Registration)
	parts, errs := s.endpoints.coverage.CallAll(ctx, locator.ListSubclusters(camera), camera)
	archiveRevision, observedAt := s.GetRevision(), footage.AllTimes.End
	for _, part := range parts {
		c.addPart(part)
		archiveRevision, observedAt = max(archiveRevision, part.ArchiveRevision), min(observedAt, part.ObservedAt)
	}
	for subcluster := range errs {
		isTransient := !s.peers.IsSubclusterDown(subcluster)
		c.addPart(coveragePart{IsTransient: isTransient, IsPartitioned: isTransient || !locator.TrustsRecords})
	}
	s.addArchive(ctx, c, archiveRevision)
	if c.Missing = c.Missing.Remove(c.Readable...); len(c.Missing) > 0 {
		c.Missing = s.RemoveDeleted(camera, c.Missing, s.buildPastExpiry(c), observedAt)
	}
	return c, ctx.Err()
}

// buildPastExpiry returns what retention can have deleted of the camera of c, apart from its holds.
func (s *Service) buildPastExpiry(c *coverage) store.Expiry {
	return store.Expiry{Before: c.DeletedBefore, Inherited: s.BuildInheritanceLookup()(c.camera)}
}

// FindStoredFootage returns StateSaved if any frame of camera can be read, StateUnavailable if a node or a disk that cannot be
// searched may have one, even an expired one or a third copy, and otherwise "".
func (s *Service) FindStoredFootage(ctx context.Context, camera media.CameraID) (footage.State, error) {
	c, err := s.fetchCoverage(s.peers.IncludeSuspects(ctx), driver.CoverageQuery{Camera: camera, Times: media.TimeRange{End: footage.AllTimes.End}, HidesExpired: true})
	switch {
	case len(c.Readable) > 0:
		return footage.StateSaved, err
	case !c.IsExhaustive || len(c.Unreadable) > 0 || !c.hasAllNodes:
		return footage.StateUnavailable, err
	}
	return "", err
}

// waitForCoverage is fetchCoverage, repeated for up to MaxPartitionWait while this node is partitioned, and
// for as long again until the absent nodes count as down.
func (s *Service) waitForCoverage(ctx context.Context, query driver.CoverageQuery) (*coverage, error) {
	c, err := s.fetchCoverage(ctx, query)
	for start := time.Now(); err == nil && c.isPartitioned; {
		if elapsed := time.Since(start); elapsed >= 2*peercall.MaxPartitionWait || elapsed >= peercall.MaxPartitionWait && !c.isTransient {
			break
		}
		time.Sleep(peercall.PartitionPollInterval)
		c, err = s.fetchCoverage(s.peers.IncludeSuspects(ctx), query)
	}
	return c, err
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

// sortByDistance moves the nodes in this node's domain to the front, so that a read crosses no link between sites if it need not.
func (s *Service) sortByDistance(nodes []mesh.NodeID) {
	self, _ := s.nodes.Get(s.self)
	rank := func(id mesh.NodeID) int {
		node, _ := s.nodes.Get(id)
		return peercall.ComputeRank(node.FailureDomain != self.FailureDomain)
	}
	slices.SortStableFunc(nodes, func(a, b mesh.NodeID) int { return rank(a) - rank(b) })
}

// findSeekPoint is store.FindSeekPoint across the holders, among which a GOP may be divided. It returns
// the newest keyframe or, if there is none, the newest other point, and whether every holder answered.
func (s *Service) findSeekPoint(ctx context.Context, c *coverage, request driver.SeekRequest) (best store.SeekPoint, isComplete bool) {
	holders := c.listHolders(request.Sequences)
	points := s.endpoints.seek.CallNodes(ctx, holders, request)
	isKeyframe := func(point store.SeekPoint) bool { return point.IsKeyframe }
	if len(points) < len(holders) && !slices.ContainsFunc(slices.Collect(maps.Values(points)), isKeyframe) {
		maps.Copy(points, s.endpoints.seek.CallNodes(s.peers.IncludeSuspects(ctx), holders, request))
	}
	addPoint := func(point store.SeekPoint) {
		isBetter := point.IsKeyframe && !best.IsKeyframe || point.IsKeyframe == best.IsKeyframe && point.Sequence > best.Sequence ||
			point.IsKeyframe && point.Sequence == best.Sequence && best.PositionSequence == 0
		if isBetter && request.Sequences.Contains(point.Sequence) {
			best = point
		}
	}
	for _, point := range points {
		addPoint(point)
	}
	if !c.needsArchiveSeek(request, best) {
		return best, len(points) == len(holders)
	}
	point, err := s.FindArchivedSeekPoint(ctx, request)
	addPoint(point)
	return best, len(points) == len(holders) && err == nil
}

// coverage is what the cluster holds of one camera at one moment, and where.
type coverage struct {
	// The readable frames of evidence are the union of byNode and archived.
	footage.Evidence
	camera media.CameraID
	byNode map[mesh.NodeID]store.SpanSet
	// archived has the frames that archiveReader can read from the archive: at least those that query selects.
	archived      store.SpanSet
	archiveReader mesh.NodeID
	query         driver.CoverageQuery
	// hasAllNodes is set when even the evacuated nodes have answered.
	hasAllNodes bool
	// IsTransient is set when a node has not answered and is not down.
	isTransient bool
	// isPartitioned is set when the coverage is incomplete and another node may well have a better one.
	isPartitioned bool
}
