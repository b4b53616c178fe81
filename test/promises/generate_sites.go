package promises

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
)

const (
	siteCount = 3
	// parkedGroup uploads on demand, and returningGroup starts with a backlog.
	parkedGroup    = "parked"
	returningGroup = "returning"
)

// GenerateSiteScenario returns the scenario file for seed with three sites: 40 s on 6 to 15 nodes, with faults of whole
// sites and of their links, consoles, alerts, upload policies and footage requests.
func GenerateSiteScenario(seed uint64) ([]byte, error) {
	g := generator{random: rand.New(rand.NewPCG(seed, 1))}
	g.nodeCount = siteCount * drawChoice(&g, 2, 2, 3, 5)
	g.addSiteFaults()
	g.addClientEvents()
	for range 4 {
		g.addEvent("alert", g.drawEventTime(), object{"count": g.drawInteger(10, 40), "within_s": g.drawNumber(0, 1)})
		g.addEvent("footage_request", g.drawEventTime(), object{
			"group": drawChoice(&g, parkedGroup, returningGroup), "count": g.drawInteger(5, 20), "age_s": g.drawInteger(5, 30), "length_s": g.drawInteger(2, 10),
		})
	}
	return json.MarshalIndent(object{
		"name":               fmt.Sprintf("random-sites-%d", seed),
		"seed":               seed,
		"nodes":              g.nodeCount,
		"sites":              object{"count": siteCount, "round_trip_ms": drawChoice(&g, 0, 20, 60)},
		"landing":            drawChoice(&g, "random", "direct"),
		"registered_cameras": 2000,
		"consoles":           60,
		"duration_s":         durationSeconds,
		"cells":              object{cellName: object{"kbps": 40_000}},
		"cameras":            append(g.drawCameraGroups(), g.drawUploadGroups()...),
		"viewers":            append(g.drawViewerGroups(), object{"group": "waking", "count": 10, "camera_group": parkedGroup, "switch_interval_s": 5}),
		"events":             g.events,
	}, "", " ")
}

func (g *generator) drawUploadGroups() []object {
	groups := []object{
		{"group": parkedGroup, "upload": "on_demand", "backlog_s": drawChoice(g, 0, 20)},
		{"group": returningGroup, "backlog_s": g.drawInteger(10, 40)},
	}
	for _, group := range groups {
		paths := g.drawPaths(1000, false)
		paths[0]["unmetered"] = g.drawBoolean(0.2)
		group["count"], group["bitrate_kbps"], group["fps"], group["paths"] = 40, 500, 15, paths
		g.addTracks(group, 500)
	}
	return groups
}

// addSiteFaults adds, in random order, two faults of a site, one of a link, a node's stop, and new nodes or a power failure.
func (g *generator) addSiteFaults() {
	addSiteFault := func(start float64) float64 {
		return g.addTimedFault(drawChoice(g, "node_kill", "node_pause", "node_partition", "node_stop"), start, object{"site": g.random.IntN(siteCount)})
	}
	episodes := []func(start float64) (end float64){
		addSiteFault, addSiteFault,
		func(start float64) float64 {
			fields := drawChoice(g, object{"cut": true}, object{"extra_delay_ms": 100}, object{"mbit_s": 5})
			fields["sites"] = g.random.Perm(siteCount)[:2]
			return g.addTimedFault("site_link", start, fields)
		},
		func(start float64) float64 {
			return g.addTimedFault("node_stop", start, object{"node": g.random.IntN(g.nodeCount)})
		},
		drawChoice(g, g.addPowerFailure, func(start float64) float64 {
			g.addEvent("node_add", start, object{"count": siteCount})
			return start
		}),
	}
	start := g.drawNumber(1, 3)
	for _, index := range g.random.Perm(len(episodes)) {
		start = episodes[index](start) + g.drawNumber(1, 6)
	}
}

// addTimedFault adds one fault with a random duration, and returns its end.
func (g *generator) addTimedFault(eventType string, start float64, fields object) float64 {
	duration := drawChoice(g, g.drawNumber(0.2, 1.2), g.drawNumber(1, 4), g.drawNumber(3, 8))
	fields["duration_s"] = duration
	g.addEvent(eventType, start, fields)
	g.faultTimes = append(g.faultTimes, start, start+duration)
	return start + duration
}

func (g *generator) addPowerFailure(start float64) (end float64) {
	for site := range siteCount {
		end = max(end, g.addTimedFault("node_kill", start, object{"site": site}))
	}
	return end
}
