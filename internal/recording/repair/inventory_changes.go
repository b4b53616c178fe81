package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// cameraTables are the parts of a node's inventory that have an entry for each camera.
type cameraTables struct {
	// Readable and Unreadable are those of store.Contents.
	Readable   store.Inventory                        `cbor:"1,keyasint,omitempty"`
	Unreadable store.Inventory                        `cbor:"2,keyasint,omitempty"`
	Histories  map[media.CameraID]store.CameraHistory `cbor:"3,keyasint,omitempty"`
	// Expired are the frames of Readable that repair has found to need no copy.
	Expired store.Inventory `cbor:"4,keyasint,omitempty"`
	// Unverified is archiveVerification.Unverified.
	Unverified store.Inventory `cbor:"5,keyasint,omitempty"`
	// The fields below are from the node's catalog. They tell a node with a new disk what was lost or deleted.
	ExpiredBefore map[media.CameraID]media.Timestamp `cbor:"6,keyasint,omitempty"`
	Missing       store.Inventory                    `cbor:"7,keyasint,omitempty"`
	Lost          store.Inventory                    `cbor:"8,keyasint,omitempty"`
	// Unlocated is the footage that the catalog lists as missing and not as lost.
	Unlocated store.Inventory `cbor:"9,keyasint,omitempty"`
}

// replaceCameras returns t with the entries of cameras taken from changes. With an empty t, it selects them from changes.
func (t cameraTables) replaceCameras(cameras []media.CameraID, changes cameraTables) cameraTables {
	return cameraTables{
		Readable: footage.ReplaceEntries(t.Readable, cameras, changes.Readable), Unreadable: footage.ReplaceEntries(t.Unreadable, cameras, changes.Unreadable),
		Histories: footage.ReplaceEntries(t.Histories, cameras, changes.Histories), Expired: footage.ReplaceEntries(t.Expired, cameras, changes.Expired),
		Unverified:    footage.ReplaceEntries(t.Unverified, cameras, changes.Unverified),
		ExpiredBefore: footage.ReplaceEntries(t.ExpiredBefore, cameras, changes.ExpiredBefore), Missing: footage.ReplaceEntries(t.Missing, cameras, changes.Missing),
		Lost: footage.ReplaceEntries(t.Lost, cameras, changes.Lost), Unlocated: footage.ReplaceEntries(t.Unlocated, cameras, changes.Unlocated),
	}
}

// inventoryCursor names one state of a node's cameraTables. The zero value precedes all.
type inventoryCursor struct {
	// Log is drawn at random by each process.
	Log, Version uint64
}

// inventoryResponse is a node's inventory, or the part of it that has changed since a cursor.
type inventoryResponse struct {
	Cursor inventoryCursor
	// Tables has all cameras if IsWhole is set, and otherwise those of Changed.
	Tables  cameraTables
	IsWhole bool
	Changed []media.CameraID
	// Subcluster is that of the catalog.
	Subcluster control.SubclusterID
	Disks      []store.DiskStatus
	// Catalog has only Nodes, Released and RepairedDisks.
	Catalog               catalog
	Archive               driver.Report
	IsIncomplete          bool
	IsVerificationPending bool
	// ComparedLogs is View.comparedLogs.
	ComparedLogs []uint64
	// SpareBytes is the result of spaceReserve.computeSpareBytes.
	SpareBytes int64
}

// applyTo returns r with the whole tables, given those of the response to which its request referred.
func (r inventoryResponse) applyTo(previous cameraTables) inventoryResponse {
	if !r.IsWhole {
		r.Tables = previous.replaceCameras(r.Changed, r.Tables)
	}
	return r
}

// inventoryLog numbers the changes of this node's cameraTables.
type inventoryLog struct {
	// id is the Log of every cursor.
	id uint64

	mutex  sync.Mutex
	cursor inventoryCursor
	// tables is immutable. changedAt has the version of the last change of each camera that it has ever had.
	tables    cameraTables
	changedAt map[media.CameraID]uint64
	// catalogVersion and hasAllNodes are those of the view from which tables has the catalog's entries.
	catalogVersion uint64
	hasAllNodes    bool
}

