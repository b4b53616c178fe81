package repair

import (
	"context"
	"maps"
	"slices"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// archiveFeed is the monitor's position in the changes of the archive.
type archiveFeed struct {
	// revision is the newest that a node has reported, so that state of the archive has what the nodes have evicted.
	revision control.Revision
	cursor   archive.Cursor
	// cameras is immutable, and has every camera of the archive.
	cameras footage.CameraSet
	// staleCameras are those whose last query failed.
	staleCameras []media.CameraID
}

// updateArchiveReports takes the nodes' reports, and returns whether they change the result of every camera.
func (m *monitor) updateArchiveReports(view *View) bool {
	hadArchive, replacedCopies, awaitedTakeOver := m.archive.Spans != nil, m.archive.replacesCopies, m.archive.awaitsTakeOver
	m.archive.awaitsTakeOver = slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return node.isPresent() && node.archive.AwaitsTakeOver })
	view.Reports, m.archive.replacesCopies = map[mesh.NodeID]driver.Report{}, false
	m.archiveFeed.revision = m.service.archive.GetRevision()
	// Only a node that can use the bucket overrules one that refuses it.
	isRefused := slices.ContainsFunc(m.nodes, func(node *nodeState) bool { return node.archive.IsRefused })
	for _, node := range m.nodes {
		if node.isPresent() && !node.info.VoterOnly {
			view.Reports[node.id()] = node.archive
		}
		m.archiveFeed.revision = max(m.archiveFeed.revision, node.archive.Revision)
		if m.archive.Spans == nil && (node.archive.IsConfigured || m.archiveFeed.revision != 0) {
			m.archive.Spans = store.Inventory{}
		}
		m.archive.replacesCopies = m.archive.replacesCopies ||
			node.archive.IsConfigured && node.archive.KeyInBackup && (node.archive.Error == "" || !isRefused)
	}
	return hadArchive != (m.archive.Spans != nil) || replacedCopies != m.archive.replacesCopies || awaitedTakeOver != m.archive.awaitsTakeOver
}

// updateArchive adds to cameras those whose objects have changed, and fetches the archived part of their inventories and of
// previous. If no node can tell, the last answer stands.
func (m *monitor) updateArchive(ctx context.Context, view *View, cameras footage.CameraSet, previous catalog) {
	feed := &m.archiveFeed
	if m.archive.Spans != nil {
		m.addArchiveChanges(ctx, cameras, previous)
		inventories := []store.Inventory{previous.Readable, previous.Missing}
		for _, node := range m.nodes {
			inventories = append(inventories, node.current)
		}
		var archived archive.Inventory
		archived, feed.staleCameras = m.service.archive.FetchArchived(ctx, feed.revision, slices.Collect(maps.Keys(cameras)), inventories...)
		answered := maps.Clone(cameras)
		for _, camera := range feed.staleCameras {
			delete(answered, camera)
		}
		m.archive.Spans = footage.ReplaceEntries(m.archive.Spans, slices.Collect(maps.Keys(answered)), archived.Spans)
		m.archive.Inherited = footage.ReplaceEntries(m.archive.Inherited, slices.Collect(maps.Keys(answered)), archived.Inherited)
		m.archive.ExpiredBefore = archived.ExpiredBefore // The catalog keeps the earlier entries.
	}
	view.Archived, view.ArchivedCameras = m.archive.Spans, feed.cameras
}

func (m *monitor) addArchiveChanges(ctx context.Context, cameras footage.CameraSet, previous catalog) {
	feed := &m.archiveFeed
	cameras.AddAll(slices.Values(feed.staleCameras))
	changes, err := m.service.archive.FetchChanges(ctx, feed.revision, feed.cursor)
	if err != nil {
		return
	}
	changed := slices.Concat(changes.Indexed, changes.Foreign)
	isNew := func(camera media.CameraID) bool {
		_, isKnown := feed.cameras[camera]
		return !isKnown
	}
	if feed.cursor = changes.Cursor; changes.IsWhole {
		feed.cameras = nil
		cameras.AddAll(maps.Keys(m.archive.Spans)) // A rebuilt index may lack some.
	}
	if slices.ContainsFunc(changed, isNew) {
		feed.cameras = maps.Collect(maps.All(feed.cameras))
		feed.cameras.AddAll(slices.Values(changed))
	}
	cameras.AddAll(slices.Values(changes.Indexed))
	for _, camera := range changes.Foreign {
		if len(previous.Readable[camera])+len(previous.Missing[camera]) > 0 {
			cameras[camera] = struct{}{}
		}
	}
}
