package localcluster

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"example.com/fieldcam/internal/sim/link"
)

var errNotPartitionable = errors.New("the local cluster was started without Options.Partitionable")

// Partition cuts the node off from all other nodes. Cameras and viewers still reach it.
func (c *Cluster) Partition(index int) error {
	return c.changeNetwork(func(n *network) { n.isolated[c.hosts[index]] = true })
}

// Isolate cuts the given nodes off from all other nodes until heal is called. They still reach each other.
func (c *Cluster) Isolate(indexes ...int) (heal func(), err error) {
	addCuts := func(count int) error {
		return c.changeNetwork(func(n *network) {
			for _, inside := range indexes {
				for outside, h := range c.hosts {
					if !slices.Contains(indexes, outside) {
						n.cutCounts[direction{c.hosts[inside], h}] += count
						n.cutCounts[direction{h, c.hosts[inside]}] += count
					}
				}
			}
		})
	}
	return func() { _ = addCuts(-1) }, addCuts(1)
}

// CutLink stops all bytes from one node to another, on connections that either has opened. Bytes in
// the other direction still pass.
func (c *Cluster) CutLink(from, to int) error {
	return c.changeNetwork(func(n *network) { n.cut[direction{c.hosts[from], c.hosts[to]}] = true })
}

// Heal ends the partitions and cut links of the given nodes, or of all nodes.
func (c *Cluster) Heal(indexes ...int) error {
	return c.changeNetwork(func(n *network) {
		if len(indexes) == 0 {
			clear(n.isolated)
			clear(n.cut)
		}
		for _, index := range indexes {
			h := c.hosts[index]
			delete(n.isolated, h)
			maps.DeleteFunc(n.cut, func(l direction, _ bool) bool { return l.from == h || l.to == h })
		}
	})
}

// Port returns the model of the node's network port. Under Options.Degradable all its TCP traffic passes it.
func (c *Cluster) Port(index int) *link.NodePort { return &c.hosts[index].port }

func (c *Cluster) changeNetwork(change func(*network)) error {
	if c.network == nil {
		return errNotPartitionable
	}
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	change(c.network)
	c.network.changed.Broadcast()
	return nil
}

// direction is one half of the connections between two hosts. A client is nil.
type direction struct{ from, to *host }

// network is the set of proxies in front of the nodes' TCP ports. A cut link is silent, as a real
// one is: it holds back data and closes alike, and delivers both when it is healed.
type network struct {
	lifetime context.Context
	cancel   context.CancelFunc
	group    sync.WaitGroup

	mutex     sync.Mutex // A leaf lock.
	changed   sync.Cond
	isolated  map[*host]bool
	cut       map[direction]bool
	cutCounts map[direction]int
}

func newNetwork() *network {
	n := &network{isolated: map[*host]bool{}, cut: map[direction]bool{}, cutCounts: map[direction]int{}}
	n.changed.L = &n.mutex
	n.lifetime, n.cancel = context.WithCancel(context.Background())
	return n
}

func (n *network) close() {
	n.mutex.Lock()
	n.cancel()
	n.changed.Broadcast()
	n.mutex.Unlock()
	n.group.Wait()
}

func (n *network) waitUntilOpen(l direction) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.lifetime.Err() == nil && (n.cut[l] || n.cutCounts[l] > 0 || l.from != l.to && l.from != nil && l.to != nil && (n.isolated[l.from] || n.isolated[l.to])) {
		n.changed.Wait()
	}
}
