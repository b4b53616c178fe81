package driver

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
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// readBackTimeout allows for a slow link to the store that other downloads share. The call fails earlier if a request to
// the store makes no progress, or the failure detector suspects the node.
const readBackTimeout = 30 * time.Minute

// archiveEndpoints are the queries that a subcluster answers from its part of the archive.
type archiveEndpoints struct {
	summary   archiveQuery[CoverageQuery, archive.Summary]
	seek      archiveQuery[SeekRequest, store.SeekPoint]
	inventory archiveQuery[map[media.CameraID]media.SequenceSet, archive.Inventory]
	all       archiveQuery[media.CameraID, store.CameraSummary]
	fixes     archiveQuery[archivePositionQuery, archive.Positions]
	confirm   archiveQuery[store.Inventory, store.Inventory]
	changes   archiveQuery[archive.Cursor, archive.Changes]
	cameras   archiveQuery[struct{}, []media.CameraID]
	indexers  archiveQuery[[]media.CameraID, map[media.CameraID]control.SubclusterID]
	readBack  peercall.Endpoint[archiveRequest[[]archive.Object], []bool]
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
	Area   store.Area
}

func registerArchiveEndpoint[Query, Response any](
	d *Driver, name string, timeout time.Duration, handle func(context.Context, Query) (Response, error),
) peercall.Endpoint[archiveRequest[Query], Response] {
	return peercall.RegisterEndpoint(d.peers, "archive/"+name, timeout, func(ctx context.Context, request archiveRequest[Query]) (response Response, err error) {
		if err := d.archive.WaitForIndex(ctx, request.Revision); err != nil {
			return response, err
		}
		if err := d.checkIndexed(request.Cameras); err != nil {
			return response, err
		}
		return handle(ctx, request.Query)
	})
}

func (d *Driver) registerArchiveEndpoints() archiveEndpoints {
	return archiveEndpoints{
		summary: registerArchiveQuery(d, "summary", peercall.SearchTimeout, func(ctx context.Context, q CoverageQuery) (archive.Summary, error) {
			var expiry store.Expiry
			if q.HidesExpired {
				expiry = d.retention.GetHiddenExpiry(q.Camera)
			}
			return d.archive.SummarizeCamera(ctx, q.Camera, q.Times, expiry)
		}),
		seek: registerArchiveQuery(d, "seek", peercall.DiskQueryTimeout, func(ctx context.Context, q SeekRequest) (store.SeekPoint, error) {
			return d.archive.FindSeekPoint(ctx, q.Camera, q.Sequences, q.Target)
		}),
		inventory: registerArchiveQuery(d, "inventory", peercall.DiskQueryTimeout,
			func(_ context.Context, selection map[media.CameraID]media.SequenceSet) (archive.Inventory, error) {
				return d.archive.ListInventory(selection)
			}),
		all: registerArchiveQuery(d, "all", peercall.DiskQueryTimeout, func(_ context.Context, camera media.CameraID) (store.CameraSummary, error) {
			return d.archive.ListAll(camera)
		}),
		fixes:   registerArchiveQuery(d, "fixes", peercall.SearchTimeout, d.handleArchivePositions),
		confirm: registerArchiveQuery(d, "confirm", verificationTimeout, d.handleConfirmArchived),
		changes: registerArchiveQuery(d, "changes", peercall.DiskQueryTimeout, func(_ context.Context, cursor archive.Cursor) (archive.Changes, error) {
			return d.archive.ListChanges(cursor)
		}),
		cameras: registerArchiveQuery(d, "cameras", peercall.SearchTimeout, func(context.Context, struct{}) ([]media.CameraID, error) { return d.archive.ListCameras() }),
		indexers: registerArchiveQuery(d, "indexers", peercall.DiskQueryTimeout,
			func(_ context.Context, cameras []media.CameraID) (map[media.CameraID]control.SubclusterID, error) {
				return d.archive.FindIndexers(cameras...)
			}),
		readBack: registerArchiveEndpoint(d, "read-back", readBackTimeout, d.archive.VerifyObjects),
	}
}

func (d *Driver) handleArchivePositions(ctx context.Context, q archivePositionQuery) (archive.Positions, error) {
	if q.Camera != 0 {
		return d.archive.ListFixes(ctx, q.Camera, q.PositionQuery, d.retention.GetHiddenExpiry(q.Camera), MaxFixes+1)
	}
	return d.archive.FindCameras(ctx, q.Area, q.PositionQuery, d.retention.GetHiddenExpiry)
}

// GetRevision returns the revision of the last known state of the archive, or 0 if the cluster has none.
func (d *Driver) GetRevision() control.Revision {
	revision := control.Revision(d.revision.Load())
	if d.archive.HasBucket() && d.retention.HasUnconfirmedRestore() {
		return max(revision, 1) // The backup may be older than the archive.
	}
	return revision
}

// callArchive returns the first answer of nodes, and the node that gave it.
func callArchive[Query, Response any](
	ctx context.Context, e peercall.Endpoint[archiveRequest[Query], Response], nodes []mesh.NodeID, request archiveRequest[Query],
) (response Response, node mesh.NodeID, firstErr error) {
	for _, node := range nodes {
		answer, err := e.CallNode(ctx, node, request)
		if err == nil {
			return answer, node, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return response, 0, fmt.Errorf("%w: no node reads the archive: %w", footage.ErrUnavailable, cmp.Or(firstErr, peercall.ErrUnreachable))
}

// listArchiveReaders returns the storage nodes in the order in which to ask them about the archive: by their state in
// the last comparison of inventories, and this node first among equals.
func (d *Driver) listArchiveReaders() []mesh.NodeID {
	reports, nodes := d.config.GetComparison().Reports, peercall.ListNodeIDs(d.config.ListStorageNodes())
	rank := func(node mesh.NodeID) int {
		return peercall.ComputeRank(reports[node].HasIndex, reports[node].IsReadable, node == d.self)
	}
	slices.SortStableFunc(nodes, func(a, b mesh.NodeID) int { return rank(b) - rank(a) })
	return nodes
}

// readBackObjects is an archive.ReadBackFunc. The nodes after this one come first, which spreads the work. After
// a rejection it asks the next node, since the first may have a wrong bucket.
func (d *Driver) readBackObjects(ctx context.Context, objects []archive.Object) ([]bool, error) {
	reports := d.config.GetComparison().Reports
	nodes := slices.DeleteFunc(peercall.ListNodeIDs(d.config.ListStorageNodes()), func(node mesh.NodeID) bool { return node == d.self || !reports[node].IsReadable })
	if len(nodes) == 0 {
		return nil, errors.New("no other running node has the archive setting and reaches the bucket")
	}
	slices.SortFunc(nodes, func(a, b mesh.NodeID) int { return cmp.Compare(a-d.self, b-d.self) })
	request := archiveRequest[[]archive.Object]{Query: objects}
	isValid, node, err := callArchive(ctx, d.endpoints.readBack, nodes, request)
	for nodes = nodes[slices.Index(nodes, node)+1:]; err == nil && len(nodes) > 0 && slices.Contains(isValid, false); nodes = nodes[1:] {
		// A node that fails leaves the earlier answers.
		answers, _, _ := callArchive(ctx, d.endpoints.readBack, nodes[:1], request)
		for i := range min(len(answers), len(isValid)) {
			isValid[i] = isValid[i] || answers[i]
		}
	}
	return isValid, err
}
