package sim

import (
	"bytes"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/scenario"
)

// With a fleet large enough to fill the machine, nodes run at a lower priority than the simulator.
// A shortage of CPU then shows as overloaded nodes. Otherwise it would delay the emulated links,
// which makes the agents resend and deepens the shortage.
const (
	largeFleetSize    = 500
	nodeNiceIncrement = 10
)

// localNode is a node whose process the simulator controls.
type localNode struct {
	*node
	localcluster.Node
	cluster       *localcluster.Cluster
	index         int
	usage         processUsage
	niceIncrement int
	metricsText   bytes.Buffer

	// faultMutex guards the fields below and record.Faults. Calls to the cluster are made under it.
	faultMutex sync.Mutex
	// activeFaults counts the events of each type that are in effect, since events may overlap.
	activeFaults map[scenario.EventType]int
	// restartDisk is the disk with which the node will next start.
	restartDisk localcluster.Disk
}

// lowerPriority applies niceIncrement to every thread of a process that has just started. The calls
// fail only if the process has exited, which is reported as a crash.
func (n *localNode) lowerPriority() {
	pid := n.cluster.PID(n.index)
	// The system call returns 20 minus the nice value. Each node leads its own process group.
	if priority, err := unix.Getpriority(unix.PRIO_PGRP, pid); pid != 0 && err == nil {
		_ = unix.Setpriority(unix.PRIO_PGRP, pid, 20-priority+n.niceIncrement)
	}
}

// isRunning reports whether the node has a process that is neither paused nor told to stop.
func (n *localNode) isRunning() bool {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	return n.countExitFaults()+n.activeFaults[scenario.NodePause] == 0 && n.cluster.PID(n.index) != 0
}

// hasStarted is false until a node_add event has started the node.
func (n *localNode) hasStarted() bool {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	return n.activeFaults[scenario.NodeAdd] == 0
}

// countExitFaults returns the number of events in effect that leave the node with no process. It requires faultMutex.
func (n *localNode) countExitFaults() int {
	return n.activeFaults[scenario.NodeKill] + n.activeFaults[scenario.NodeStop]
}

func (n *localNode) updateUsage() (cpuTime time.Duration, peakRSSBytes int64) {
	return n.usage.update(n.cluster.PID(n.index))
}
