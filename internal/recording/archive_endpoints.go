package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// readBackTimeout allows for a slow link to the store that other downloads share. The call fails earlier if a request to
// the store makes no progress, or the failure detector suspects the node.
const readBackTimeout = 30 * time.Minute

// archiveEndpoints are the queries that a subcluster answers from its part of the archive.
type archiveEndpoints struct {
	summary       archiveQuery[coverageQuery, archive.Summary]
	seek          archiveQuery[seekRequest, store.SeekPoint]
	inventory     archiveQuery[map[media.CameraID]media.SequenceSet, archive.Inventory]
	all           archiveQuery[media.CameraID, store.CameraSummary]
	fixes         archiveQuery[archivePositionQuery, archive.Positions]
	confirm       archiveQuery[store.Inventory, store.Inventory]
	changes       archiveQuery[archive.Cursor, archive.Changes]
	cameras       archiveQuery[struct{}, []media.CameraID]
	indexers      archiveQuery[[]media.CameraID, map[media.CameraID]control.SubclusterID]
	readBack      endpoint[archiveRequest[[]archive.Object], []bool]
	installations subclusterEndpoint[struct{}, installationReport]
}

type archiveRequest[Query any] struct {
	// Revision is the argument of archive.Archive.WaitForIndex.
	Revision control.Revision
	// Cameras must be in the index, unless the archive has no object of them.
	Cameras []media.CameraID
	Query   Query
}

// archivePositionQuery asks for the fixes of Camera or, if that is zero, for those of the sightings in Area.
type archivePositionQuery struct {
	archive.PositionQuery
	Camera media.CameraID
	Area   Area
}

func registerArchiveEndpoint[Query, Response any](
	s *Service, name string, timeout time.Duration, handle func(context.Context, Query) (Response, error),
) endpoint[archiveRequest[Query], Response] {
	return registerEndpoint(s, "archive/"+name, timeout, func(ctx context.Context, request archiveRequest[Query]) (response Response, err error) {
		if err := s.archive.WaitForIndex(ctx, request.Revision); err != nil {
			return response, err
		}
		if err := s.checkIndexed(request.Cameras); err != nil {
			return response, err
		}
		return handle(ctx, request.Query)
	})
}

func (s *Service) registerArchiveEndpoints() archiveEndpoints {
	return archiveEndpoints{
		summary: registerArchiveQuery(s, "summary", searchTimeout, func(ctx context.Context, q coverageQuery) (archive.Summary, error) {
			var expiry store.Expiry
			if q.HidesExpired {
				expiry = s.getHiddenExpiry(q.Camera)
			}
			return s.archive.SummarizeCamera(ctx, q.Camera, q.Times, expiry)
		}),
		seek: registerArchiveQuery(s, "seek", diskQueryTimeout, func(ctx context.Context, q seekRequest) (store.SeekPoint, error) {
			return s.archive.FindSeekPoint(ctx, q.Camera, q.Sequences, q.Target)
		}),
		inventory: registerArchiveQuery(s, "inventory", diskQueryTimeout,
			func(_ context.Context, selection map[media.CameraID]media.SequenceSet) (archive.Inventory, error) {
				return s.archive.ListInventory(selection)
			}),
		all: registerArchiveQuery(s, "all", diskQueryTimeout, func(_ context.Context, camera media.CameraID) (store.CameraSummary, error) {
			return s.archive.ListAll(camera)
		}),
		fixes:   registerArchiveQuery(s, "fixes", searchTimeout, s.handleArchivePositions),
		confirm: registerArchiveQuery(s, "confirm", verificationTimeout, s.handleConfirmArchived),
		changes: registerArchiveQuery(s, "changes", diskQueryTimeout, func(_ context.Context, cursor archive.Cursor) (archive.Changes, error) {
			return s.archive.ListChanges(cursor)
		}),
		cameras: registerArchiveQuery(s, "cameras", searchTimeout, func(context.Context, struct{}) ([]media.CameraID, error) { return s.archive.ListCameras() }),
		indexers: registerArchiveQuery(s, "indexers", diskQueryTimeout,
			func(_ context.Context, cameras []media.CameraID) (map[media.CameraID]control.SubclusterID, error) {
				return s.archive.FindIndexers(cameras...)
			}),
		installations: registerSubclusterEndpoint(s, "installations", delegationTimeout, func(context.Context, struct{}) (installationReport, error) {
			return s.latest.Load().reportInstallations(), nil
		}),
		readBack: registerArchiveEndpoint(s, "read-back", readBackTimeout, s.archive.VerifyObjects),
	}
}

