package health

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/directory"
)

var (
	alarmMetric = prometheus.NewDesc("fieldcam_api_alarm", "1 while this node shows the alarm in the console banner.", []string{"kind"},
		nil)
	cameraMetric = prometheus.NewDesc("fieldcam_api_cameras", "Cameras of the whole cluster by state, as this node sees them.",
		[]string{"state"}, nil)
	spoolMetric  = prometheus.NewDesc("fieldcam_api_full_spools", "Cameras of the whole cluster whose spool is full.", nil, nil)
	uploadMetric = prometheus.NewDesc("fieldcam_api_camera_backlog_bytes",
		"Footage that the cameras of the whole cluster have not uploaded.", nil, nil)
	deferredMetric = prometheus.NewDesc("fieldcam_api_camera_deferred_bytes",
		"The part of that backlog which cameras keep on purpose, under an upload policy or a modem budget.", nil, nil)
)

// stateCollector computes the alarms at each scrape, and reads the camera totals that the index nodes keep. It calls no peer.
type stateCollector struct{ monitor *Monitor }

func (stateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{alarmMetric, cameraMetric, spoolMetric, uploadMetric, deferredMetric} {
		descriptions <- description
	}
}

func (c stateCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	state := c.monitor.ReadState()
	alarms := c.monitor.ListAlarms(state, FullAccess)
	for _, kind := range AlarmKinds {
		value := 0.0
		if slices.ContainsFunc(alarms, func(alarm client.Alarm) bool { return alarm.Kind == kind }) {
			value = 1
		}
		sendGauge(alarmMetric, value, string(kind))
	}
	totals := state.Overview.Totals
	if totals == nil {
		return
	}
	for index, name := range directory.CameraStates {
		sendGauge(cameraMetric, float64(totals.CountByState[index]), string(name))
	}
	sendGauge(deferredMetric, float64(totals.DeferredBytes))
	sendGauge(spoolMetric, float64(totals.FullSpoolCount))
	sendGauge(uploadMetric, float64(totals.BacklogBytes))
}
