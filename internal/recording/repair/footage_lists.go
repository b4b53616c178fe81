package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/wait"
)

const (
	camerasPerRebuild     = 4096
	maxConcurrentListings = 16
)

// RecordEditor changes the lists of subclusters in ownership records. ownership.Service implements it.
type RecordEditor interface {
	AddFootageSubclusters(context.Context, media.CameraID, ...control.SubclusterID) error
	CompleteFootageSubclusters(context.Context, map[media.CameraID][]control.SubclusterID) error
}

// unknownFootageSet has the cameras whose records have HasUnknownFootage. It is safe for concurrent use.
type unknownFootageSet struct {
	mutex   sync.Mutex
	cameras footage.CameraSet
}

// applyUpdate decodes only the records that can have the flag, since a takeover waits for the watchers.
func (u *unknownFootageSet) applyUpdate(update control.Update) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, entry := range update.Entries {
		mayHaveFlag := bytes.Contains(entry.Value, []byte(`"unknown_footage"`))
		if !mayHaveFlag && len(u.cameras) == 0 {
			continue
		}
		camera, err := record.ParseKey(entry.Key)
		if delete(u.cameras, camera); err == nil && mayHaveFlag {
			u.cameras[camera] = struct{}{}
		}
	}
}

func (u *unknownFootageSet) listCameras() []media.CameraID {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Sorted(maps.Keys(u.cameras))
}

// runFootageLists makes the records list every subcluster that has footage of their cameras. Ownership does that for new frames, which
// leaves the disks of a node that has joined another subcluster, and the records of a restored backup. An undivided cluster uses no list.
func (s *Service) runFootageLists(ctx context.Context) {
	unknown := unknownFootageSet{cameras: footage.CameraSet{}}
	defer s.config.Control.Watch(record.KeyPrefix, unknown.applyUpdate)()
	var cursor inventoryCursor
	for hasFailed, isRunning := false, true; isRunning; isRunning = wait.Sleep(ctx, s.config.InventoryInterval) == nil {
		err := errors.Join(s.listOwnFootage(ctx, &cursor), s.rebuildFootageLists(ctx, &unknown))
		if err != nil && !hasFailed && ctx.Err() == nil {
			s.config.Logger.Warn("update the subclusters of the cameras' footage", "error", err)
		}
		hasFailed = err != nil
	}
}

// listOwnFootage binds this node to its subcluster if it has footage, and adds that to the records of the cameras that have
// changed since cursor, which it advances.
func (s *Service) listOwnFootage(ctx context.Context, cursor *inventoryCursor) error {
	self, isListed := s.nodes.Get(s.self)
	isDivided := len(control.ListSubclusters(s.nodes.List())) > 1
	if !isListed || !self.Movable && !isDivided {
		return nil
	}
	response, err := s.endpoints.inventory.CallNode(ctx, s.self, *cursor)
	if err != nil {
		return err
	}
	cameras := footage.CameraSet{}
	cameras.AddAll(maps.Keys(response.Tables.Readable))
	cameras.AddAll(maps.Keys(response.Tables.Unreadable))
	if len(cameras) > 0 {
		if err := s.nodes.Bind(ctx, self.Subcluster, s.self); err != nil || !isDivided {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentListings)
	for camera := range cameras {
		if s.needsListing(camera, self.Subcluster) {
			group.Go(func() error { return s.config.Records.AddFootageSubclusters(ctx, camera, self.Subcluster) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	*cursor = response.Cursor
	return nil
}

// needsListing reports whether camera has a record that does not list subcluster.
func (s *Service) needsListing(camera media.CameraID, subcluster control.SubclusterID) bool {
	registration, _ := s.config.FindCamera(camera)
	return registration.Record != nil && !slices.Contains(registration.Record.ListFootageSubclusters(), subcluster)
}

// rebuildFootageLists runs on the reachable node with the lowest ID. It does no harm if two nodes run it.
func (s *Service) rebuildFootageLists(ctx context.Context, unknown *unknownFootageSet) error {
	nodes, subclusters := s.nodes.List(), s.peers.ListSubclusters()
	if len(subclusters) < 2 || slices.ContainsFunc(nodes, func(node control.NodeInfo) bool { return node.ID < s.self && s.config.Mesh.IsReachable(node.ID) }) {
		return nil
	}
	for cameras := range slices.Chunk(unknown.listCameras(), camerasPerRebuild) {
		responses, errs := s.endpoints.recorded.CallAll(ctx, subclusters, cameras)
		if len(errs) > 0 {
			return errors.Join(slices.Collect(maps.Values(errs))...)
		}
		found := make(map[media.CameraID][]control.SubclusterID, len(cameras))
		for _, camera := range cameras {
			found[camera] = nil
		}
		for subcluster, recorded := range responses {
			for _, camera := range recorded {
				found[camera] = append(found[camera], subcluster)
			}
		}
		if err := s.config.Records.CompleteFootageSubclusters(ctx, found); err != nil {
			return err
		}
	}
	return nil
}

// handleRecorded returns those of cameras that this subcluster has recorded. It fails while a node may have more than is known.
func (s *Service) handleRecorded(_ context.Context, cameras []media.CameraID) ([]media.CameraID, error) {
	view := s.GetView()
	for _, info := range s.nodes.ListSubclusterOf(s.self) {
		isKnown := func(node *nodeState) bool { return node.id() == info.ID && node.isAccountedFor() }
		if !info.VoterOnly && !slices.ContainsFunc(view.Nodes, isKnown) {
			return nil, fmt.Errorf("%w: node %q has not listed all of its footage", footage.ErrUnavailable, info.Name)
		}
	}
	return slices.DeleteFunc(slices.Clone(cameras), func(camera media.CameraID) bool {
		known := view.getExcerpt(camera)
		return !known.HasFootage() && known.ExpiredBefore == 0
	}), nil
}
