package node

import (
	"iter"
	"path/filepath"
	"slices"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/diskcall"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/modemhistory"
)

func (n *node) buildModemHistory() *modemhistory.History {
	history := modemhistory.Open(modemhistory.Config{
		Directory:       filepath.Join(n.settings.StateDirectory, "modem-history"),
		FS:              diskcall.DefaultFS,
		Mesh:            n.mesh,
		Index:           n.index,
		ListCameraNodes: n.listCameraNodes,
		Now:             n.readClusterTime,
		LatestReports:   yieldModemReports(n.ingest.NewStatusReader()),
		Logger:          n.logger,
	})
	n.addComponent("modem history", history.Run)
	return history
}

func yieldModemReports(listStatuses func() []ingest.CameraStatus) iter.Seq[modemhistory.Report] {
	return func(yield func(modemhistory.Report) bool) {
		for _, status := range listStatuses() {
			if status.AgentReportedAt != 0 && !yield(newModemReport(status)) {
				return
			}
		}
	}
}

// listCameraNodes includes the voters only that are in a subcluster, since they keep copies of its minutes.
func (n *node) listCameraNodes(camera media.CameraID) (nodes []mesh.NodeID) {
	record, hasRecord := n.ownership.Lookup(camera)
	for _, node := range n.cluster.Nodes().List() {
		if hasRecord && (record.HasUnknownFootage || slices.Contains(record.ListFootageSubclusters(), node.Subcluster)) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func newModemReport(status ingest.CameraStatus) modemhistory.Report {
	report := modemhistory.Report{Camera: status.Camera, Time: status.AgentReportedAt}
	// An idle agent sends a status when its state changes, so each of its heartbeats confirms the last one.
	if upload := status.Agent.Upload; upload != nil && upload.IsIdle {
		report.Time = max(report.Time, status.LastContact)
	}
	for _, modem := range status.Agent.Modems {
		report.Modems = append(report.Modems, modemhistory.ModemReport{
			Name:         modem.Name,
			IsUp:         modem.State != string(bond.PathDown),
			RateKbps:     modem.RateKbps,
			CapacityKbps: modem.EstimateKbps,
			RTTMs:        modem.RTTMs,
			Loss:         modem.Loss,
		})
	}
	// A provisional device is not known to be the camera's, and its runs may overlap those of the enrolled one.
	if details := status.Agent.Details; details != nil && !status.Provisional && len(details.Usage) == len(report.Modems) {
		report.Run = uint64(details.UsageRun)
		for index, usage := range details.Usage {
			report.Modems[index].Bytes = modemhistory.ByteCounts{Sent: usage.SentBytes, Received: usage.ReceivedBytes}
		}
	}
	return report
}
