package recording

import (
	"context"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

const (
	// memoryQueryTimeout applies to answers from memory, and diskQueryTimeout to those that wait for a
	// few disk operations.
	memoryQueryTimeout = 5 * time.Second
	diskQueryTimeout   = 10 * time.Second
	searchTimeout      = time.Minute
)

// endpoints are the queries that a node answers from its own store.
type endpoints struct {
	summary   endpoint[media.CameraID, summaryResponse]
	seek      endpoint[seekRequest, store.SeekPoint]
	inventory endpoint[struct{}, inventoryResponse]
	fixes     endpoint[fixesRequest, []Fix]
	sightings endpoint[sightingsRequest, store.Sightings]
	holdings  endpoint[fixesRequest, holdingsResponse]
	archive   archiveEndpoints
	// unreadable returns the spans with the positions of a request that the node has and cannot read.
	unreadable endpoint[fixesRequest, store.Inventory]
	// confirmArchived is archive.Archive.ConfirmArchived.
	confirmArchived endpoint[archiveRequest[store.Inventory], store.Inventory]
}

type summaryResponse struct {
	Summary store.CameraSummary
	// IsCaughtUp is clusterView.isCaughtUp of the answering node.
	IsCaughtUp bool
	// HasUnreadableDisk is set if a disk may hold frames that Summary does not list as readable.
	HasUnreadableDisk bool
	// ArchiveRevision is read after Summary, so that state of the archive has what the node has evicted.
	ArchiveRevision control.Revision
}

type seekRequest struct {
	Camera    media.CameraID
	Sequences media.SequenceRange
	Target    media.Timestamp
}

type inventoryResponse struct {
	Inventory store.Inventory
	Histories map[media.CameraID]store.CameraHistory
	Disks     []store.DiskStatus
	// Catalog has no Readable. It tells a node with a new disk what was lost or deleted.
	Catalog catalog
	Archive archiveReport
	// Unreadable and IsIncomplete are those of store.Contents.
	Unreadable   store.Inventory
	IsIncomplete bool
	// Expired are the frames of Inventory that repair has found to need no copy.
	Expired store.Inventory
	// Unlocated is the footage that the node's catalog lists as missing and not as lost.
	Unlocated    store.Inventory
	Verification archiveVerification
}

type fixesRequest struct {
	Camera media.CameraID
	Times  media.TimeRange
}

type sightingsRequest struct {
	Area  Area
	Times media.TimeRange
}

func (s *Service) registerEndpoints() {
	m, local := s.config.Mesh, s.config.Store
	s.endpoints = endpoints{
		summary: registerEndpoint(s, "summary", memoryQueryTimeout,
			func(_ context.Context, camera media.CameraID) (summaryResponse, error) {
				return summaryResponse{local.SummarizeCamera(camera), s.latest.Load().isCaughtUp, local.HasUnreadableDisk(), s.getArchiveRevision()}, nil
			}),
		seek: registerEndpoint(s, "seek", diskQueryTimeout, func(ctx context.Context, r seekRequest) (store.SeekPoint, error) {
			return local.FindSeekPoint(ctx, r.Camera, r.Sequences, r.Target)
		}),
		inventory: registerEndpoint(s, "inventory", diskQueryTimeout, func(ctx context.Context, _ struct{}) (inventoryResponse, error) {
			// A frame that is durable on its other node and only queued here needs no repair.
			if err := local.WaitForCommits(ctx); err != nil {
				return inventoryResponse{}, err
			}
			view := s.latest.Load()
			known := catalog{ExpiredBefore: view.catalog.ExpiredBefore, Lost: view.catalog.Lost, Nodes: view.catalog.Nodes, Released: view.catalog.Released}
			known.RepairedDisks = view.catalog.RepairedDisks
			if view.hasAllNodes {
				known.Missing = view.catalog.Missing
			}
			contents := local.ListContents(s.config.RepairDelay)
			return inventoryResponse{
				Inventory:    contents.Readable,
				Histories:    local.ListHistories(),
				Disks:        local.Disks(),
				Catalog:      known,
				Archive:      s.buildArchiveReport(),
				Unreadable:   contents.Unreadable,
				IsIncomplete: contents.IsIncomplete,
				Expired:      s.expiredFrames.getInventory(),
				Unlocated:    view.listUnlocated(),
				Verification: *s.verification.Load(),
			}, nil
		}),
		fixes: registerEndpoint(s, "fixes", searchTimeout, func(_ context.Context, r fixesRequest) ([]Fix, error) {
			return local.ListFixes(r.Camera, r.Times, MaxFixes+1)
		}),
		sightings: registerEndpoint(s, "sightings", searchTimeout, func(ctx context.Context, r sightingsRequest) (store.Sightings, error) {
			return local.FindCameras(ctx, r.Area, r.Times)
		}),
		holdings: registerEndpoint(s, "holdings", memoryQueryTimeout, s.handleHoldings),
		archive:  s.registerArchiveEndpoints(),

		unreadable:      registerEndpoint(s, "unreadable", memoryQueryTimeout, s.handleUnreadable),
		confirmArchived: registerArchiveEndpoint(s, "confirm", verificationTimeout, s.handleConfirmArchived),
	}
	m.Mux().HandleFunc("POST "+pathPrefix, s.handleQuery)
	m.Mux().HandleFunc("POST "+pathPrefix+readFramesName, s.handleReadFrames)
	m.Mux().HandleFunc("POST "+pathPrefix+copyFramesName, s.handleCopyFrames)
}
