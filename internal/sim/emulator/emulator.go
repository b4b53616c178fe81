// Package emulator runs real agent cores behind modelled cellular links, and exchanges their
// datagrams with real nodes over UDP.
//
// Vehicles are divided among a few event loops. Each loop is one goroutine that owns its devices and
// a network, on which every path has its own 127.x.y.z source address. A device's Source and
// Observer are called only from its loop. Instant 0 is the origin passed to Run.
package emulator

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
)

const (
	// packetsPerLoop is the packet rate, per second, that occupies about a third of a core. A loop
	// with that much slack catches up quickly after other processes have preempted it.
	packetsPerLoop = 25_000
	// idlePacketsPerPath is the packet rate that costs as much as a path's probes and timers.
	idlePacketsPerPath = 15
	// maxTicksPerWakeup applies to a fleet that needs several loops. It saves context switches, and
	// makes ticks up to 3 ms late, which counts as lag.
	maxTicksPerWakeup = 4
)

// Config configures an Emulator.
type Config struct {
	// IsRemote sends packets over the host's network to the address that the agent names. Nodes,
	// NodePorts and DirectLanding then do not apply.
	IsRemote bool
	// Nodes are the ingest addresses of the nodes, on IPv4 loopback.
	Nodes []netip.AddrPort
	// NodePorts has the port model of each node that may be degraded. It runs on media.Now.
	NodePorts map[netip.AddrPort]*link.NodePort
	// Cells are those that the devices' paths name.
	Cells link.Cells
	Site  link.Site
	// DirectLanding sends packets to the node that the agent names. Otherwise each new source
	// address reaches a random available node, as behind a load balancer.
	DirectLanding bool
	// OnTick, unless nil, reports how late a loop finished the work scheduled for an instant. All
	// loops call it concurrently.
	OnTick func(scheduled media.Instant, lag time.Duration)
}

// Emulator is a fleet of devices.
type Emulator struct {
	config         Config
	devices        []*Device
	vehicles       []*vehicle
	vehiclesByPlan map[*plan.Vehicle]*vehicle
	spoolMemory    blockPool
	isUnavailable  []atomic.Bool // By node index.

	resolvedAddresses sync.Map
	refusedPortCount  atomic.Int64
}

// New returns an emulator with no device.
func New(config Config) *Emulator {
	return &Emulator{config: config, vehiclesByPlan: map[*plan.Vehicle]*vehicle{}, isUnavailable: make([]atomic.Bool, len(config.Nodes))}
}

// AddDevice adds a device. It must be called before Run.
func (e *Emulator) AddDevice(config DeviceConfig) *Device {
	v := e.vehiclesByPlan[config.Plan.Vehicle]
	if v == nil {
		v = newVehicle(config.Plan.Vehicle, e.config.Cells)
		e.vehiclesByPlan[config.Plan.Vehicle] = v
		e.vehicles = append(e.vehicles, v)
	}
	device := v.addDevice(config, &e.spoolMemory)
	e.devices = append(e.devices, device)
	return device
}

// ReserveSpoolMemory prefaults size bytes for the spools. Run releases them.
func (e *Emulator) ReserveSpoolMemory(size int) error { return e.spoolMemory.reserve(size) }

// SetNodeAvailable adds a node to, or removes it from, the draw for new source addresses. Addresses
// in use keep their node. It is safe for concurrent use.
func (e *Emulator) SetNodeAvailable(index int, isAvailable bool) {
	e.isUnavailable[index].Store(!isAvailable)
}

// CountRefusedPorts returns the number of source ports whose packets were lost because the host had no port or descriptor left.
func (e *Emulator) CountRefusedPorts() int { return int(e.refusedPortCount.Load()) }

// Run drives the devices until ctx ends, and then returns nil. origin is the reading of media.Now
// that is instant 0.
func (e *Emulator) Run(ctx context.Context, origin media.Instant) error {
	var packetRate float64
	for _, device := range e.devices {
		packetRate += device.estimatePacketRate()
	}
	loopCount := min(int(math.Ceil(packetRate/packetsPerLoop)), runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(ctx)
	vehicleGroups := groupByCells(e.vehicles)
	for first := range loopCount {
		var vehicles []*vehicle
		for i := first; i < len(vehicleGroups); i += loopCount {
			vehicles = append(vehicles, vehicleGroups[i]...)
		}
		l, err := newLoop(e, origin)
		group.Go(func() error {
			if err != nil {
				return err
			}
			ticksPerWakeup := min(loopCount, maxTicksPerWakeup)
			return l.run(ctx, vehicles, ticksPerWakeup, tickInterval*media.Instant(first*ticksPerWakeup)/media.Instant(loopCount))
		})
	}
	return errors.Join(group.Wait(), e.spoolMemory.close())
}

// chooseNode returns the node that a new source address reaches, or the zero value for none.
func (e *Emulator) chooseNode(namedAddress string, random *rand.Rand) (netip.AddrPort, error) {
	if e.config.IsRemote {
		return e.resolveAddress(namedAddress)
	}
	for _, index := range random.Perm(len(e.config.Nodes)) {
		node := e.config.Nodes[index]
		isChosen := !e.isUnavailable[index].Load()
		if e.config.DirectLanding {
			isChosen = node.String() == namedAddress
		}
		if isChosen {
			return node, nil
		}
	}
	return netip.AddrPort{}, nil
}
