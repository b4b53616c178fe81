package localcluster

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/tcpproxy"
)

const (
	nodesPerProxyWorker = 3
	coresPerProxyWorker = 4
)

var errNotPartitionable = errors.New("the local cluster was started without Options.Partitionable")

// Partition cuts the node off from all other nodes. Cameras and viewers still reach it.
func (c *Cluster) Partition(index int) error {
	return c.changeNetwork(func(n *network) { n.isolated[index] = true })
}

// CutLink stops all bytes from one node to another, on connections that either has opened. Bytes in
// the other direction still pass.
func (c *Cluster) CutLink(from, to int) error {
	return c.changeNetwork(func(n *network) { n.cut[direction{from, to}] = true })
}

// Heal ends what Partition and CutLink did to the given nodes, or to all nodes.
func (c *Cluster) Heal(indexes ...int) error {
	return c.changeNetwork(func(n *network) {
		if len(indexes) == 0 {
			clear(n.isolated)
			clear(n.cut)
		}
		for _, index := range indexes {
			delete(n.isolated, index)
			maps.DeleteFunc(n.cut, func(d direction, _ bool) bool { return d.from == index || d.to == index })
		}
	})
}

// Isolate cuts the given nodes off from all other nodes until heal is called. They still reach each other.
func (c *Cluster) Isolate(indexes ...int) (heal func(), err error) {
	var others []int
	for index := range c.hosts {
		if !slices.Contains(indexes, index) {
			others = append(others, index)
		}
	}
	return c.Separate(indexes, others)
}

// Separate stops all bytes between two sets of nodes until heal is called. Separations may overlap.
func (c *Cluster) Separate(first, second []int) (heal func(), err error) {
	addSeparations := func(count int) error {
		return c.changeNetwork(func(n *network) {
			for _, a := range first {
				for _, b := range second {
					n.separationCounts[direction{a, b}] += count
					n.separationCounts[direction{b, a}] += count
				}
			}
		})
	}
	return func() { _ = addSeparations(-1) }, addSeparations(1) // Both fail alike.
}

// Port returns the model of the node's network port. Under Options.Degradable all its TCP traffic passes it.
func (c *Cluster) Port(index int) *link.NodePort { return &c.hosts[index].port }

func (c *Cluster) changeNetwork(change func(*network)) error {
	n := c.network
	if n == nil {
		return errNotPartitionable
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(n)
	for from, row := range n.isCut {
		for to := range row {
			d := direction{from, to}
			row[to].Store(n.cut[d] || n.separationCounts[d] > 0 || from != to && (n.isolated[from] || n.isolated[to]))
		}
	}
	return nil
}

// direction is one half of the connections between two nodes, by their indexes. A client has the index -1.
type direction struct{ from, to int }

// network is the set of proxies in front of the nodes' TCP ports.
type network struct {
	proxy *tcpproxy.Proxy
	// isCut follows from the fields below. It is indexed by sender and receiver.
	isCut [][]atomic.Bool

	mutex            sync.Mutex // A leaf lock.
	isolated         map[int]bool
	cut              map[direction]bool
	separationCounts map[direction]int
}

func newNetwork(options Options) (*network, error) {
	n := &network{isolated: map[int]bool{}, cut: map[direction]bool{}, separationCounts: map[direction]int{}}
	nodeCount := options.NodeCount + options.SpareNodeCount
	for range nodeCount {
		n.isCut = append(n.isCut, make([]atomic.Bool, nodeCount))
	}
	workerCount := max(1, min(nodeCount/nodesPerProxyWorker, runtime.GOMAXPROCS(0)/coresPerProxyWorker))
	proxy, err := tcpproxy.New(tcpproxy.Config{
		WorkerCount:  max(workerCount, options.MinProxyWorkerCount),
		HasSlowLinks: options.Degradable || options.HasSlowSiteLinks,
		OnLag:        options.OnProxyLag,
	})
	if err != nil {
		return nil, err
	}
	n.proxy = proxy
	return n, nil
}

// addProxy forwards connections from listenAddress to targetAddress, both on the node with the given index. It requires all hosts.
func (c *Cluster) addProxy(index int, listenAddress, targetAddress string) error {
	err := c.network.proxy.Listen(listenAddress, targetAddress, func(sender netip.Addr) (forward, backward *tcpproxy.Route) {
		senderIndex := slices.IndexFunc(c.hosts, func(h *host) bool { return h.Address == sender })
		return c.newRoute(direction{senderIndex, index}), c.newRoute(direction{index, senderIndex})
	})
	if err != nil {
		return fmt.Errorf("open a proxy for %s: %w", c.hosts[index].Name, err)
	}
	return nil
}

func (c *Cluster) newRoute(d direction) *tcpproxy.Route {
	route := &tcpproxy.Route{IsCut: func() bool { return false }, GetDelay: func() time.Duration { return 0 }}
	if d.from >= 0 {
		route.Queues = append(route.Queues, c.Port(d.from).Send)
	}
	if d.to >= 0 {
		route.Queues = append(route.Queues, c.Port(d.to).Receive)
	}
	if d.from < 0 || d.to < 0 {
		return route
	}
	route.IsCut = c.network.isCut[d.from][d.to].Load
	if findLink := c.options.FindSiteLink; findLink != nil {
		if siteLink := findLink(d.from, d.to); siteLink != nil {
			route.Queues, route.GetDelay = append(route.Queues, siteLink.Enqueue), siteLink.GetDelay
		}
	}
	return route
}