func (s *Service) handleArchivePositions(ctx context.Context, q archivePositionQuery) (archive.Positions, error) {
	if q.Camera != 0 {
		return s.archive.ListFixes(ctx, q.Camera, q.PositionQuery, s.getHiddenExpiry(q.Camera), MaxFixes+1)
	}
	return s.archive.FindCameras(ctx, q.Area, q.PositionQuery, s.getHiddenExpiry)
}

// getHiddenExpiry is the policy of the last deletion from this node's disks. It hides the expired parts of objects.
func (s *Service) getHiddenExpiry(camera media.CameraID) store.Expiry {
	if policy := s.lastDeletionPolicy.Load(); policy != nil {
		return (*policy)(camera)
	}
	return store.Expiry{}
}

// getArchiveRevision returns the revision of the last known state of the archive, or 0 if the cluster has none.
func (s *Service) getArchiveRevision() control.Revision {
	revision := control.Revision(s.archiveRevision.Load())
	if s.archive.HasBucket() && s.hasUnconfirmedRestore.Load() {
		return max(revision, 1) // The backup may be older than the archive.
	}
	return revision
}

// callArchive returns the first answer of nodes, and the node that gave it.
func callArchive[Query, Response any](
	ctx context.Context, e endpoint[archiveRequest[Query], Response], nodes []mesh.NodeID, request archiveRequest[Query],
) (response Response, node mesh.NodeID, firstErr error) {
	for _, node := range nodes {
		answer, err := e.callNode(ctx, node, request)
		if err == nil {
			return answer, node, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return response, 0, fmt.Errorf("%w: no node reads the archive: %w", ErrUnavailable, cmp.Or(firstErr, errUnreachable))
}

// listArchiveReaders returns the storage nodes in the order in which to ask them about the archive: by their state in
// the last comparison of inventories, and this node first among equals.
func (s *Service) listArchiveReaders() []mesh.NodeID {
	reports, nodes := s.latest.Load().archiveReports, listNodeIDs(s.listStorageNodes())
	rank := func(node mesh.NodeID) int {
		return computeRank(reports[node].HasIndex, reports[node].IsReadable, node == s.self)
	}
	slices.SortStableFunc(nodes, func(a, b mesh.NodeID) int { return rank(b) - rank(a) })
	return nodes
}

// readBackObjects is an archive.ReadBackFunc. The nodes after this one come first, which spreads the work. After
// a rejection it asks the next node, since the first may have a wrong bucket.
func (s *Service) readBackObjects(ctx context.Context, objects []archive.Object) ([]bool, error) {
	reports := s.latest.Load().archiveReports
	nodes := slices.DeleteFunc(listNodeIDs(s.listStorageNodes()), func(node mesh.NodeID) bool { return node == s.self || !reports[node].IsReadable })
	if len(nodes) == 0 {
		return nil, errors.New("no other running node has the archive setting and reaches the bucket")
	}
	slices.SortFunc(nodes, func(a, b mesh.NodeID) int { return cmp.Compare(a-s.self, b-s.self) })
	request := archiveRequest[[]archive.Object]{Query: objects}
	isValid, node, err := callArchive(ctx, s.endpoints.archive.readBack, nodes, request)
	for nodes = nodes[slices.Index(nodes, node)+1:]; err == nil && len(nodes) > 0 && slices.Contains(isValid, false); nodes = nodes[1:] {
		// A node that fails leaves the earlier answers.
		answers, _, _ := callArchive(ctx, s.endpoints.archive.readBack, nodes[:1], request)
		for i := range min(len(answers), len(isValid)) {
			isValid[i] = isValid[i] || answers[i]
		}
	}
	return isValid, err
}
