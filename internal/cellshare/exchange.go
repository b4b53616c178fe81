package cellshare

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

// reportLifetime keeps a camera in its zone through one lost message or a change of owner.
const reportLifetime = 2*Interval + Interval/2

type datedReport struct {
	Report
	addedAt media.Instant
}

// EncodeReports returns the message in which a node sends the reports of its cameras to the others.
func EncodeReports(reports []Report) ([]byte, error) { return cbor.Marshal(reports) }

// ParseReports decodes the result of EncodeReports.
func ParseReports(message []byte) (reports []Report, err error) {
	if err := cbor.Unmarshal(message, &reports); err != nil {
		return nil, fmt.Errorf("parse cell reports of %d bytes: %w", len(message), err)
	}
	return reports, nil
}

// AddReports replaces the earlier reports of the same cameras, whichever node they came from.
func (c *Controller) AddReports(now media.Instant, reports []Report) {
	for _, report := range reports {
		previous := c.reports[report.Camera]
		report.lacksCapacity = report.isBelowCaptureRate() && (previous.isBelowCaptureRate() || report.CapacityKbps < report.CaptureKbps/2)
		c.reports[report.Camera] = datedReport{report, now}
	}
}

// listCurrentReports sorts by camera, so that all nodes form the same zones.
func (c *Controller) listCurrentReports(now media.Instant) []Report {
	maps.DeleteFunc(c.reports, func(_ media.CameraID, r datedReport) bool { return now.Sub(r.addedAt) > reportLifetime })
	reports := make([]Report, 0, len(c.reports))
	for _, r := range c.reports {
		reports = append(reports, r.Report)
	}
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Compare(a.Camera, b.Camera) })
	return reports
}
