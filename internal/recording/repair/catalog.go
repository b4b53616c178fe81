package repair

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

// catalogBytesPerSecond limits the disk writes that keep a large catalog current.
const catalogBytesPerSecond = 1 << 20

// catalog lists the footage that a subcluster has stored and retention has not deleted. Each of its nodes keeps
// one on disk, so footage whose copies are all destroyed is still known to have existed. It is immutable.
type catalog struct {
	ObservedAt media.Timestamp `cbor:"1,keyasint"`
	// Readable holds the frames that a node had then, and Missing the others.
	Readable store.Inventory `cbor:"2,keyasint"`
	Missing  store.Inventory `cbor:"3,keyasint"`
	// ExpiredBefore has the end of the newest footage that any node has deleted. It outlives that node's index.
	ExpiredBefore map[media.CameraID]media.Timestamp `cbor:"4,keyasint"`
	// Lost is the part of Missing that was missing while all disks of all nodes were readable.
	Lost store.Inventory `cbor:"5,keyasint"`
	// Nodes are those whose whole inventory the catalog has included at any time.
	Nodes []mesh.NodeID `cbor:"6,keyasint"`
	// SeenAt has, for each camera of Missing, the last ObservedAt at which any of those frames was readable.
	SeenAt map[media.CameraID]media.Timestamp `cbor:"7,keyasint"`
	// Released are the nodes that were evacuated and take no cameras.
	Released []mesh.NodeID `cbor:"8,keyasint"`
	// RepairedDisks are this node's unreadable data directories, if their footage has two copies elsewhere.
	RepairedDisks []string             `cbor:"9,keyasint"`
	Subcluster    control.SubclusterID `cbor:"10,keyasint,omitempty"`
}

var catalogDecoder, _ = cbor.DecOptions{MaxMapPairs: math.MaxInt32}.DecMode()

// parseNewestCatalog returns an empty catalog if none of encoded is a valid one of subcluster.
func parseNewestCatalog(encoded [][]byte, subcluster control.SubclusterID) catalog {
	newest := catalog{Subcluster: subcluster}
	for _, data := range encoded {
		var candidate catalog
		if catalogDecoder.Unmarshal(data, &candidate) == nil && candidate.Subcluster == subcluster && candidate.ObservedAt >= newest.ObservedAt {
			newest = candidate
		}
	}
	return newest
}

// runCatalogWriter saves the latest catalog after a change and when ctx ends. A stalled disk blocks only
// this goroutine.
func (s *Service) runCatalogWriter(ctx context.Context) {
	var saved *View
	for interval, isRunning := s.config.InventoryInterval, true; isRunning; {
		isRunning = wait.Sleep(ctx, interval) == nil
		view := s.GetView()
		if isRunning && saved != nil && view.hasCatalogOf(saved) {
			continue
		}
		data, err := cbor.Marshal(view.Catalog)
		if err == nil {
			err = s.config.Store.SaveCatalog(data)
		}
		if saved = view; err != nil {
			s.config.Logger.Warn("save the catalog of recordings", "error", err)
			saved = nil
		}
		interval = max(s.config.InventoryInterval, time.Duration(len(data))*time.Second/catalogBytesPerSecond)
	}
}

// hasCatalogOf reports whether the catalogs of v and earlier differ only in ObservedAt.
func (v *View) hasCatalogOf(earlier *View) bool {
	a, b := v.Catalog, earlier.Catalog
	return v.catalogVersion == earlier.catalogVersion && slices.Equal(a.Nodes, b.Nodes) && slices.Equal(a.Released, b.Released) &&
		slices.Equal(a.RepairedDisks, b.RepairedDisks)
}

// mergeExpiredBefore returns the next catalog's ExpiredBefore of camera.
func mergeExpiredBefore(camera media.CameraID, previous catalog, nodes []*nodeState) media.Timestamp {
	merged := previous.ExpiredBefore[camera]
	for _, node := range nodes {
		merged = max(merged, node.histories[camera].ExpiredBefore, node.catalog.ExpiredBefore[camera])
	}
	return merged
}
