package sim

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

// With a fleet large enough to fill the machine, nodes run at a lower priority than the simulator.
// A shortage of CPU then shows as overloaded nodes. Otherwise it would delay the emulated links,
// which makes the agents resend and deepens the shortage.
const (
	largeFleetSize    = 500
	nodeNiceIncrement = 10
)

// node is the simulator's view of one node.
type node struct {
	localcluster.Node
	cluster       *localcluster.Cluster
	index         int
	record        *history.Node
	usage         processUsage
	niceIncrement int
	samples       []report.NodeSample
	metricsText   []byte

	// faultMutex guards the fields below and record.Faults. Calls to the cluster are made under it.
	faultMutex sync.Mutex
	// activeFaults counts the events of each type that are in effect, since events may overlap.
	activeFaults map[scenario.EventType]int
	// restartDisk is the disk with which the node will next start.
	restartDisk localcluster.Disk
}

func (r *run) startCluster(ctx context.Context) (err error) {
	spec := r.plan.Scenario
	r.cluster, err = localcluster.Start(ctx, localcluster.Options{
		Binary:           r.options.Binary,
		Directory:        r.options.DataDirectory,
		LogDirectory:     r.options.LogDirectory,
		NodeCount:        spec.Nodes,
		MemoryMiB:        spec.NodeMemoryMiB,
		ReorderBudgetMiB: spec.ReorderBudgetMiB,
		Partitionable:    spec.HasEvent(scenario.NodePartition),
		Degradable:       spec.HasEvent(scenario.NodeDegrade),
	})
	if err != nil {
		return err
	}
	r.api, r.clientConfig = r.cluster.Client(), r.cluster.ClientConfig()
	emulatorConfig := emulator.Config{
		DirectLanding: spec.Landing == scenario.LandingDirect,
		Cells:         r.cells,
		NodePorts:     map[netip.AddrPort]*link.NodePort{},
		OnTick:        r.recordLag,
	}
	for index, properties := range r.cluster.Nodes() {
		n := &node{
			Node: properties, cluster: r.cluster, index: index, record: &history.Node{},
			activeFaults: map[scenario.EventType]int{}, restartDisk: localcluster.DiskKeep,
		}
		if len(r.plan.Cameras) >= largeFleetSize {
			n.niceIncrement = nodeNiceIncrement
		}
		n.lowerPriority()
		r.nodes, r.history.Nodes = append(r.nodes, n), append(r.history.Nodes, n.record)
		emulatorConfig.Nodes = append(emulatorConfig.Nodes, n.IngestAddress)
		if spec.HasEvent(scenario.NodeDegrade) {
			emulatorConfig.NodePorts[n.IngestAddress] = r.cluster.Port(index)
		}
	}
	r.emulator = emulator.New(emulatorConfig)
	return nil
}

// getClientConfig returns the configuration of a client that tries the given nodes in order.
func (r *run) getClientConfig(nodeIndexes []int) client.Config {
	config := r.clientConfig
	config.Addresses = nil
	for _, index := range nodeIndexes {
		config.Addresses = append(config.Addresses, r.nodes[index].BaseURL)
	}
	return config
}

// listRunningNodes returns the indexes of the nodes that have a process that is not paused.
func (r *run) listRunningNodes() (indexes []int) {
	for _, n := range r.nodes {
		n.faultMutex.Lock()
		if !n.isStopped() && r.cluster.PID(n.index) != 0 {
			indexes = append(indexes, n.index)
		}
		n.faultMutex.Unlock()
	}
	return indexes
}

// lowerPriority applies niceIncrement to every thread of a process that has just started. The calls
// fail only if the process has exited, which is reported as a crash.
func (n *node) lowerPriority() {
	pid := n.cluster.PID(n.index)
	// The system call returns 20 minus the nice value. Each node leads its own process group.
	if priority, err := unix.Getpriority(unix.PRIO_PGRP, pid); pid != 0 && err == nil {
		_ = unix.Setpriority(unix.PRIO_PGRP, pid, 20-priority+n.niceIncrement)
	}
}

// isStopped reports whether a kill or a pause is in effect. It requires faultMutex.
func (n *node) isStopped() bool {
	return n.activeFaults[scenario.NodeKill]+n.activeFaults[scenario.NodePause] > 0
}

func (n *node) updateUsage() (cpuTime time.Duration, peakRSSBytes int64) {
	return n.usage.update(n.cluster.PID(n.index))
}

// recordFinalNodeStates records peak memory and crashes, including those during verification.
func (r *run) recordFinalNodeStates() {
	for _, n := range r.nodes {
		_, n.record.PeakRSSBytes = n.updateUsage()
	}
	for _, exit := range r.cluster.UnexpectedExits() {
		record := r.nodes[exit.Index].record
		record.Crashes = append(record.Crashes, history.Crash{Reason: exit.Status})
		r.printProgress("node %d ended with %s. The end of its log:\n%s", exit.Index, exit.Status, exit.LogTail)
	}
}
