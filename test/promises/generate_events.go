package promises

var nodeFaultTypes = []string{"node_kill", "node_pause", "node_partition", "node_degrade"}

func (g *generator) addEvent(eventType string, start float64, fields object) {
	fields["type"], fields["at_s"] = eventType, roundToThousandths(start)
	g.events = append(g.events, fields)
}

// addNodeFaults adds one fault of each type in random order, and one or two compound faults between
// them. At most one node loses data, because no promise covers a second loss before repair ends.
func (g *generator) addNodeFaults() {
	var episodes []func(start float64) (end float64)
	for _, faultType := range nodeFaultTypes {
		episodes = append(episodes, func(start float64) float64 {
			return g.addNodeFault(faultType, drawChoice[any](g, "busiest", g.random.IntN(g.nodeCount)), start)
		})
	}
	for range g.drawInteger(1, 2) {
		episodes = append(episodes, drawChoice(g, g.addOverlappingFaults, g.addOverlappingFaults, g.addClusterRestart, g.addRepeatedFaults))
	}
	start := g.drawNumber(1, 3)
	for _, index := range g.random.Perm(len(episodes)) {
		start = episodes[index](start) + g.drawNumber(1, 6)
	}
	if !g.hasDiskLoss && g.drawBoolean(0.5) {
		g.addEvent("node_kill", start, object{"node": g.random.IntN(g.nodeCount)})
		g.faultTimes = append(g.faultTimes, start)
	}
}

// addNodeFault adds one fault and returns its end. Some last about as long as failure detection.
func (g *generator) addNodeFault(faultType string, node any, start float64) float64 {
	duration := drawChoice(g, g.drawNumber(0.2, 1.2), g.drawNumber(1, 4), g.drawNumber(3, 8))
	fields := object{"node": node, "duration_s": duration}
	if faultType == "node_kill" && !g.hasDiskLoss && g.drawBoolean(0.55) {
		fields["disk"], g.hasDiskLoss = drawChoice(g, "empty", "old"), true
	}
	if faultType == "node_degrade" {
		fields["extra_delay_ms"] = drawChoice(g, 0, 50, 150, 400)
		fields["jitter_ms"] = drawChoice(g, 0, 200)
		fields["mbit_s"] = drawChoice(g, 10, 50, 200, 10_000)
	}
	g.addEvent(faultType, start, fields)
	g.faultTimes = append(g.faultTimes, start, start+duration)
	return start + duration
}

// addOverlappingFaults fails a second node during the takeover from a first.
func (g *generator) addOverlappingFaults(start float64) float64 {
	nodes := g.random.Perm(g.nodeCount)
	return max(
		g.addNodeFault(drawChoice(g, nodeFaultTypes...), nodes[0], start),
		g.addNodeFault(drawChoice(g, nodeFaultTypes...), nodes[1], start+g.drawNumber(0, 1)))
}

func (g *generator) addClusterRestart(start float64) (end float64) {
	for node := range g.nodeCount {
		end = max(end, g.addNodeFault("node_kill", node, start+g.drawNumber(0, 0.3)))
	}
	return end
}

// addRepeatedFaults makes one node miss heartbeats and return, several times.
func (g *generator) addRepeatedFaults(start float64) float64 {
	node := g.random.IntN(g.nodeCount)
	for range g.drawInteger(3, 5) {
		duration := g.drawNumber(0.2, 0.7)
		g.addEvent(drawChoice(g, "node_pause", "node_partition"), start, object{"node": node, "duration_s": duration})
		g.faultTimes = append(g.faultTimes, start)
		start += duration + g.drawNumber(0.1, 1)
	}
	return start
}

// drawEventTime returns a time within the capture, usually close to the start or end of a node fault.
func (g *generator) drawEventTime() float64 {
	nearFault := drawChoice(g, g.faultTimes...) + g.drawNumber(-0.3, 0.7)
	if nearFault < durationSeconds-1 && g.drawBoolean(0.7) {
		return nearFault
	}
	return g.drawNumber(0, durationSeconds-1)
}

func (g *generator) addClientEvents() {
	for range g.drawInteger(2, 3) {
		outage := g.drawCameraEventFields()
		outage["recover_within_s"] = g.drawNumber(0, 3)
		if g.drawBoolean(0.3) {
			outage["paths"] = []int{0}
		}
		g.addEvent("link_outage", g.drawEventTime(), outage)

		change := g.drawCameraEventFields()
		change["paths"], change["extra_delay_ms"] = []int{0}, drawChoice(g, 0, 200, 600)
		change["capacity_factor"], change["loss"] = drawChoice(g, 0.1, 0.5, 1, 2), drawChoice(g, 0, 0.02, 0.3)
		g.addEvent("link_change", g.drawEventTime(), change)

		restart := g.drawCameraEventFields()
		restart["recover_within_s"] = g.drawNumber(0, 2)
		g.addEvent("camera_restart", g.drawEventTime(), restart)

		g.addEvent("camera_clone", g.drawEventTime(), g.drawCameraEventFields())
		g.addEvent("key_revoke", g.drawEventTime(), object{"group": stolenGroup, "count": g.drawInteger(3, 10)})
		g.addEvent("viewer_join", g.drawEventTime(), object{
			"count": g.drawInteger(10, 100), "within_s": g.drawNumber(0, 1), "duration_s": g.drawNumber(1, 10),
		})
	}
	for range 8 {
		g.addEvent("replay", g.drawEventTime(), object{"count": g.drawInteger(10, 20), "length_s": g.drawInteger(4, 30)})
	}
	// These clones start while their cameras are away, so they are admitted and then displaced.
	start := g.drawEventTime()
	g.addEvent(drawChoice(g, "link_outage", "camera_restart"), start, object{"group": clonedGroup, "duration_s": g.drawNumber(4, 12)})
	g.addEvent("camera_clone", start+g.drawNumber(0, 1), object{"group": clonedGroup, "duration_s": g.drawNumber(6, 16)})
}

func (g *generator) drawCameraEventFields() object {
	return object{"group": drawChoice(g, mobileGroups...), "count": g.drawInteger(5, 20), "duration_s": g.drawNumber(0.1, 8)}
}
