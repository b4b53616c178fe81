package ingest

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/ingest/shard"
)

// sample is one value of a counter, if its name ends in _total, or of a gauge.
type sample struct {
	name   string
	value  float64
	help   string
	labels prometheus.Labels
}

func newSample[T int | int64 | uint64 | float64](name string, value T, help string) sample {
	return sample{name: "fieldcam_" + name, value: float64(value), help: help}
}

func (s sample) withLabel(name, value string) sample {
	s.labels = prometheus.Labels{name: value}
	return s
}

func listShardSamples(s shard.Statistics) []sample {
	const shedHelp = "Frames refused under overload. The camera sends them again."
	r := s.Replication
	return []sample{
		newSample("ingest_received_datagrams_total", s.ReceivedDatagrams, "Datagrams read from the ingest port."),
		newSample("ingest_forwarded_datagrams_total", s.ForwardedDatagrams, "Datagrams passed on for an edge with an outdated record."),
		newSample("ingest_handled_datagrams_total", s.HandledDatagrams, "Datagrams of this node's cameras, from all edges."),
		newSample("ingest_queue_delay_seconds_total", s.QueueDelay.Seconds(), "Time that the handled datagrams waited in the cluster."),
		newSample("ingest_started_sessions_total", s.StartedSessions, "Handshakes that led to a session."),
		newSample("ingest_refused_handshakes_total", s.RefusedHandshakes, "Handshakes that were answered with a refusal."),
		newSample("ingest_refused_frames_total", s.RefusedFrames, "Complete frames that the agent was asked to send again later."),
		newSample("ingest_invalid_frames_total", s.InvalidFrames, "Frames refused permanently, such as undecryptable ones."),
		newSample("ingest_connected_cameras", s.ConnectedCameras, "Cameras that are connected to this node as their owner."),
		newSample("replication_malformed_messages_total", r.MalformedMessages, "Replication messages that could not be decoded."),
		newSample("ownership_stale_messages_total", r.StaleMessages, "Replication messages whose epoch is not running here."),
		newSample("ownership_accepted_frames_total", r.AcceptedFrames, "Frames of this owner that another member accepted."),
		newSample("ownership_durable_frames_total", r.DurableFrames, "Frames of this owner that two members synced."),
		newSample("ownership_dropped_frames_total", r.DroppedFrames, "Frames that a member did not store. The camera sends them again."),
		newSample("ownership_shed_frames_total", r.ShedLiveFrames, shedHelp).withLabel("class", "live"),
		newSample("ownership_shed_frames_total", r.ShedBackfillFrames, shedHelp).withLabel("class", "backfill"),
		newSample("ownership_retransmissions_total", r.Retransmissions, "Times that a member asked for live frames again."),
		newSample("ownership_storage_switches_total", r.StorageSwitches, "Times that a camera's second copies moved between replica and standby."),
		newSample("ownership_repeated_copies_total", r.RepeatedCopies, "Frames whose second copy was sent late, or to a second member."),
		newSample("ownership_fetched_frames_total", r.FetchedFrames, "Frames that a new owner fetched from another member."),
		newSample("ownership_truncated_histories_total", r.TruncatedHistories, "GOPs not retained for failover for lack of memory."),
		newSample("ownership_memory_bytes", r.MemoryBytes, "Frames that are not yet durable, and retained GOPs."),
	}
}

func (s *Service) listSamples() []sample {
	samples := listShardSamples(shard.Statistics{})
	s.readShards(func(sh *shard.Shard) {
		for index, part := range listShardSamples(sh.Statistics()) {
			samples[index].value += part.value
		}
	})
	for reason := range shard.DropReasonCount {
		drops := newSample("ingest_dropped_datagrams_total", s.Drops(reason), "Datagrams that were dropped.")
		samples = append(samples, drops.withLabel("reason", reason.String()))
	}
	reorder := s.ReorderBudget()
	return append(samples,
		newSample("ingest_reorder_bytes", reorder.Used(), "Memory in reorder buffers."),
		newSample("ingest_reorder_peak_bytes", reorder.Peak(), "Highest memory in reorder buffers since the node started."),
		newSample("ingest_reorder_refusals_total", reorder.Refusals(), "Requests for reorder memory that the budget refused."),
	)
}

// collectMetrics reads the shards' plain counters, once per scrape.
func (s *Service) collectMetrics(metrics chan<- prometheus.Metric) {
	for _, sample := range s.listSamples() {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(sample.name, "_total") {
			valueType = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(sample.name, sample.help, nil, sample.labels), valueType, sample.value)
	}
}
