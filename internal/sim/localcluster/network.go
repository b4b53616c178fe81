package localcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"sync"
)

const proxyBufferBytes = 128 << 10

var errNotPartitionable = errors.New("the local cluster was started without Options.Partitionable")

// Partition cuts the node off from all other nodes. Cameras and viewers still reach it.
func (c *Cluster) Partition(index int) error {
	return c.changeNetwork(func(n *network) { n.isolated[c.hosts[index].address] = true })
}

// CutLink stops all bytes from one node to another, on connections that either has opened. Bytes in
// the other direction still pass.
func (c *Cluster) CutLink(from, to int) error {
	return c.changeNetwork(func(n *network) { n.cut[link{c.hosts[from].address, c.hosts[to].address}] = true })
}

// Heal ends the partitions and cut links of the given nodes, or of all nodes.
func (c *Cluster) Heal(indexes ...int) error {
	return c.changeNetwork(func(n *network) {
		if len(indexes) == 0 {
			clear(n.isolated)
			clear(n.cut)
		}
		for _, index := range indexes {
			address := c.hosts[index].address
			delete(n.isolated, address)
			maps.DeleteFunc(n.cut, func(l link, _ bool) bool { return l.from == address || l.to == address })
		}
	})
}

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

type link struct{ from, to netip.Addr }

// network is the set of proxies in front of the nodes' TCP ports. A cut link is silent, as a real
// one is: it holds back data and closes alike, and delivers both when it is healed.
type network struct {
	lifetime context.Context
	cancel   context.CancelFunc
	group    sync.WaitGroup

	mutex    sync.Mutex // A leaf lock.
	changed  sync.Cond
	isolated map[netip.Addr]bool
	cut      map[link]bool
}

func newNetwork() *network {
	n := &network{isolated: map[netip.Addr]bool{}, cut: map[link]bool{}}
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

// addProxy forwards connections from listenAddress to targetAddress, both on the given node.
func (n *network) addProxy(node netip.Addr, listenAddress, targetAddress string) error {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return fmt.Errorf("open a partition proxy: %w", err)
	}
	context.AfterFunc(n.lifetime, func() { listener.Close() })
	n.group.Go(func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			sender := incoming.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
			n.group.Go(func() { n.proxyConnection(incoming, link{sender, node}, targetAddress) })
		}
	})
	return nil
}

func (n *network) proxyConnection(incoming net.Conn, forward link, targetAddress string) {
	defer incoming.Close()
	n.waitUntilOpen(forward)
	outgoing, err := new(net.Dialer).DialContext(n.lifetime, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer outgoing.Close()
	defer context.AfterFunc(n.lifetime, func() { incoming.Close(); outgoing.Close() })()
	var group sync.WaitGroup
	group.Go(func() { n.copyStream(incoming, outgoing, link{forward.to, forward.from}) })
	n.copyStream(outgoing, incoming, forward)
	group.Wait()
}

func (n *network) copyStream(target, source net.Conn, direction link) {
	defer target.Close()
	buffer := make([]byte, proxyBufferBytes)
	for {
		count, readErr := source.Read(buffer)
		n.waitUntilOpen(direction)
		if _, err := target.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *network) waitUntilOpen(l link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.lifetime.Err() == nil && (n.cut[l] || l.from != l.to && (n.isolated[l.from] || n.isolated[l.to])) {
		n.changed.Wait()
	}
}
