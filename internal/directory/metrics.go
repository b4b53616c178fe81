package directory

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	publishedParts prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, d *Directory) metrics {
	factory, s := promauto.With(registerer), &d.subscription
	addGauge := func(name, help string, count func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			s.mutex.RLock()
			defer s.mutex.RUnlock()
			return float64(count())
		})
	}
	addGauge("fieldcam_directory_views", "Consoles that follow cameras through this node.", func() int { return len(s.views) })
	addGauge("fieldcam_directory_followed_cameras", "Cameras in those consoles' lists and walls.", func() int { return len(s.cameras) })
	addGauge("fieldcam_directory_followed_units", "Cameras on those consoles' maps.", func() int { return len(s.units) })
	return metrics{publishedParts: factory.NewCounter(prometheus.CounterOpts{
		Name: "fieldcam_directory_published_changes_total", Help: "Changes of camera statuses that this node has given to the index nodes.",
	})}
}
