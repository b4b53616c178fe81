package recording

import (
	"context"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

const (
	// memoryQueryTimeout applies to answers from memory, and diskQueryTimeout to those that wait for a
	// few disk operations.
	memoryQueryTimeout = 5 * time.Second
	diskQueryTimeout   = 10 * time.Second
	searchTimeout      = time.Minute
	// delegationTimeout applies to a request for a whole subcluster, which can take several searches. The failure detector ends
	// a call to a node that hangs.
	delegationTimeout = 10 * searchTimeout
)

// endpoints are the queries that a node answers from its own store, or for its subcluster.
type endpoints struct {
	summary   endpoint[media.CameraID, summaryResponse]
	seek      endpoint[seekRequest, store.SeekPoint]
	inventory endpoint[inventoryCursor, inventoryResponse]
	fixes     endpoint[fixesRequest, []Fix]
	sightings endpoint[sightingsRequest, store.Sightings]
	holdings  endpoint[fixesRequest, holdingsResponse]
	archive   archiveEndpoints
	// unreadable returns the spans with the positions of a request that the node has and cannot read.
	unreadable      endpoint[fixesRequest, store.Inventory]
	copyFixes       endpoint[[]Fix, struct{}]
	reportedFixes   endpoint[positionRequest, []Fix]
	reportedTimes   endpoint[media.TimeRange, map[media.CameraID][]media.TimeRange]
	backlogDeletion endpoint[deletionRequest, deletionPart]

	coverage      subclusterEndpoint[media.CameraID, coveragePart]
	excerpts      subclusterEndpoint[[]media.CameraID, map[media.CameraID]excerpt]
	positions     subclusterEndpoint[positionRequest, positionResponse]
	positionGaps  subclusterEndpoint[positionGapRequest, map[media.CameraID]PositionGap]
	deletion      subclusterEndpoint[deletionRequest, deletionPart]
	evacuation    subclusterEndpoint[mesh.NodeID, NodeStatus]
	removal       subclusterEndpoint[mesh.NodeID, deletionPart]
	recorded      subclusterEndpoint[[]media.CameraID, []media.CameraID]
	outsideCopies subclusterEndpoint[[]media.CameraID, outsideCopies]
}

type summaryResponse struct {
	Summary store.CameraSummary
	// IsCaughtUp is clusterView.knowsAllFootage of the answering node.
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
				return summaryResponse{local.SummarizeCamera(camera), s.latest.Load().knowsAllFootage(), local.HasUnreadableDisk(), s.getArchiveRevision()}, nil
			}),
		seek: registerEndpoint(s, "seek", diskQueryTimeout, func(ctx context.Context, r seekRequest) (store.SeekPoint, error) {
			return local.FindSeekPoint(ctx, r.Camera, r.Sequences, r.Target)
		}),
		inventory: registerEndpoint(s, "inventory", diskQueryTimeout, s.handleInventory),
		fixes: registerEndpoint(s, "fixes", searchTimeout, func(_ context.Context, r fixesRequest) ([]Fix, error) {
			return local.ListFixes(r.Camera, r.Times, MaxFixes+1)
		}),
		sightings: registerEndpoint(s, "sightings", searchTimeout, func(ctx context.Context, r sightingsRequest) (store.Sightings, error) {
			return local.FindCameras(ctx, r.Area, r.Times)
		}),
		holdings: registerEndpoint(s, "holdings", memoryQueryTimeout, s.handleHoldings),
		archive:  s.registerArchiveEndpoints(),

		unreadable: registerEndpoint(s, "unreadable", memoryQueryTimeout, s.handleUnreadable),
		copyFixes: registerEndpoint(s, "copy-fixes", memoryQueryTimeout, func(_ context.Context, fixes []Fix) (struct{}, error) {
			local.ReportedFixes().AddFixes(fixes)
			return struct{}{}, nil
		}),
		reportedFixes: registerEndpoint(s, "reported-fixes", searchTimeout, s.handleReportedFixes),
		reportedTimes: registerEndpoint(s, "reported-times", memoryQueryTimeout,
			func(_ context.Context, times media.TimeRange) (map[media.CameraID][]media.TimeRange, error) {
				return local.ReportedFixes().ListTimes(times), nil
			}),
		backlogDeletion: registerEndpoint(s, "backlog-deletion", searchTimeout, s.handleBacklogDeletion),

		coverage:      registerSubclusterEndpoint(s, "coverage", delegationTimeout, s.fetchCoveragePart),
		excerpts:      registerSubclusterEndpoint(s, "excerpts", delegationTimeout, s.handleExcerpts),
		positions:     registerSubclusterEndpoint(s, "positions", delegationTimeout, s.handlePositions),
		positionGaps:  registerSubclusterEndpoint(s, "position-gaps", delegationTimeout, s.handlePositionGaps),
		deletion:      registerSubclusterEndpoint(s, "deletion", delegationTimeout, s.handleDeletion),
		evacuation:    registerSubclusterEndpoint(s, "evacuation", delegationTimeout, s.handleEvacuation),
		removal:       registerSubclusterEndpoint(s, "removal", delegationTimeout, s.handleRemoval),
		recorded:      registerSubclusterEndpoint(s, "recorded", delegationTimeout, s.handleRecorded),
		outsideCopies: registerSubclusterEndpoint(s, "copies", delegationTimeout, s.handleOutsideCopies),
	}
	s.endpoints.coverage.isPoor = func(part coveragePart) bool { return part.IsPartitioned }
	m.Mux().HandleFunc("POST "+pathPrefix+readFramesName, s.handleReadFrames)
	m.Mux().HandleFunc("POST "+pathPrefix+copyFramesName+"/{subcluster}", s.handleCopyFrames)
}
