// Package report defines the result of a simulation, its JSON form and its printed summary.
// docs/simulator.md defines each field.
//
// It imports no other fieldcam package and starts no goroutine.
package report

// MaxLagMs is the highest 99th percentile of the simulator's lag at which a run is valid.
const MaxLagMs = 100

// Report is the result of one run. A nil figure had no sample.
type Report struct {
	Run         Run              `json:"run"`
	Live        Live             `json:"live"`
	SlowViewers SlowViewers      `json:"slow_viewers"`
	Groups      map[string]Group `json:"groups"`
	Cells       map[string]Cell  `json:"cells"`
	Bottleneck  Bottleneck       `json:"bottleneck"`
	Join        Join             `json:"join"`
	Reconnect   Reconnect        `json:"reconnect"`
	Failover    Failover         `json:"failover"`
	Revoke      Revoke           `json:"revoke"`
	Recording   Recording        `json:"recording"`
	Replay      Replay           `json:"replay"`
	Uplink      Uplink           `json:"uplink"`
	Console     Console          `json:"console"`
	Alerts      Alerts           `json:"alerts"`
	Request     Request          `json:"request"`
	Settings    Settings         `json:"settings"`
	Sites       Sites            `json:"sites"`
	Cost        Cost             `json:"cost"`
	Time        Time             `json:"time"`
	Simulator   Simulator        `json:"simulator"`
	// ValidShares is set by a merge.
	ValidShares *ValidShares `json:"valid_shares,omitempty"`
	// Violations has a count for every Violation that is not in Unchecked.
	Violations map[Violation]int `json:"violations"`
	Unchecked  []Violation       `json:"unchecked,omitempty"`
	// ViolationExamples describes the first few occurrences of each violation.
	ViolationExamples map[Violation][]string `json:"violation_examples"`
	Nodes             []Node                 `json:"nodes"`
}

// Run identifies a run.
type Run struct {
	Scenario       string  `json:"scenario"`
	Seed           int64   `json:"seed"`
	Scale          float64 `json:"scale"`
	Version        string  `json:"version"`
	CPUCount       int     `json:"cpu_count"`
	DataFilesystem string  `json:"data_filesystem"`
	// LoadHostCount is 0 for a local cluster.
	LoadHostCount int `json:"load_host_count,omitempty"`
}

// Live holds the figures of the viewers with an unlimited downlink.
type Live struct {
	OnTimeRatio         *float64     `json:"on_time_ratio"`
	OnTimeBound         *float64     `json:"on_time_bound"`
	CameraP5OnTimeRatio *float64     `json:"camera_p5_on_time_ratio"`
	DelayMs             *Percentiles `json:"delay_ms"`
	PictureAgeMs        *Percentiles `json:"picture_age_ms"`
	DisplayedAgeMs      *Percentiles `json:"displayed_age_ms"`
	FrozenRatio         *float64     `json:"frozen_ratio"`
	OnTimeKbps          *float64     `json:"on_time_kbps"`
	DegradedRatio       *float64     `json:"degraded_ratio"`
	FalseDegradedRatio  *float64     `json:"false_degraded_ratio"`
	FullRateRatio       *float64     `json:"full_rate_ratio"`
	SwitchesPerMinute   *float64     `json:"switches_per_minute"`
	AudioOnTimeRatio    *float64     `json:"audio_on_time_ratio"`
}

// Group holds the figures of one camera group.
type Group struct {
	Live
	AckMs *Percentiles `json:"ack_ms"`
}

// SlowViewers holds the figures of the viewers with a limited downlink.
type SlowViewers struct {
	PictureAgeMs      *Percentiles `json:"picture_age_ms"`
	SwitchesPerMinute *float64     `json:"switches_per_minute"`
}

// Cell holds the figures of one shared uplink.
type Cell struct {
	Utilization float64 `json:"utilization"`
}

// Bottleneck holds the figures of the site's link, or of the busiest port of a node, while its rate was limited.
type Bottleneck struct {
	Utilization *float64 `json:"utilization"`
}

// Failover holds the peak picture ages after node faults, of the subscriptions that had a picture before.
type Failover struct {
	PictureAgeMs *Percentiles `json:"picture_age_ms"`
	// OwnerPictureAgeMs covers the subscriptions whose camera's owner the fault hit.
	OwnerPictureAgeMs *Percentiles `json:"owner_picture_age_ms"`
}

// Console holds the figures of the consoles' maps.
type Console struct {
	PositionAgeMs *Percentiles `json:"position_age_ms"`
}

// Alerts holds the figures of alert events.
type Alerts struct {
	DelayMs *Percentiles `json:"delay_ms"`
	// Unacknowledged counts the presses that had no durable acknowledgement at the end of the drain.
	Unacknowledged int `json:"unacknowledged"`
}

// Request holds the figures of footage_request events.
type Request struct {
	CompleteMs *Percentiles `json:"complete_ms"`
	BoundRatio *float64     `json:"bound_ratio"`
}

// Settings holds the figures of settings_change events.
type Settings struct {
	AppliedMs *Percentiles `json:"applied_ms"`
	Unapplied int          `json:"unapplied"`
}

// Sites holds the cost in traffic between sites.
type Sites struct {
	TrafficRatio *float64 `json:"traffic_ratio"`
}

