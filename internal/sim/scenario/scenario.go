// Package scenario reads and validates the JSON files that describe a simulation. The format is
// documented in docs/simulator.md.
//
// It imports no other fieldcam package and starts no goroutine. A loaded Scenario is read-only.
package scenario

import (
	"math"
	"slices"
	"time"
)

// Values of Scenario.Landing.
const (
	LandingRandom = "random"
	LandingDirect = "direct"
)

// Values of CameraGroup.Upload.
const (
	UploadContinuous = "continuous"
	UploadOnDemand   = "on_demand"
)

// Scenario is one simulation: a cluster, its cameras and viewers, and a list of events.
type Scenario struct {
	Name          string `json:"name"`
	Description   string `json:"description"`
	Seed          Seed   `json:"seed"`
	Nodes         int    `json:"nodes"`
	NodeMemoryMiB int    `json:"node_memory_mib"`
	// NodeMTU applies to the TCP of nodes with a packet limit.
	NodeMTU int `json:"node_mtu"`
	// ReorderBudgetMiB is 0 for the node's default.
	ReorderBudgetMiB float64 `json:"reorder_budget_mib"`
	Landing          string  `json:"landing"`
	Warmup           Seconds `json:"warmup_s"`
	Duration         Seconds `json:"duration_s"`
	Drain            Seconds `json:"drain_s"`
	// Sites is nil for nodes with no failure domain.
	Sites *Sites `json:"sites,omitempty"`
	// RegisteredCameras is the number of further cameras, which never connect.
	RegisteredCameras int `json:"registered_cameras"`
	Consoles          int `json:"consoles"`
	// Archive is nil for nodes with no archive.
	Archive *Archive `json:"archive,omitempty"`
	// Cells are the uplinks that modems share, by name.
	Cells   map[string]Capacity `json:"cells"`
	Cameras []CameraGroup       `json:"cameras"`
	Viewers []ViewerGroup       `json:"viewers"`
	Events  []Event             `json:"events"`
}

// Archive makes the nodes upload to an S3 server that the simulator starts.
type Archive struct {
	LocalRetention Seconds `json:"local_retention_s"`
}

// CameraGroup describes cameras that draw their parameters from the same ranges.
type CameraGroup struct {
	Group       string  `json:"group"`
	Count       int     `json:"count"`
	BitrateKbps Range   `json:"bitrate_kbps"`
	FPS         float64 `json:"fps"`
	GOP         Seconds `json:"gop_s"`
	// MinBitrateKbps is nil for a fixed-rate encoder.
	MinBitrateKbps *float64 `json:"min_bitrate_kbps"`
	KeyframeRatio  Range    `json:"keyframe_ratio"`
	SizeJitter     float64  `json:"size_jitter"`
	ClockOffsetMs  Range    `json:"clock_offset_ms"`
	// LowBitrateKbps is nil for a camera with no low-rate stream. LowFPS and LowGOP are nil for FPS and GOP.
	LowBitrateKbps *Range   `json:"low_bitrate_kbps"`
	LowFPS         *float64 `json:"low_fps"`
	LowGOP         *Seconds `json:"low_gop_s"`
	// AudioKbps is 0 for a camera with no audio.
	AudioKbps float64 `json:"audio_kbps"`
	// CamerasPerVehicle cameras share one agent, one set of Paths and one position.
	CamerasPerVehicle int `json:"cameras_per_vehicle"`
	// Location is nil for vehicles with no GPS.
	Location *Location `json:"location"`
	Paths    []Path    `json:"paths"`
	Upload   string    `json:"upload"`
	// Backlog is the unsent footage with which the spool starts.
	Backlog Seconds `json:"backlog_s"`
}

// Location is the circle in which each vehicle's fixed position is drawn.
type Location struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
	RadiusM   float64 `json:"radius_m"`
}

// Capacity describes the rate of an uplink. Exactly one field is set.
type Capacity struct {
	Kbps  *Range `json:"kbps"`
	Walk  *Walk  `json:"walk"`
	Trace *Trace `json:"trace"`
}

// Path describes one modem.
type Path struct {
	Capacity
	DelayMs   Range   `json:"delay_ms"`
	JitterMs  float64 `json:"jitter_ms"`
	Loss      Range   `json:"loss"`
	LossBurst float64 `json:"loss_burst"`
	Reorder   float64 `json:"reorder"`
	Duplicate float64 `json:"duplicate"`
	QueueKB   float64 `json:"queue_kb"`
	MTU       int     `json:"mtu"`
	Outage    *Outage `json:"outage"`
	// PolicerKB is the size of the token bucket that replaces the queue, or nil.
	PolicerKB *float64 `json:"policer_kb"`
	// Cell is a key of Scenario.Cells, or empty.
	Cell        string `json:"cell"`
	IsUnmetered bool   `json:"unmetered"`
}

