package promises

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	durationSeconds = 40
	// steadyGroup has ample links and no camera event, so only node faults disturb it.
	steadyGroup = "steady"
	// stolenGroup is the only group whose keys are revoked.
	stolenGroup = "stolen"
	// clonedGroup is small, so that an event for all of it meets the clones of all of it.
	clonedGroup = "cloned"
	// crowdedGroup has every modem in the cell cellName.
	crowdedGroup = "bodycam"
	cellName     = "a"
)

// mobileGroups have random links and encoders, and are the targets of camera events.
var mobileGroups = []string{"dashcam", crowdedGroup, "drone", stolenGroup, clonedGroup}

// object is a JSON object of a scenario.
type object map[string]any

type generator struct {
	random    *rand.Rand
	nodeCount int
	events    []object
	// faultTimes has the start and the end of each node fault.
	faultTimes  []float64
	hasDiskLoss bool
}

// GenerateScenario returns the scenario file for seed: 40 s with about 200 cameras on 3 to 5 nodes,
// and every event type.
func GenerateScenario(seed uint64) ([]byte, error) {
	g := generator{random: rand.New(rand.NewPCG(seed, 0))}
	g.nodeCount = g.drawInteger(3, 5)
	g.addNodeFaults()
	g.addClientEvents()
	return json.MarshalIndent(object{
		"name":       fmt.Sprintf("random-%d", seed),
		"seed":       seed,
		"nodes":      g.nodeCount,
		"landing":    drawChoice(&g, "random", "direct"),
		"duration_s": durationSeconds,
		"cells":      object{cellName: object{"walk": object{"min_kbps": 20_000, "max_kbps": 60_000, "step_kbps": 4000}}},
		"cameras":    g.drawCameraGroups(),
		"viewers":    g.drawViewerGroups(),
		"events":     g.events,
	}, "", " ")
}

// drawNumber returns a uniform number in [low, high] with three decimals.
func (g *generator) drawNumber(low, high float64) float64 {
	return roundToThousandths(low + g.random.Float64()*(high-low))
}

func roundToThousandths(value float64) float64 { return math.Round(value*1000) / 1000 }

func (g *generator) drawInteger(low, high int) int { return low + g.random.IntN(high-low+1) }

func (g *generator) drawBoolean(probability float64) bool { return g.random.Float64() < probability }

func drawChoice[T any](g *generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }

func (g *generator) drawCameraGroups() []object {
	steadyPath := object{"kbps": 5000, "delay_ms": []int{10, 40}, "loss": 0}
	groups := []object{{"group": steadyGroup, "count": 30, "bitrate_kbps": 1000, "paths": []object{steadyPath, steadyPath}}}
	for _, name := range mobileGroups {
		bitrate := g.drawNumber(400, 2000)
		camerasPerVehicle := drawChoice(g, 1, 1, 2, 3)
		group := object{
			"group":               name,
			"count":               g.drawInteger(30, 60),
			"bitrate_kbps":        []float64{bitrate / 2, bitrate},
			"fps":                 drawChoice(g, 5, 15, 25, 30, 30, 60),
			"gop_s":               drawChoice(g, 0.5, 1, 2, 2, 4),
			"keyframe_ratio":      []int{2, g.drawInteger(4, 16)},
			"size_jitter":         g.drawNumber(0, 0.8),
			"clock_offset_ms":     drawChoice(g, []int{0, 0}, []int{-5000, 5000}, []int{-86_400_000, 86_400_000}),
			"paths":               g.drawPaths(bitrate*float64(camerasPerVehicle), name == crowdedGroup),
			"cameras_per_vehicle": camerasPerVehicle,
		}
		if name == stolenGroup || name == clonedGroup {
			group["count"] = 20
		}
		if g.drawBoolean(0.3) {
			group["min_bitrate_kbps"] = bitrate / 5
		}
		g.addTracks(group, bitrate)
		groups = append(groups, group)
	}
	return groups
}

func (g *generator) addTracks(group object, bitrate float64) {
	if g.drawBoolean(0.7) {
		group["low_bitrate_kbps"] = []float64{bitrate / 10, bitrate / 5}
		group["low_fps"] = float64(group["fps"].(int)) / drawChoice(g, 1.0, 2, 3)
		group["low_gop_s"] = drawChoice(g, 0.5, 1, 2, 4)
	}
	if g.drawBoolean(0.7) {
		group["audio_kbps"] = drawChoice(g, 16, 32, 64)
	}
	if g.drawBoolean(0.7) {
		group["location"] = object{"latitude": 39.82, "longitude": -98.58, "radius_m": drawChoice(g, 300, 5000)}
	}
}

// drawPaths returns 1 to 4 paths whose mean capacities add up to at least 1.8 times bitrate, so that
// every backlog can drain.
func (g *generator) drawPaths(bitrate float64, isInCell bool) []object {
	paths := make([]object, drawChoice(g, 1, 2, 2, 3, 3, 4))
	for i := range paths {
		meanKbps := math.Ceil(g.drawNumber(1.8, 4) * bitrate / float64(len(paths)))
		path := object{
			"delay_ms":   []int{10, drawChoice(g, 40, 60, 100, 400)},
			"jitter_ms":  drawChoice(g, 0, 5, 30),
			"loss":       []float64{0, drawChoice(g, 0, 0.01, 0.03, 0.08)},
			"loss_burst": g.drawInteger(1, 8),
			"reorder":    drawChoice(g, 0, 0, 0.05),
			"duplicate":  drawChoice(g, 0, 0, 0.05),
			"queue_kb":   drawChoice(g, 20, 150, 150, 1000),
			"mtu":        drawChoice(g, 1280, 1400, 1500),
		}
		if g.drawBoolean(0.3) {
			path["kbps"] = meanKbps
		} else {
			path["walk"] = object{
				"min_kbps": meanKbps / 4, "max_kbps": meanKbps * 7 / 4, "step_ms": drawChoice(g, 100, 500), "step_kbps": meanKbps / 8,
			}
		}
		if g.drawBoolean(0.3) {
			path["outage"] = object{"mean_interval_s": g.drawInteger(10, 30), "duration_s": []float64{0.2, 3}, "new_address": g.drawBoolean(0.7)}
		}
		if isInCell {
			path["cell"] = cellName
		} else if g.drawBoolean(0.2) {
			path["policer_kb"] = drawChoice(g, 5, 10, 30, 200)
		}
		paths[i] = path
	}
	return paths
}

func (g *generator) drawViewerGroups() []object {
	return []object{
		{"group": "coverage", "count": g.drawInteger(25, 50), "feeds": 4, "zipf_s": 0},
		{
			"group": "switching", "count": g.drawInteger(10, 30), "feeds": g.drawInteger(1, 4),
			"zipf_s": g.drawNumber(0.8, 2), "switch_interval_s": g.drawNumber(0.5, 8),
		},
		{"group": "slow", "count": 10, "feeds": g.drawInteger(1, 2), "downlink_kbps": []int{100, 2500}},
		{"group": "command", "count": 2, "feeds": 4, "camera_group": crowdedGroup},
	}
}
