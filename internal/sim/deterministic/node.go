package deterministic

import (
	"cmp"
	"strconv"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// node is a machine: it outlives its processes. The fault fields count overlapping faults.
type node struct {
	sim  *Simulation
	info control.NodeInfo
	disk disk
	// process is nil while the node is down.
	process *process
	// isPoweredOff is set if the last process ended without closing its connections.
	isPoweredOff bool
	// isRemoved is set once the node has left the cluster's table. It never starts again.
	isRemoved bool
	// links holds the outgoing link to each node, by index.
	links []link
	// sendDelay is added to the messages, heartbeats and datagrams of a slow node. The last of them leaves at lastSendAt.
	sendDelay  time.Duration
	lastSendAt media.Instant

	pauses, controlOutages, watchStalls, shardStalls, stallReports int
}

func newNode(s *Simulation, index int) *node {
	voterCount := 3
	if s.config.NodeCount >= 5 {
		voterCount = 5
	}
	n := &node{
		sim: s, info: control.NodeInfo{ID: mesh.NodeID(index + 1), Voter: index < voterCount},
		disk: newDisk(), links: make([]link, s.config.NodeCount),
	}
	if s.config.DomainCount > 0 {
		n.info.FailureDomain = strconv.Itoa(index % s.config.DomainCount)
	}
	if s.config.SubclusterCount > 0 {
		s.assignSubcluster(&n.info)
	}
	return n
}

func (n *node) getID() mesh.NodeID { return n.info.ID }

// getDomain returns the node's failure domain. A node that declares none is its own.
func (n *node) getDomain() string { return cmp.Or(n.info.FailureDomain, "node "+n.info.ID.String()) }

func (n *node) isRunning() bool { return n.process != nil && n.pauses == 0 }

func (n *node) getLink(to *node) *link { return &n.links[to.info.ID-1] }

// isConnectedTo reports whether packets pass in both directions.
func (n *node) isConnectedTo(other *node) bool {
	return n.getLink(other).cuts == 0 && other.getLink(n).cuts == 0
}

// transmitInOrder calls transmit after sendDelay, and after the node's earlier transmissions.
func (n *node) transmitInOrder(transmit func()) {
	if n.sendDelay == 0 && n.lastSendAt <= n.sim.now {
		transmit()
		return
	}
	n.lastSendAt = max(n.lastSendAt, n.sim.now.Add(n.sendDelay))
	n.sim.scheduleAt(n.lastSendAt, transmit)
}

// startProcess starts a process unless one is running.
func (n *node) startProcess() {
	if n.process == nil && !n.isRemoved {
		n.sim.writeTrace("node %d starts", n.info.ID)
		n.process = newProcess(n)
	}
}

// killProcess ends the process, if there is one. A power loss also discards unsynced writes.
func (n *node) killProcess(isPowerLoss bool) {
	if n.process == nil {
		return
	}
	n.sim.writeTrace("node %d is killed, power loss %v", n.info.ID, isPowerLoss)
	n.disk.fileSystem = cloneAfterCrash(n.disk.fileSystem, isPowerLoss)
	_ = n.process.store.Close() // It writes only to the abandoned file system.
	n.process, n.isPoweredOff = nil, isPowerLoss
}

// pauseProcess stops the node's processes until the returned function is called.
func (n *node) pauseProcess() (resume func()) {
	n.sim.writeTrace("node %d is paused", n.info.ID)
	n.pauses++
	return func() {
		n.sim.writeTrace("node %d resumes", n.info.ID)
		if n.pauses--; n.isRunning() {
			n.process.runDeferred()
		}
	}
}
