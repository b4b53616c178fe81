package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Limits of a scenario. They keep every time and size within its integer type.
const (
	maxNodes     = 256
	maxCameras   = 100_000
	maxViewers   = 100_000
	maxFeeds     = 64
	maxPaths     = 8
	maxFrames    = 500_000_000
	maxSeconds   = 7 * 24 * 3600
	maxKbps      = 1_000_000
	maxDelayMs   = 600_000
	maxOffsetMs  = 100 * 365 * 24 * 3600 * 1000.0
	maxMemoryMiB = 1 << 20
	maxAudioKbps = 10_000

	maxRegisteredCameras = 1_000_000
	maxCamerasPerVehicle = 16
	// A location's circle does not reach a pole.
	maxLatitude = 85
	maxRadiusM  = 500_000
)

// validator collects every fault of a scenario, so that one run reports them all.
type validator struct{ faults []error }

func (v *validator) addFault(format string, arguments ...any) {
	v.faults = append(v.faults, fmt.Errorf(format, arguments...))
}

func (v *validator) join() error { return errors.Join(v.faults...) }

func (v *validator) checkBetween(field string, value, low, high float64) {
	if value < low || value > high {
		v.addFault("%s is %.10g, expected %.10g to %.10g", field, value, low, high)
	}
}

func (v *validator) checkPositive(field string, value, high float64) {
	if isValid := value > 0 && value <= high; !isValid {
		v.addFault("%s is %.10g, expected more than 0 and at most %.10g", field, value, high)
	}
}

func (v *validator) checkRange(field string, value Range, low, high float64) {
	if value.Low > value.High {
		v.addFault("%s is [%v, %v], expected the lower bound first", field, value.Low, value.High)
	}
	v.checkBetween(field, value.Low, low, high)
	if value.High != value.Low {
		v.checkBetween(field, value.High, low, high)
	}
}

func (v *validator) checkChoice(field, value string, choices ...string) {
	if !slices.Contains(choices, value) {
		v.addFault("%s is %q, expected one of %q", field, value, choices)
	}
}

func (s *Scenario) validate() error {
	var v validator
	v.checkBetween("nodes", float64(s.Nodes), 2, maxNodes)
	v.checkPositive("node_memory_mib", float64(s.NodeMemoryMiB), maxMemoryMiB)
	v.checkBetween("reorder_budget_mib", s.ReorderBudgetMiB, 0, float64(s.NodeMemoryMiB))
	v.checkChoice("landing", s.Landing, LandingRandom, LandingDirect)
	v.checkBetween("warmup_s", float64(s.Warmup), 0, maxSeconds)
	v.checkPositive("duration_s", float64(s.Duration), maxSeconds)
	v.checkBetween("drain_s", float64(s.Drain), 0, maxSeconds)
	v.checkSites(s)
	if count := s.CountAllNodes(); count > s.Nodes {
		v.checkBetween("the number of nodes after all node_add events", float64(count), 2, maxNodes)
	}
	v.checkBetween("registered_cameras", float64(s.RegisteredCameras), 0, maxRegisteredCameras)
	v.checkBetween("consoles", float64(s.Consoles), 0, maxViewers)
	if s.Archive != nil {
		v.checkBetween("archive.local_retention_s", float64(s.Archive.LocalRetention), 0, maxSeconds)
	}
	cellNames := slices.Sorted(maps.Keys(s.Cells))
	for _, name := range cellNames {
		v.checkCapacity(fmt.Sprintf("cells.%s.", name), s.Cells[name])
	}
	var cameraCount, frameCount float64
	for i, group := range s.Cameras {
		v.checkCameraGroup(fmt.Sprintf("cameras[%d].", i), group, cellNames)
		cameraCount += float64(group.Count)
		frameCount += float64(group.Count) * group.FPS * float64(group.Backlog+s.Warmup+s.Duration)
	}
	v.checkBetween("the number of cameras", cameraCount, 1, maxCameras)
	v.checkBetween("the number of frames", max(frameCount, 0), 0, maxFrames)
	for i, group := range s.Viewers {
		v.checkViewerGroup(fmt.Sprintf("viewers[%d].", i), group, s)
	}
	for i, event := range s.Events {
		v.checkEvent(fmt.Sprintf("events[%d].", i), event, s)
	}
	return v.join()
}

