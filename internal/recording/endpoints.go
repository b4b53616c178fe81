package recording

import (
	"context"

	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// endpoints are the queries that a node answers from its own store, or for its subcluster.
type endpoints struct {
	summary   peercall.Endpoint[media.CameraID, summaryResponse]
	seek      peercall.Endpoint[driver.SeekRequest, store.SeekPoint]
	fixes     peercall.Endpoint[fixesRequest, []Fix]
	sightings peercall.Endpoint[sightingsRequest, store.Sightings]
	holdings  peercall.Endpoint[fixesRequest, holdingsResponse]
	// unreadable returns the spans with the positions of a request that the node has and cannot read.
	unreadable    peercall.Endpoint[fixesRequest, store.Inventory]
	copyFixes     peercall.Endpoint[[]Fix, struct{}]
	reportedFixes peercall.Endpoint[positionRequest, []Fix]
	reportedTimes peercall.Endpoint[media.TimeRange, map[media.CameraID][]media.TimeRange]

	coverage     peercall.SubclusterEndpoint[media.CameraID, coveragePart]
	positions    peercall.SubclusterEndpoint[positionRequest, positionResponse]
	positionGaps peercall.SubclusterEndpoint[positionGapRequest, map[media.CameraID]PositionGap]
}

type summaryResponse struct {
	Summary store.CameraSummary
	// IsCaughtUp is View.KnowsAllFootage of the answering node.
	IsCaughtUp bool
	// HasUnreadableDisk is set if a disk may hold frames that Summary does not list as readable.
	HasUnreadableDisk bool
	// ArchiveRevision is read after Summary, so that state of the archive has what the node has evicted.
	ArchiveRevision control.Revision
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
		summary: peercall.RegisterEndpoint(s.peers, "summary", peercall.MemoryQueryTimeout,
			func(_ context.Context, camera media.CameraID) (summaryResponse, error) {
				return summaryResponse{local.SummarizeCamera(camera), s.GetView().KnowsAllFootage(), local.HasUnreadableDisk(), s.GetRevision()}, nil
			}),
		seek: peercall.RegisterEndpoint(s.peers, "seek", peercall.DiskQueryTimeout, func(ctx context.Context, r driver.SeekRequest) (store.SeekPoint, error) {
			return local.FindSeekPoint(ctx, r.Camera, r.Sequences, r.Target)
		}),
		fixes: peercall.RegisterEndpoint(s.peers, "fixes", peercall.SearchTimeout, func(_ context.Context, r fixesRequest) ([]Fix, error) {
			return local.ListFixes(r.Camera, r.Times, driver.MaxFixes+1)
		}),
		sightings: peercall.RegisterEndpoint(s.peers, "sightings", peercall.SearchTimeout, func(ctx context.Context, r sightingsRequest) (store.Sightings, error) {
			return local.FindCameras(ctx, r.Area, r.Times)
		}),
		holdings: peercall.RegisterEndpoint(s.peers, "holdings", peercall.MemoryQueryTimeout, s.handleHoldings),

		unreadable: peercall.RegisterEndpoint(s.peers, "unreadable", peercall.MemoryQueryTimeout, s.handleUnreadable),
		copyFixes: peercall.RegisterEndpoint(s.peers, "copy-fixes", peercall.MemoryQueryTimeout, func(_ context.Context, fixes []Fix) (struct{}, error) {
			local.ReportedFixes().AddFixes(fixes)
			return struct{}{}, nil
		}),
		reportedFixes: peercall.RegisterEndpoint(s.peers, "reported-fixes", peercall.SearchTimeout, s.handleReportedFixes),
		reportedTimes: peercall.RegisterEndpoint(s.peers, "reported-times", peercall.MemoryQueryTimeout,
			func(_ context.Context, times media.TimeRange) (map[media.CameraID][]media.TimeRange, error) {
				return local.ReportedFixes().ListTimes(times), nil
			}),

		coverage:     peercall.RegisterSubclusterEndpoint(s.peers, "coverage", peercall.DelegationTimeout, s.fetchCoveragePart),
		positions:    peercall.RegisterSubclusterEndpoint(s.peers, "positions", peercall.DelegationTimeout, s.handlePositions),
		positionGaps: peercall.RegisterSubclusterEndpoint(s.peers, "position-gaps", peercall.DelegationTimeout, s.handlePositionGaps),
	}
	s.endpoints.coverage.IsPoor = func(part coveragePart) bool { return part.IsPartitioned }
	m.Mux().HandleFunc("POST "+peercall.PathPrefix+readFramesName, s.handleReadFrames)
}
