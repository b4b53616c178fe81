package deterministic

import (
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// stallState is a process's measurement of its own pauses.
type stallState struct {
	stalls          mesh.StallMeter
	heartbeatTickAt media.Instant
	isStalling      bool
}

// measureStalls runs on each heartbeat tick.
func (p *process) measureStalls() {
	p.stalls.ObserveTick(p.getNow().Sub(p.heartbeatTickAt), false)
	if p.heartbeatTickAt = p.getNow(); !p.sim.config.MarksStallingNodes {
		return
	}
	var others []mesh.StallMeter
	for index := range p.sessions {
		if session := &p.sessions[index]; session.state.Reachable && session.peer.info.Subcluster == p.node.info.Subcluster {
			others = append(others, session.detector.GetStallMeter())
		}
	}
	p.isStalling = mesh.DetectStalling(p.isStalling, p.stalls, others, len(p.sim.listSubclusterNodes(p.node)))
}

// listLoads models mesh.Mesh.ListLoads, with only the pauses.
func (p *process) listLoads() map[mesh.NodeID]mesh.Load {
	var own mesh.Heartbeat
	p.stalls.FillHeartbeat(&own)
	loads := map[mesh.NodeID]mesh.Load{p.self.Node: own.Load}
	for index := range p.sessions {
		loads[p.sessions[index].peer.info.ID] = p.sessions[index].detector.GetLoad()
	}
	return loads
}
