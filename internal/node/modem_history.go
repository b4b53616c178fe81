package node

import (
	"path/filepath"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/diskcall"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/modemhistory"
)

func (n *node) buildModemHistory() *modemhistory.History {
	history := modemhistory.Open(modemhistory.Config{
		Directory:     filepath.Join(n.settings.StateDirectory, "modem-history"),
		FS:            diskcall.DefaultFS,
		Mesh:          n.mesh,
		Now:           n.readClusterTime,
		LatestReports: n.yieldModemReports,
		Logger:        n.logger,
	})
	n.addComponent("modem history", history.Run)
	return history
}

func (n *node) yieldModemReports(yield func(modemhistory.Report) bool) {
	for _, status := range n.ingest.Statuses() {
		if status.AgentReportedAt != 0 && !yield(newModemReport(status)) {
			return
		}
	}
}

func newModemReport(status ingest.CameraStatus) modemhistory.Report {
	report := modemhistory.Report{Camera: status.Camera, Time: status.AgentReportedAt}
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
		report.Run = uint64(details.Run)
		for index, usage := range details.Usage {
			report.Modems[index].Bytes = modemhistory.ByteCounts{Sent: usage.SentBytes, Received: usage.ReceivedBytes}
		}
	}
	return report
}
