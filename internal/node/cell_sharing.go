package node

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/cellshare"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

// cellSharing connects a cellshare.Controller to the mesh and to the cameras that this node owns.
type cellSharing struct {
	node           *node
	limitedCameras prometheus.Gauge
	// mutex guards controller. No other lock is taken under it.
	mutex      sync.Mutex
	controller *cellshare.Controller
}

func (n *node) buildCellSharing() error {
	s := &cellSharing{node: n, controller: cellshare.NewController()}
	s.limitedCameras = promauto.With(n.registry).NewGauge(prometheus.GaugeOpts{
		Name: "fieldcam_ingest_rate_limited_cameras",
		Help: "Cameras that this node asks to upload slowly, to leave a crowded cell to watched cameras.",
	})
	n.mesh.Handle(mesh.KindCellReport, s.handleReports)
	n.addComponent("cell sharing", s.run)
	return nil
}

func (s *cellSharing) handleReports(from mesh.Member, message []byte) {
	reports, err := cellshare.ParseReports(message)
	if err != nil {
		s.node.logger.Warn("dropped a malformed message", "node", from.Node, "error", err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controller.AddReports(media.Now(), reports)
}

func (s *cellSharing) run(ctx context.Context) error {
	for wait.Sleep(ctx, cellshare.Interval) == nil {
		reports := s.listOwnReports()
		if err := s.broadcastReports(reports); err != nil {
			return err
		}
		s.sendLimits(reports)
	}
	return nil
}

func (s *cellSharing) listOwnReports() (reports []cellshare.Report) {
	now, _ := s.node.mesh.ClusterTime()
	for _, status := range s.node.ingest.Statuses() {
		if !status.HasSession || !status.Connected {
			continue
		}
		if report, ok := cellshare.NewReport(now, status.Camera, &status.Agent, status.Demand); ok {
			reports = append(reports, report)
		}
	}
	return reports
}

func (s *cellSharing) broadcastReports(reports []cellshare.Report) error {
	if len(reports) == 0 {
		return nil
	}
	message, err := cellshare.EncodeReports(reports)
	if err != nil {
		return err
	}
	for _, peer := range s.node.mesh.Peers() {
		s.node.mesh.Send(peer.Member.Node, mesh.KindCellReport, message)
	}
	return nil
}

func (s *cellSharing) sendLimits(ownReports []cellshare.Report) {
	s.mutex.Lock()
	now := media.Now()
	s.controller.AddReports(now, ownReports)
	limits := s.controller.Update(now)
	s.mutex.Unlock()

	limitedCount := 0
	for _, report := range ownReports {
		limit, exists := limits[report.Camera]
		if exists {
			s.node.ingest.SendNotice(report.Camera, wire.Notice{RateLimit: &limit})
		}
		if limit.Kbps > 0 {
			limitedCount++
		}
	}
	s.limitedCameras.Set(float64(limitedCount))
}