func (v *validator) checkCameraGroup(prefix string, group CameraGroup, cellNames []string) {
	if group.Group == "" {
		v.addFault("%sgroup is required", prefix)
	}
	v.checkBetween(prefix+"count", float64(group.Count), 1, maxCameras)
	v.checkRange(prefix+"bitrate_kbps", group.BitrateKbps, 1, maxKbps)
	v.checkBetween(prefix+"fps", group.FPS, 0.01, 1000)
	v.checkPositive(prefix+"gop_s", float64(group.GOP), 3600)
	if group.MinBitrateKbps != nil {
		v.checkBetween(prefix+"min_bitrate_kbps", *group.MinBitrateKbps, 0, group.BitrateKbps.High)
	}
	v.checkRange(prefix+"keyframe_ratio", group.KeyframeRatio, 0.01, 1000)
	v.checkBetween(prefix+"size_jitter", group.SizeJitter, 0, 10)
	v.checkRange(prefix+"clock_offset_ms", group.ClockOffsetMs, -maxOffsetMs, maxOffsetMs)
	v.checkTracks(prefix, group)
	v.checkChoice(prefix+"upload", group.Upload, UploadContinuous, UploadOnDemand)
	v.checkBetween(prefix+"backlog_s", float64(group.Backlog), 0, maxSeconds)
	v.checkBetween(prefix+"cameras_per_vehicle", float64(group.CamerasPerVehicle), 1, maxCamerasPerVehicle)
	v.checkBetween("the length of "+prefix+"paths", float64(len(group.Paths)), 1, maxPaths)
	for i, path := range group.Paths {
		v.checkPath(fmt.Sprintf("%spaths[%d].", prefix, i), path, cellNames)
	}
}

func (v *validator) checkTracks(prefix string, group CameraGroup) {
	if group.LowBitrateKbps != nil {
		v.checkRange(prefix+"low_bitrate_kbps", *group.LowBitrateKbps, 1, maxKbps)
	}
	if group.LowFPS != nil {
		v.checkBetween(prefix+"low_fps", *group.LowFPS, 0.01, group.FPS)
	}
	if group.LowGOP != nil {
		v.checkPositive(prefix+"low_gop_s", float64(*group.LowGOP), 3600)
	}
	v.checkBetween(prefix+"audio_kbps", group.AudioKbps, 0, maxAudioKbps)
	if location := group.Location; location != nil {
		v.checkBetween(prefix+"location.latitude", location.Latitude, -maxLatitude, maxLatitude)
		v.checkBetween(prefix+"location.longitude", location.Longitude, -180, 180)
		v.checkBetween(prefix+"location.radius_m", location.RadiusM, 0, maxRadiusM)
	}
}

func (v *validator) checkCapacity(prefix string, capacity Capacity) {
	capacityCount := 0
	if capacity.Kbps != nil {
		capacityCount++
		v.checkRange(prefix+"kbps", *capacity.Kbps, 0, maxKbps)
	}
	if walk := capacity.Walk; walk != nil {
		capacityCount++
		v.checkBetween(prefix+"walk.max_kbps", walk.MaxKbps, 1, maxKbps)
		v.checkBetween(prefix+"walk.min_kbps", walk.MinKbps, 0, walk.MaxKbps)
		v.checkBetween(prefix+"walk.step_ms", walk.StepMs, 1, maxSeconds*1000)
		v.checkBetween(prefix+"walk.step_kbps", walk.StepKbps, 0, maxKbps)
	}
	if trace := capacity.Trace; trace != nil {
		capacityCount++
		if trace.File == "" {
			v.addFault("%strace.file is required", prefix)
		}
		if trace.MeanKbps != nil {
			v.checkBetween(prefix+"trace.mean_kbps", *trace.MeanKbps, 1, maxKbps)
		}
	}
	if capacityCount != 1 {
		v.addFault("%d of %skbps, walk and trace are set, expected exactly 1", capacityCount, prefix)
	}
}

func (v *validator) checkPath(prefix string, path Path, cellNames []string) {
	v.checkCapacity(prefix, path.Capacity)
	if path.PolicerKB != nil {
		v.checkPositive(prefix+"policer_kb", *path.PolicerKB, 1e6)
	}
	if path.Cell != "" {
		v.checkChoice(prefix+"cell", path.Cell, cellNames...)
	}
	v.checkRange(prefix+"delay_ms", path.DelayMs, 0, maxDelayMs)
	v.checkBetween(prefix+"jitter_ms", path.JitterMs, 0, maxDelayMs)
	v.checkRange(prefix+"loss", path.Loss, 0, 1)
	v.checkBetween(prefix+"loss_burst", path.LossBurst, 1, 1e6)
	v.checkBetween(prefix+"reorder", path.Reorder, 0, 1)
	v.checkBetween(prefix+"duplicate", path.Duplicate, 0, 1)
	v.checkPositive(prefix+"queue_kb", path.QueueKB, 1e6)
	v.checkBetween(prefix+"mtu", float64(path.MTU), 68, 65535)
	if outage := path.Outage; outage != nil {
		v.checkBetween(prefix+"outage.mean_interval_s", float64(outage.MeanInterval), 0.05, maxSeconds)
		v.checkRange(prefix+"outage.duration_s", outage.DurationS, 0, maxSeconds)
		if outage.DurationS.High == 0 {
			v.addFault("%soutage.duration_s is required", prefix)
		}
	}
}