// Join holds the figures of opening a feed.
type Join struct {
	FirstFrameMs     *Percentiles `json:"first_frame_ms"`
	LiveMs           *Percentiles `json:"live_ms"`
	KeyframeRequests int          `json:"keyframe_requests"`
}

// Reconnect holds the figures of cameras that return.
type Reconnect struct {
	ResumeMs     *Percentiles `json:"resume_ms"`
	LiveMs       *Percentiles `json:"live_ms"`
	EpochChanges int          `json:"epoch_changes"`
}

// Revoke holds the figures of key_revoke events.
type Revoke struct {
	CallMs *Percentiles `json:"call_ms"`
}

// FrameCounts follows frames from capture to replay.
type FrameCounts struct {
	Captured     int `json:"captured"`
	Acknowledged int `json:"acknowledged"`
	Replayed     int `json:"replayed"`
}

// Recording holds the figures of the frames captured in the measured time.
type Recording struct {
	FrameCounts
	// WholeRun includes warm-up.
	WholeRun FrameCounts  `json:"whole_run"`
	AckMs    *Percentiles `json:"ack_ms"`
	DrainS   float64      `json:"drain_s"`
	// ArchiveOnlyRatio is the share of acknowledged frames that were replayed although no running node has them.
	ArchiveOnlyRatio *float64 `json:"archive_only_ratio"`
}

// Replay holds the figures of replay events.
type Replay struct {
	FirstFrameMs *Percentiles `json:"first_frame_ms"`
	// Failed counts the reads that ended in an error.
	Failed int `json:"failed"`
}

// Uplink holds the cost in cellular data.
type Uplink struct {
	OverheadRatio *float64 `json:"overhead_ratio"`
	IdleKbps      *float64 `json:"idle_kbps"`
}

// Cost holds the resources that the nodes used.
type Cost struct {
	NodeCores      float64  `json:"node_cores"`
	CamerasPerCore *float64 `json:"cameras_per_core"`
	NodePeakRSSMiB float64  `json:"node_peak_rss_mib"`
	ReorderPeakMiB *float64 `json:"reorder_peak_mib"`
	// MedianNodeCores leaves out the nodes that used no CPU.
	MedianNodeCores  *float64 `json:"median_node_cores"`
	Imbalance        *float64 `json:"imbalance"`
	IdleCoresPerNode *float64 `json:"idle_cores_per_node"`
}

// Simulator holds the figures of the load generator itself.
type Simulator struct {
	Cores         float64      `json:"cores"`
	LagMs         *Percentiles `json:"lag_ms"`
	PeakRSSMiB    float64      `json:"peak_rss_mib"`
	SetupS        float64      `json:"setup_s"`
	VerificationS float64      `json:"verification_s"`
	// RefusedPorts counts the source ports for which a load host had no port or descriptor left.
	RefusedPorts int `json:"refused_ports"`
	// InvalidShares and Shares are set by a merge. Shares count from 1.
	InvalidShares []int   `json:"invalid_shares,omitzero"`
	Shares        []Share `json:"shares,omitempty"`
}

// Share holds the figures by which one load host is judged.
type Share struct {
	Number       int          `json:"number"`
	Cores        float64      `json:"cores"`
	LagMs        *Percentiles `json:"lag_ms"`
	RefusedPorts int          `json:"refused_ports"`
	OnTimeRatio  *float64     `json:"on_time_ratio"`
}

// ValidShares holds the figures of the load hosts that are not in Simulator.InvalidShares.
type ValidShares struct {
	Live     Live     `json:"live"`
	Failover Failover `json:"failover"`
}

// Node holds one node's resources over time.
type Node struct {
	Site int `json:"site"`
	// Cores covers the measured time, and FinalCores its last 5 s. FinalCores is 0 for a node that was not running then.
	Cores      float64 `json:"cores"`
	FinalCores float64 `json:"final_cores"`
	PeakRSSMiB float64 `json:"peak_rss_mib"`
	// Periods are those for which the node was profiled.
	Periods []NodePeriod `json:"periods,omitempty"`
	Samples []NodeSample `json:"samples"`
}

// NodeSample is one reading of a node's metrics.
type NodeSample struct {
	// TimeS counts from the end of warm-up.
	TimeS float64 `json:"time_s"`
	// CPUS is the CPU time since the node's process started.
	CPUS        float64 `json:"cpu_s"`
	RSSMiB      float64 `json:"rss_mib"`
	HeapMiB     float64 `json:"heap_mib"`
	Goroutines  int     `json:"goroutines"`
	Descriptors int     `json:"descriptors"`
	// ReorderPeakMiB is the peak since the node's process started.
	ReorderPeakMiB *float64 `json:"reorder_peak_mib"`
}

// IsValid reports whether the simulator kept to its schedule, and had all the ports that it needed.
func (r *Report) IsValid() bool {
	return r.Simulator.LagMs != nil && r.Simulator.LagMs.P99 <= MaxLagMs && r.Simulator.RefusedPorts == 0
}

// Divide returns numerator/denominator, or nil if denominator is 0.
func Divide[T int | int64 | float64](numerator, denominator T) *float64 {
	if denominator == 0 {
		return nil
	}
	return new(float64(numerator) / float64(denominator))
}

// ToMiB converts a number of bytes.
func ToMiB[T int64 | float64](byteCount T) float64 { return float64(byteCount) / (1 << 20) }
