package report

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// The reasons why a camera was slow in a phase.
const (
	CauseWork     = "within twice its limit"
	CauseFault    = "a later fault"
	CauseLinks    = "its links"
	CauseSessions = "repeated sessions"
	CauseWaiting  = "waiting for the nodes"
)

// The activities into which a node's CPU time is divided.
const (
	ActivityComputing = "computing"
	ActivityNetwork   = "network"
	ActivityDisk      = "disk"
)

// Time tells where the time of frames and of the run's phases goes.
type Time struct {
	// IdealDelayMs is the limit of Live.DelayMs, and SendDelayMs its part until the agent sends the frame's first byte.
	IdealDelayMs *Percentiles `json:"ideal_delay_ms"`
	SendDelayMs  *Percentiles `json:"send_delay_ms"`
	Phases       []Phase      `json:"phases"`
}

// Phase tells when half, 90% and all of Count cameras had finished an operation.
type Phase struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// LimitMs is the median of the least times that the cameras' links allow.
	LimitMs float64 `json:"limit_ms"`
	HalfMs  float64 `json:"half_ms"`
	P90Ms   float64 `json:"p90_ms"`
	LastMs  float64 `json:"last_ms"`
	// TailCauses counts the slowest tenth by cause. TailNode is the node that owned most of them, TailNodeCount, at their end.
	TailCauses    map[string]int `json:"tail_causes"`
	TailNode      int            `json:"tail_node"`
	TailNodeCount int            `json:"tail_node_count"`
}

// NodePeriod is what one node did in a part of the run. All figures are in cores.
type NodePeriod struct {
	Name string `json:"name"`
	// StartS counts from the end of warm-up.
	StartS float64 `json:"start_s"`
	// Subsystems and Activities each divide the node's CPU profile.
	Subsystems map[string]float64 `json:"subsystems"`
	Activities map[string]float64 `json:"activities"`
	// Waits is nil on an installed cluster.
	Waits *NodeWaits `json:"waits"`
}

// NodeWaits holds the mean numbers of a node's threads that waited for a core and for the disk.
type NodeWaits struct {
	CPU  float64 `json:"cpu"`
	Disk float64 `json:"disk"`
}

// PhaseSample is one camera's operation.
type PhaseSample struct {
	Duration, Limit time.Duration
	// Node is the index of the camera's owner at the end, or -1.
	Node  int
	Cause string
}

// TimeSamples accumulates the figures of Time. The zero value is empty.
type TimeSamples struct {
	IdealDelay, SendDelay Distribution
	Phases                map[string][]PhaseSample
	// Orders sorts the names of Phases.
	Orders map[string]time.Duration
}

// AddPhaseSample adds samples to the phase with the given name, which is listed at order.
func (t *TimeSamples) AddPhaseSample(name string, order time.Duration, samples ...PhaseSample) {
	if t.Phases == nil {
		t.Phases, t.Orders = map[string][]PhaseSample{}, map[string]time.Duration{}
	}
	t.Phases[name], t.Orders[name] = append(t.Phases[name], samples...), order
}

// Merge adds the samples of other.
func (t *TimeSamples) Merge(other *TimeSamples) {
	t.IdealDelay.Merge(&other.IdealDelay)
	t.SendDelay.Merge(&other.SendDelay)
	for name, samples := range other.Phases {
		t.AddPhaseSample(name, other.Orders[name], samples...)
	}
}

// Summarize returns the percentiles. Phases that begin together are in order of their median.
func (t *TimeSamples) Summarize() Time {
	result := Time{IdealDelayMs: t.IdealDelay.Summarize(), SendDelayMs: t.SendDelay.Summarize()}
	for _, name := range slices.Sorted(maps.Keys(t.Phases)) {
		result.Phases = append(result.Phases, summarizePhase(name, t.Phases[name]))
	}
	slices.SortStableFunc(result.Phases, func(a, b Phase) int {
		return cmp.Or(cmp.Compare(t.Orders[a.Name], t.Orders[b.Name]), cmp.Compare(a.HalfMs, b.HalfMs))
	})
	return result
}

func summarizePhase(name string, samples []PhaseSample) Phase {
	findSample := func(percent int) PhaseSample { return samples[NearestRank(percent, len(samples))-1] }
	toMs := func(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
	slices.SortFunc(samples, func(a, b PhaseSample) int { return cmp.Compare(a.Limit, b.Limit) })
	phase := Phase{Name: name, Count: len(samples), LimitMs: toMs(findSample(50).Limit), TailCauses: map[string]int{}}
	slices.SortFunc(samples, func(a, b PhaseSample) int { return cmp.Compare(a.Duration, b.Duration) })
	phase.HalfMs, phase.P90Ms, phase.LastMs = toMs(findSample(50).Duration), toMs(findSample(90).Duration), toMs(findSample(100).Duration)
	countsByNode := map[int]int{}
	for _, sample := range samples[len(samples)-NearestRank(10, len(samples)):] {
		phase.TailCauses[sample.Cause]++
		if countsByNode[sample.Node]++; countsByNode[sample.Node] > phase.TailNodeCount {
			phase.TailNode, phase.TailNodeCount = sample.Node, countsByNode[sample.Node]
		}
	}
	return phase
}
