package driver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
)

// archiveQuery is a query that the subcluster that indexes a camera answers. Within it, a node that lacks the setting, the
// bucket or a current index leaves the answer to another.
type archiveQuery[Query, Response any] struct {
	driver     *Driver
	subcluster peercall.SubclusterEndpoint[archiveRequest[Query], archiveAnswer[Response]]
}

type archiveAnswer[Response any] struct {
	Response Response
	Reader   mesh.NodeID
}

func registerArchiveQuery[Query, Response any](
	d *Driver, name string, timeout time.Duration, handle func(context.Context, Query) (Response, error),
) archiveQuery[Query, Response] {
	reader := registerArchiveEndpoint(d, name, timeout, handle)
	return archiveQuery[Query, Response]{d, peercall.RegisterSubclusterEndpoint(d.peers, "archive/"+name, max(timeout, peercall.DelegationTimeout),
		func(ctx context.Context, request archiveRequest[Query]) (answer archiveAnswer[Response], err error) {
			answer.Response, answer.Reader, err = callArchive(ctx, reader, d.listArchiveReaders(), request)
			return answer, err
		})}
}

// checkIndexed keeps a node from taking the cameras of another subcluster for cameras without objects.
func (d *Driver) checkIndexed(cameras []media.CameraID) error {
	if len(cameras) == 0 {
		return nil
	}
	indexers, err := d.archive.FindIndexers(cameras...)
	for camera, indexer := range indexers {
		return fmt.Errorf("subcluster %d indexes camera %d", indexer, camera)
	}
	return err
}

// groupByIndexer returns the cameras about which to ask each subcluster. The index of any subcluster can tell, so one that
// is still building its own asks the next.
func (d *Driver) groupByIndexer(ctx context.Context, revision control.Revision, cameras []media.CameraID) (map[control.SubclusterID][]media.CameraID, error) {
	subclusters := d.peers.ListSubclusters()
	if len(subclusters) == 1 {
		return map[control.SubclusterID][]media.CameraID{subclusters[0]: cameras}, nil
	}
	var firstErr error
	ownIndex := max(slices.Index(subclusters, d.peers.GetSubcluster()), 0)
	for _, asked := range slices.Concat(subclusters[ownIndex:], subclusters[:ownIndex]) {
		answer, err := d.endpoints.indexers.subcluster.CallSubcluster(ctx, asked, archiveRequest[[]media.CameraID]{Revision: revision, Query: cameras})
		if firstErr = cmp.Or(firstErr, err); err != nil {
			continue
		}
		groups := map[control.SubclusterID][]media.CameraID{}
		for _, camera := range cameras {
			indexer, isForeign := answer.Response[camera]
			if !isForeign {
				indexer = asked
			}
			groups[indexer] = append(groups[indexer], camera)
		}
		return groups, nil
	}
	return nil, firstErr
}

// callIndexer asks the subcluster that indexes camera or, for camera zero, this one. It also returns the node that answered.
func (q archiveQuery[Query, Response]) callIndexer(
	ctx context.Context, revision control.Revision, camera media.CameraID, query Query,
) (response Response, reader mesh.NodeID, _ error) {
	d, request := q.driver, archiveRequest[Query]{Revision: revision, Query: query}
	indexer := d.peers.GetSubcluster()
	if camera != 0 {
		groups, err := d.groupByIndexer(ctx, revision, []media.CameraID{camera})
		if err != nil {
			return response, 0, err
		}
		for subcluster, cameras := range groups {
			indexer, request.Cameras = subcluster, cameras
		}
	}
	answer, err := q.subcluster.CallSubcluster(ctx, indexer, request)
	return answer.Response, answer.Reader, err
}

// callIndexers sends each subcluster the entries of query that it indexes, and also returns the cameras without an answer.
func callIndexers[Query ~map[media.CameraID]Value, Value, Response any](
	ctx context.Context, q archiveQuery[Query, Response], revision control.Revision, query Query,
) (responses []Response, failed []media.CameraID) {
	cameras := slices.Collect(maps.Keys(query))
	groups, err := q.driver.groupByIndexer(ctx, revision, cameras)
	if err != nil {
		return nil, cameras
	}
	requests := map[control.SubclusterID]archiveRequest[Query]{}
	for indexer, group := range groups {
		requests[indexer] = archiveRequest[Query]{revision, group, footage.ReplaceEntries(Query{}, group, query)}
	}
	answers, errs := q.subcluster.CallEach(ctx, requests)
	for _, answer := range answers {
		responses = append(responses, answer.Response)
	}
	for indexer := range errs {
		failed = append(failed, groups[indexer]...)
	}
	return responses, failed
}
