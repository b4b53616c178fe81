package directory

import (
	"slices"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// entry holds what the replicated table has of one camera.
type entry struct {
	parts cameraParts
	// lastVideo is the latest of any session, which a new owner does not know.
	lastVideo media.Timestamp
}

// table joins the parts that a node holds: its own, and on an index node those of all nodes. It does no I/O.
type table struct {
	entries    map[media.CameraID]*entry
	heartbeats map[mesh.NodeID]*part
	// heardProcesses has the node of each process with a recent heartbeat. Only such a process's cameras are connected.
	heardProcesses map[mesh.ProcessID]mesh.NodeID
	// connectedCameras has the cameras that each process has last reported as connected.
	connectedCameras cameraIndex[mesh.ProcessID]
	// orphanReporters has, for a camera, the cameras whose devices report a backlog of it.
	orphanReporters map[media.CameraID][]media.CameraID
	// onChange is called for each camera whose result of getStatus may have changed.
	onChange func(media.CameraID)
}

func newTable(onChange func(media.CameraID)) *table {
	return &table{
		entries: map[media.CameraID]*entry{}, heartbeats: map[mesh.NodeID]*part{}, heardProcesses: map[mesh.ProcessID]mesh.NodeID{},
		connectedCameras: cameraIndex[mesh.ProcessID]{}, orphanReporters: map[media.CameraID][]media.CameraID{}, onChange: onChange,
	}
}

// setPart stores value, or removes the part if value is nil.
func (t *table) setPart(key partKey, value *part) {
	kind, camera := key.getKind(), key.getCamera()
	if kind >= partHeartbeat {
		if t.heartbeats[key.getNode()] = value; value == nil {
			delete(t.heartbeats, key.getNode())
		}
		return
	}
	known := t.entries[camera]
	if known == nil {
		known = &entry{}
		t.entries[camera] = known
	}
	if kind == partContact {
		t.indexContact(camera, known.parts[kind], value)
	}
	if kind >= partAgent {
		previous := known.listOrphanedBacklogs()
		known.parts[kind] = value
		t.replaceOrphans(camera, previous, known.listOrphanedBacklogs())
	} else if known.parts[kind] = value; kind == partContact && value != nil {
		if known.lastVideo.Sub(value.Time) > shard.ConnectedTimeout {
			known.lastVideo = 0 // Cluster time has stepped back.
		}
		known.lastVideo = max(known.lastVideo, value.LastVideo)
	}
	if known.parts == (cameraParts{}) {
		delete(t.entries, camera)
	}
	t.onChange(camera)
}

// indexContact follows the replacement of a partContact. Either may be nil.
func (t *table) indexContact(camera media.CameraID, previous, next *part) {
	wasConnected, isConnected := previous != nil && previous.Connected, next != nil && next.Connected
	if wasConnected && isConnected && previous.Process == next.Process {
		return
	}
	if wasConnected {
		t.connectedCameras.removeCamera(previous.Process, camera)
	}
	if isConnected {
		t.connectedCameras.addCamera(next.Process, camera)
	}
}

func (t *table) replaceOrphans(reporter media.CameraID, previous, next []wire.OrphanedBacklog) {
	for _, backlog := range previous {
		others := slices.DeleteFunc(t.orphanReporters[backlog.Camera], func(id media.CameraID) bool { return id == reporter })
		if t.orphanReporters[backlog.Camera] = others; len(others) == 0 {
			delete(t.orphanReporters, backlog.Camera)
		}
		t.onChange(backlog.Camera)
	}
	for _, backlog := range next {
		t.orphanReporters[backlog.Camera] = append(t.orphanReporters[backlog.Camera], reporter)
		t.onChange(backlog.Camera)
	}
}

func (e *entry) listOrphanedBacklogs() []wire.OrphanedBacklog {
	if details := e.parts.getDetails(); details != nil {
		return details.OrphanedBacklogs
	}
	return nil
}

// updateHeardProcesses drops the processes that have been silent for as long as a camera may be, and adds the new ones.
func (t *table) updateHeardProcesses(now media.Timestamp) {
	changed := map[mesh.ProcessID]bool{}
	isRecent := func(heartbeat *part) bool { return now.Sub(heartbeat.Time).Abs() <= shard.ConnectedTimeout }
	for process, node := range t.heardProcesses {
		if heartbeat := t.heartbeats[node]; heartbeat == nil || heartbeat.Process != process || !isRecent(heartbeat) {
			delete(t.heardProcesses, process)
			changed[process] = true
		}
	}
	for node, heartbeat := range t.heartbeats {
		if _, isHeard := t.heardProcesses[heartbeat.Process]; !isHeard && isRecent(heartbeat) {
			t.heardProcesses[heartbeat.Process], changed[heartbeat.Process] = node, true
		}
	}
	for process := range changed {
		for camera := range t.connectedCameras[process] {
			t.onChange(camera)
		}
	}
}

func (t *table) isHeard(node mesh.NodeID) bool {
	heartbeat := t.heartbeats[node]
	return heartbeat != nil && t.heardProcesses[heartbeat.Process] == node
}

// getStatus returns the status of camera, with the backlog that another camera's device reports for it.
func (t *table) getStatus(camera media.CameraID) (status Status, exists bool) {
	if known := t.entries[camera]; known != nil {
		status, exists = known.parts.joinStatus(camera), true
		if status.LastVideo = known.lastVideo; status.Connected {
			_, status.Connected = t.heardProcesses[known.parts[partContact].Process]
		}
	}
	for _, reporterID := range t.orphanReporters[camera] {
		reporter := t.entries[reporterID]
		for _, backlog := range reporter.listOrphanedBacklogs() {
			isOutdated := status.Spool == backlog.Spool && status.AgentReportedAt > reporter.parts[partAgent].Time
			if backlog.Camera == camera && !isOutdated && (status.OrphanedOn == 0 || reporterID < status.OrphanedOn) {
				status.Camera, status.OrphanedBytes, status.OrphanedOn, exists = camera, backlog.Bytes, reporterID, true
			}
		}
	}
	return status, exists
}

// listReports returns the best report of each subcluster: that of a node which is heard, or else the latest.
func (t *table) listReports() (reports []Report) {
	var chosen []mesh.NodeID
	isBetter := func(node, other mesh.NodeID) bool {
		a, b := t.heartbeats[node], t.heartbeats[other]
		switch {
		case !t.isHeard(node) || !t.isHeard(other):
			return t.isHeard(node) || !t.isHeard(other) && a.Time > b.Time
		case a.Report.Rank != b.Report.Rank:
			return a.Report.Rank > b.Report.Rank
		}
		return node < other
	}
	for node, heartbeat := range t.heartbeats {
		if heartbeat.Report == nil {
			continue
		}
		position := slices.IndexFunc(chosen, func(other mesh.NodeID) bool {
			return t.heartbeats[other].Report.Subcluster == heartbeat.Report.Subcluster
		})
		if position < 0 {
			chosen = append(chosen, node)
		} else if isBetter(node, chosen[position]) {
			chosen[position] = node
		}
	}
	for _, node := range chosen {
		report := *t.heartbeats[node].Report
		report.IsOutdated = !t.isHeard(node)
		reports = append(reports, report)
	}
	return reports
}