// Walk is an uplink capacity that follows a reflected random walk.
type Walk struct {
	MinKbps  float64 `json:"min_kbps"`
	MaxKbps  float64 `json:"max_kbps"`
	StepMs   float64 `json:"step_ms"`
	StepKbps float64 `json:"step_kbps"`
}

// Outage describes a path's random outages, whose starts form a Poisson process.
type Outage struct {
	MeanInterval Seconds `json:"mean_interval_s"`
	DurationS    Range   `json:"duration_s"`
	NewAddress   bool    `json:"new_address"`
}

// ViewerGroup describes dispatchers that behave alike.
type ViewerGroup struct {
	Group string  `json:"group"`
	Count int     `json:"count"`
	Feeds int     `json:"feeds"`
	ZipfS float64 `json:"zipf_s"`
	// SwitchInterval is 0 for viewers that never replace a feed.
	SwitchInterval Seconds `json:"switch_interval_s"`
	// DownlinkKbps is nil for an unlimited read rate.
	DownlinkKbps *Range `json:"downlink_kbps"`
	// CameraGroup is empty for feeds from any group.
	CameraGroup string `json:"camera_group"`
	// Link is nil for viewers whose packets reach the nodes directly.
	Link *ViewerLink `json:"link"`
}

// ViewerLink describes the link that each IP packet of a viewer passes, in both directions.
type ViewerLink struct {
	Kbps      Range   `json:"kbps"`
	DelayMs   Range   `json:"delay_ms"`
	Loss      Range   `json:"loss"`
	LossBurst float64 `json:"loss_burst"`
	QueueMs   float64 `json:"queue_ms"`
}

// DefaultCameraGroup returns a camera group in which every optional field has its default.
func DefaultCameraGroup() CameraGroup {
	return CameraGroup{BitrateKbps: Fixed(1500), FPS: 30, GOP: 2, KeyframeRatio: Fixed(8), SizeJitter: 0.3, CamerasPerVehicle: 1, Upload: UploadContinuous}
}

// DefaultPath returns a path without a capacity, in which every other field has its default.
func DefaultPath() Path {
	return Path{DelayMs: Fixed(40), JitterMs: 5, Loss: Fixed(0.01), LossBurst: 3, QueueKB: 150, MTU: 1400}
}

// CaptureEnd returns the time from the start of warm-up to the end of capture.
func (s *Scenario) CaptureEnd() time.Duration { return s.Warmup.Duration() + s.Duration.Duration() }

// HasEvent reports whether s has an event of eventType.
func (s *Scenario) HasEvent(eventType EventType) bool {
	return slices.ContainsFunc(s.Events, func(event Event) bool { return event.Type == eventType })
}

// HasPacketLimits reports whether any event limits the packet rate of a node.
func (s *Scenario) HasPacketLimits() bool {
	return slices.ContainsFunc(s.Events, func(event Event) bool { return event.PacketsPerS != nil })
}

// NeedsNamespace reports whether TCP packets pass a TUN device, which requires a network namespace.
func (s *Scenario) NeedsNamespace() bool { return s.HasViewerLinks() || s.HasPacketLimits() }

// HasViewerLinks reports whether any viewer's packets pass a link.
func (s *Scenario) HasViewerLinks() bool {
	return slices.ContainsFunc(s.Viewers, func(group ViewerGroup) bool { return group.Link != nil && group.Count > 0 })
}

// Scale multiplies every count by factor, with a minimum of 1, and the rate of each site_limit. It validates the result.
func (s *Scenario) Scale(factor float64) error {
	var checks validator
	checks.checkPositive("scale", factor, maxCameras)
	if err := checks.join(); err != nil {
		return err
	}
	scale := func(count *int) {
		if *count > 0 {
			*count = max(1, int(math.Round(float64(*count)*factor)))
		}
	}
	scale(&s.RegisteredCameras)
	scale(&s.Consoles)
	for i := range s.Cameras {
		scale(&s.Cameras[i].Count)
	}
	for i := range s.Viewers {
		scale(&s.Viewers[i].Count)
	}
	for i := range s.Events {
		event := &s.Events[i]
		scale(&event.Count)
		if event.Type == SiteLimit {
			event.MbitS = new(*event.MbitS * factor)
		}
	}
	return s.validate()
}
