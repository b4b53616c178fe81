package recording

import (
	"context"
	"maps"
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

// coverageQuery selects a coverage. Times and HidesExpired concern only the archive, whose footage is too much to list
// and whose objects outlast their expired parts.
type coverageQuery struct {
	Camera       media.CameraID
	Times        media.TimeRange
	HidesExpired bool
}

// coverage is what the cluster holds of one camera at one moment.
type coverage struct {
	camera media.CameraID
	byNode map[mesh.NodeID]store.SpanSet
	// archived has the frames that archiveReader can read from the archive: at least those that query selects.
	archived      store.SpanSet
	archiveReader mesh.NodeID
	query         coverageQuery
	// readable is the union of byNode and archived.
	readable store.SpanSet
	// missing holds frames that are known to have been stored and cannot be read now.
	missing store.SpanSet
	// unreadable holds the frames whose files a node has, and may read again.
	unreadable store.SpanSet
	estimates  store.Estimates
	// isComplete is set when every acknowledged frame is in readable or missing.
	isComplete bool
	// isExhaustive is set when every disk that may hold a frame has been searched, so missing frames are gone.
	isExhaustive bool
	// hasAllNodes is set when even the evacuated nodes have answered.
	hasAllNodes bool
	// awaitsRebuild is set while a restore leaves it open which subclusters have footage of the camera.
	awaitsRebuild bool
	// isTransient is set when a node has not answered and is not down.
	isTransient bool
	// isPartitioned is set when the coverage is incomplete and another node may well have a better one.
	isPartitioned bool
	// deletedBefore is the end of the newest footage that any node has deleted.
	deletedBefore media.Timestamp
	// held are the times from which holds and former groups have prevented any deletion.
	held         []media.TimeRange
	registration Camera
	backlog      Backlog
	records      captureRecords
	// isBacklogAfterDeletion is set if all deleted footage had already expired when backlog was reported.
	isBacklogAfterDeletion bool
}

// fetchCoverage asks the subclusters that may have frames of a camera, and then the archive.
func (s *Service) fetchCoverage(ctx context.Context, query coverageQuery) (*coverage, error) {
	camera, locator := query.Camera, s.newFootageLocator()
	c := &coverage{camera: camera, query: query, byNode: map[mesh.NodeID]store.SpanSet{}, isComplete: true, isExhaustive: true, hasAllNodes: true}
	c.registration, _ = s.config.FindCamera(camera)
	c.held, c.awaitsRebuild = s.listKeptTimes(camera), locator.awaitsRebuild(c.registration)
	parts, errs := s.endpoints.coverage.callAll(ctx, locator.listSubclusters(camera), camera)
	archiveRevision, observedAt := s.getArchiveRevision(), allTimes.End
	for _, part := range parts {
		c.addPart(part)
		archiveRevision, observedAt = max(archiveRevision, part.ArchiveRevision), min(observedAt, part.ObservedAt)
	}
	for subcluster := range errs {
		isTransient := !s.isSubclusterDown(subcluster)
		c.addPart(coveragePart{IsTransient: isTransient, IsPartitioned: isTransient || !locator.trustsRecords})
	}
	s.addArchive(ctx, c, archiveRevision)
	if c.missing = c.missing.Remove(c.readable...); len(c.missing) > 0 {
		c.missing = s.removeDeleted(camera, c.missing, s.buildPastExpiry(c), observedAt)
	}
	return c, ctx.Err()
}

// buildPastExpiry returns what retention can have deleted of the camera of c, apart from its holds.
func (s *Service) buildPastExpiry(c *coverage) store.Expiry {
	return store.Expiry{Before: c.deletedBefore, Inherited: s.buildInheritanceLookup()(c.camera)}
}

// FindStoredFootage returns StateSaved if any frame of camera can be read, StateUnavailable if a node or a disk that cannot be
// searched may have one, even an expired one or a third copy, and otherwise "".
func (s *Service) FindStoredFootage(ctx context.Context, camera media.CameraID) (State, error) {
	c, err := s.fetchCoverage(s.outages.includeSuspects(ctx), coverageQuery{Camera: camera, Times: media.TimeRange{End: allTimes.End}, HidesExpired: true})
	switch {
	case len(c.readable) > 0:
		return StateSaved, err
	case !c.isExhaustive || len(c.unreadable) > 0 || !c.hasAllNodes:
		return StateUnavailable, err
	}
	return "", err
}

// waitForCoverage is fetchCoverage, repeated for up to maxPartitionWait while this node is partitioned, and
// for as long again until the absent nodes count as down.
func (s *Service) waitForCoverage(ctx context.Context, query coverageQuery) (*coverage, error) {
	c, err := s.fetchCoverage(ctx, query)
	for start := time.Now(); err == nil && c.isPartitioned; {
		if elapsed := time.Since(start); elapsed >= 2*maxPartitionWait || elapsed >= maxPartitionWait && !c.isTransient {
			break
		}
		time.Sleep(partitionPollInterval)
		c, err = s.fetchCoverage(s.outages.includeSuspects(ctx), query)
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
		return computeRank(node.FailureDomain != self.FailureDomain)
	}
	slices.SortStableFunc(nodes, func(a, b mesh.NodeID) int { return rank(a) - rank(b) })
}

// findSeekPoint is store.FindSeekPoint across the holders, among which a GOP may be divided. It returns
// the newest keyframe or, if there is none, the newest other point, and whether every holder answered.
func (s *Service) findSeekPoint(ctx context.Context, c *coverage, request seekRequest) (best store.SeekPoint, isComplete bool) {
	holders := c.listHolders(request.Sequences)
	points := s.endpoints.seek.callNodes(ctx, holders, request)
	isKeyframe := func(point store.SeekPoint) bool { return point.IsKeyframe }
	if len(points) < len(holders) && !slices.ContainsFunc(slices.Collect(maps.Values(points)), isKeyframe) {
		maps.Copy(points, s.endpoints.seek.callNodes(s.outages.includeSuspects(ctx), holders, request))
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
	point, _, err := s.endpoints.archive.seek.callIndexer(ctx, s.getArchiveRevision(), c.camera, request)
	addPoint(point)
	return best, len(points) == len(holders) && err == nil
}