func (v *validator) checkViewerGroup(prefix string, group ViewerGroup, s *Scenario) {
	v.checkGroupName(prefix+"camera_group", group.CameraGroup, s)
	v.checkBetween(prefix+"count", float64(group.Count), 0, maxViewers)
	v.checkBetween(prefix+"feeds", float64(group.Feeds), 1, maxFeeds)
	v.checkBetween(prefix+"zipf_s", group.ZipfS, 0, 50)
	if group.SwitchInterval != 0 {
		v.checkBetween(prefix+"switch_interval_s", float64(group.SwitchInterval), 0.05, maxSeconds)
	}
	if group.DownlinkKbps != nil {
		v.checkRange(prefix+"downlink_kbps", *group.DownlinkKbps, 1, maxKbps)
	}
	if link := group.Link; link != nil {
		v.checkRange(prefix+"link.kbps", link.Kbps, 1, maxKbps)
		v.checkRange(prefix+"link.delay_ms", link.DelayMs, 0, maxDelayMs)
		v.checkRange(prefix+"link.loss", link.Loss, 0, 1)
		v.checkBetween(prefix+"link.loss_burst", link.LossBurst, 1, 1e6)
		v.checkPositive(prefix+"link.queue_ms", link.QueueMs, maxDelayMs)
	}
}

// checkGroupName accepts an empty name, which stands for every camera group.
func (v *validator) checkGroupName(field, name string, s *Scenario) {
	var names []string
	for _, group := range s.Cameras {
		names = append(names, group.Group)
	}
	if name != "" {
		v.checkChoice(field, name, names...)
	}
}

func (v *validator) checkEvent(prefix string, event Event, s *Scenario) {
	v.checkBetween(prefix+"at_s", float64(event.At), 0, float64(s.Duration+s.Drain))
	v.checkBetween(prefix+"count", float64(event.Count), 0, maxViewers)
	pathCount := 0
	for _, group := range s.Cameras {
		if event.Group == "" || event.Group == group.Group {
			pathCount = max(pathCount, len(group.Paths))
		}
	}
	v.checkGroupName(prefix+"group", event.Group, s)
	for _, index := range event.Paths {
		v.checkBetween("an index in "+prefix+"paths", float64(index), 0, float64(pathCount-1))
	}
	if event.Duration != nil {
		v.checkBetween(prefix+"duration_s", float64(*event.Duration), 0, maxSeconds)
	}
	v.checkBetween(prefix+"recover_within_s", float64(event.RecoverWithin), 0, maxSeconds)
	v.checkBetween(prefix+"extra_delay_ms", event.ExtraDelayMs, 0, maxDelayMs)
	v.checkBetween(prefix+"jitter_ms", event.JitterMs, 0, maxDelayMs)
	v.checkBetween(prefix+"queue_ms", event.QueueMs, 0, maxDelayMs)
	if event.MbitS != nil {
		v.checkBetween(prefix+"mbit_s", *event.MbitS, 0.1, maxKbps)
	}
	v.checkPacketLimit(prefix, event, s)
	v.checkBetween(prefix+"capacity_factor", event.CapacityFactor, 0, 1000)
	if event.Loss != nil {
		v.checkRange(prefix+"loss", *event.Loss, 0, 1)
	}
	v.checkBetween(prefix+"within_s", float64(event.Within), 0, maxSeconds)
	v.checkBetween(prefix+"age_s", float64(event.Age), 0, maxSeconds)
	v.checkEventSites(prefix, event, s)
	if event.Type == Replay || event.Type == FootageRequest {
		v.checkPositive(prefix+"length_s", float64(event.Length), maxSeconds)
	}
	for name := range event.Settings {
		v.checkChoice("a name in "+prefix+"settings", name, "min_bitrate_kbps", "max_bitrate_kbps", "source_delay")
	}
	if event.Type == ArchiveOutage && s.Archive == nil {
		v.addFault("%stype is %s, and the scenario has no archive", prefix, event.Type)
	}
	if event.Node != BusiestNode {
		v.checkBetween(prefix+"node", float64(event.Node), 0, float64(s.CountNodesAt(event.At)-1))
	}
	v.checkChoice(prefix+"disk", event.Disk, DiskKeep, DiskEmpty, DiskOld)
}
