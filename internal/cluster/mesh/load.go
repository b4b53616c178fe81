package mesh

// Load is what a node measures of its own work. Its heartbeats carry it to its subcluster.
type Load struct {
	_ struct{} `cbor:",toarray"`
	// UsedMillicores is the process's CPU time in the last seconds, and Millicores what it may use.
	UsedMillicores, Millicores uint32
	// IngestKbps is the bitrate of the cameras that the node owns.
	IngestKbps uint32
	// FeedCount counts the subscriptions of its viewers.
	FeedCount uint32
	// PauseMs is the time for which the process has recently paused, however briefly. The mesh sets it.
	PauseMs uint32
}

// GetUtilization returns the used share of the CPU, or zero before the first measurement.
func (l Load) GetUtilization() float64 {
	return float64(l.UsedMillicores) / float64(max(l.Millicores, 1))
}

// HasRoom reports whether the node can take the load of a node that is slow. The rest of its CPU is for takeovers.
func (l Load) HasRoom() bool { return l.GetUtilization() < 0.7 }

// SetLoad replaces this node's Load.
func (m *Mesh) SetLoad(load Load) { m.load.Store(&load) }

func (m *Mesh) getLoad() Load {
	load := *m.load.Load()
	load.PauseMs = m.pauseMs.Load()
	return load
}

// ListLoads returns the latest Load of each node of this subcluster, this one included. Observers get no call for a change.
func (m *Mesh) ListLoads() map[NodeID]Load {
	loads := map[NodeID]Load{m.config.Self.Node: m.getLoad()}
	for node, p := range *m.peers.Load() {
		p.mutex.Lock()
		if p.role.isLocal {
			loads[node] = p.detector.latest.Load
		}
		p.mutex.Unlock()
	}
	return loads
}