func newInventoryLog() *inventoryLog {
	id := rand.Uint64() | 1
	return &inventoryLog{id: id, cursor: inventoryCursor{Log: id}, changedAt: map[media.CameraID]uint64{}}
}

// appendDifferences appends the cameras whose entries differ.
func appendDifferences[Table ~map[media.CameraID]Value, Value any](cameras []media.CameraID, a, b Table, isEqual func(a, b Value) bool) []media.CameraID {
	for camera, value := range a {
		if other, isListed := b[camera]; !isListed || !isEqual(value, other) {
			cameras = append(cameras, camera)
		}
	}
	for camera := range b {
		if _, isListed := a[camera]; !isListed {
			cameras = append(cameras, camera)
		}
	}
	return cameras
}

// update requires l.mutex.
func (l *inventoryLog) update(stored store.Changes, expired, unverified store.Inventory, view *View) {
	next, changed := l.tables, slices.Clone(stored.Cameras)
	next.Readable, next.Unreadable = footage.ReplaceEntries(next.Readable, changed, stored.Readable), footage.ReplaceEntries(next.Unreadable, changed, stored.Unreadable)
	next.Histories = footage.ReplaceEntries(next.Histories, changed, stored.Histories)
	replace := func(table *store.Inventory, current store.Inventory) {
		changed, *table = appendDifferences(changed, *table, current, slices.Equal), current
	}
	replace(&next.Expired, expired)
	replace(&next.Unverified, unverified)
	if l.catalogVersion != view.catalogVersion || l.hasAllNodes != view.hasAllNodes {
		l.catalogVersion, l.hasAllNodes = view.catalogVersion, view.hasAllNodes
		changed = appendDifferences(changed, next.ExpiredBefore, view.Catalog.ExpiredBefore, func(a, b media.Timestamp) bool { return a == b })
		next.ExpiredBefore = view.Catalog.ExpiredBefore
		replace(&next.Lost, view.Catalog.Lost)
		replace(&next.Unlocated, view.listUnlocated())
		if view.hasAllNodes {
			replace(&next.Missing, view.Catalog.Missing)
		} else {
			replace(&next.Missing, nil)
		}
	}
	if l.tables = next; len(changed) > 0 {
		l.cursor.Version++
	}
	for _, camera := range changed {
		l.changedAt[camera] = l.cursor.Version
	}
}

// readSince requires l.mutex.
func (l *inventoryLog) readSince(cursor inventoryCursor) inventoryResponse {
	response := inventoryResponse{Cursor: l.cursor, IsWhole: cursor.Log != l.cursor.Log}
	if response.IsWhole {
		response.Tables = l.tables
	} else if cursor != l.cursor {
		for camera, version := range l.changedAt {
			if version > cursor.Version {
				response.Changed = append(response.Changed, camera)
			}
		}
		response.Tables = cameraTables{}.replaceCameras(response.Changed, l.tables)
	}
	return response
}

func (s *Service) handleInventory(ctx context.Context, cursor inventoryCursor) (inventoryResponse, error) {
	// A frame that is durable on its other node and only queued here needs no repair.
	local, log := s.config.Store, s.inventoryLog
	if err := local.WaitForCommits(ctx); err != nil {
		return inventoryResponse{}, err
	}
	log.mutex.Lock()
	view, verification, stored := s.GetView(), s.verification.Load(), local.TakeChanges(s.config.RepairDelay)
	log.update(stored, s.expiredFrames.getInventory(), verification.Unverified, view)
	response := log.readSince(cursor)
	log.mutex.Unlock()
	response.Subcluster, response.Disks, response.Archive = view.Catalog.Subcluster, local.Disks(), s.archive.BuildReport()
	response.Catalog = catalog{Nodes: view.Catalog.Nodes, Released: view.Catalog.Released, RepairedDisks: view.Catalog.RepairedDisks}
	response.IsIncomplete, response.IsVerificationPending = stored.IsIncomplete, verification.IsPending
	response.ComparedLogs = view.comparedLogs
	response.SpareBytes = s.reserve.computeSpareBytes(sumFreeBytes(response.Disks))
	return response, nil
}
