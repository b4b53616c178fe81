package repair

import (
	"cmp"
	"math"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/archive/driver"
)

type metrics struct {
	repairedBytes, repairErrors prometheus.Counter
	comparedCameras             atomic.Uint64
}

func newMetrics(s *Service) *metrics {
	const prefix = "fieldcam_recording_"
	factory := promauto.With(s.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addGauge := func(name, help string, getValue func(*Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return getValue(&s.GetView().Status) })
	}
	addGauge("under_replicated_bytes", "Footage of the subcluster with fewer than two copies.", func(status *Status) float64 {
		return float64(status.UnderReplicatedBytes)
	})
	addGauge("single_domain_bytes", "Footage of the subcluster whose copies are in one of several failure domains.", func(status *Status) float64 {
		return float64(status.SingleDomainBytes)
	})
	addGauge("unavailable_bytes", "Footage of the subcluster that is on no running node.", func(status *Status) float64 {
		return float64(status.UnavailableBytes)
	})
	addGauge("disk_left_seconds", "Time until the subcluster's disks are full; +Inf if recordings do not grow.", func(status *Status) float64 {
		if status.DaysLeft == nil {
			return math.Inf(1)
		}
		return *status.DaysLeft * day.Seconds()
	})
	addArchiveGauge := func(name, help string, getValue func(*driver.Status) float64) {
		addGauge("archive_"+name, help, func(status *Status) float64 { return getValue(cmp.Or(status.Archive, &driver.Status{})) })
	}
	addArchiveGauge("bytes", "Size of the archive's objects.", func(a *driver.Status) float64 { return float64(a.Bytes) })
	addArchiveGauge("objects", "Objects in the archive.", func(a *driver.Status) float64 { return float64(a.ObjectCount) })
	addArchiveGauge("pending_bytes", "Footage of the subcluster that is not archived yet.",
		func(a *driver.Status) float64 { return float64(a.PendingBytes) })
	addArchiveGauge("lag_seconds", "Age of the oldest footage on the nodes that is not archived yet.",
		func(a *driver.Status) float64 { return a.LagSeconds })
	addArchiveGauge("missing_objects", "Objects of the archive that are missing or damaged.",
		func(a *driver.Status) float64 { return float64(a.MissingObjectCount) })
	m := &metrics{
		repairedBytes: newCounter("repaired_bytes_total", "Bytes that this node has copied to others for repair."),
		repairErrors:  newCounter("repair_errors_total", "Repair transfers that failed."),
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "compared_cameras_total", Help: "Cameras whose copies this node has compared."},
		func() float64 { return float64(m.comparedCameras.Load()) })
	return m
}

// CountComparedCameras returns the sum, over all rounds, of the cameras whose copies this node has compared.
func (s *Service) CountComparedCameras() uint64 { return s.metrics.comparedCameras.Load() }
