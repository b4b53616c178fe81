// Package tcpproxy forwards TCP connections through models of links, which delay, limit or hold their bytes.
//
// A few workers serve all connections in batches, once a millisecond, so that a message costs one read and one
// write, and wakes no thread. See journal/site-links.md. Close stops every goroutine. It imports media, wait
// and eventloop.
package tcpproxy

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	cutPollInterval = 5 * time.Millisecond
	// smallReceiveBufferBytes is for Config.HasSlowLinks.
	smallReceiveBufferBytes = 128 << 10
)

// Queue admits size bytes at now, and returns when they leave it. If it is full it admits nothing, and returns when it will have room.
type Queue func(now media.Instant, size int) (departure media.Instant, isAccepted bool)

// Route is the model of one direction of a connection. Its functions are called concurrently.
type Route struct {
	// IsCut holds back data and closes alike, as a real cut is silent. Both are delivered when it ends.
	IsCut func() bool
	// Queues are passed at the same time, so the slowest decides.
	Queues []Queue
	// GetDelay returns the time that is added after the queues.
	GetDelay func() time.Duration
}

// Config configures a Proxy.
type Config struct {
	WorkerCount int
	// HasSlowLinks keeps the receive buffers small. One that grew by itself would add seconds of queue to a slow link.
	HasSlowLinks bool
	// OnLag, unless nil, reports for each batch how late its most overdue bytes were. All workers call it concurrently.
	OnLag func(now media.Instant, lag time.Duration)
}

// Proxy is a set of listeners and their connections. It is safe for concurrent use.
type Proxy struct {
	config          Config
	lifetime        context.Context
	cancel          context.CancelFunc
	workers         []*worker
	connectionCount atomic.Int64
	group           sync.WaitGroup
}

// New starts a proxy with no listener.
func New(config Config) (*Proxy, error) {
	p := &Proxy{config: config}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	for range config.WorkerCount {
		w, err := newWorker(config.OnLag)
		if err != nil {
			p.Close()
			return nil, err
		}
		p.workers = append(p.workers, w)
		p.group.Go(func() { w.run(p.lifetime) })
	}
	return p, nil
}

// Close closes all listeners and connections.
func (p *Proxy) Close() {
	p.cancel()
	p.group.Wait()
	for _, w := range p.workers {
		w.close()
	}
}

// Listen forwards the connections to listenAddress to targetAddress. findRoutes gives the models for a connection from sender.
func (p *Proxy) Listen(listenAddress, targetAddress string, findRoutes func(sender netip.Addr) (forward, backward *Route)) error {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(p.lifetime, func() { listener.Close() })
	p.group.Go(func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				if wait.Sleep(p.lifetime, cutPollInterval) != nil {
					return
				}
				continue // The process is out of descriptors.
			}
			forward, backward := findRoutes(incoming.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
			p.group.Go(func() { p.connect(incoming.(*net.TCPConn), targetAddress, forward, backward) })
		}
	})
	return nil
}

// connect takes the round trip of a TCP handshake, and hands both sockets to a worker. Any failure closes incoming.
func (p *Proxy) connect(incoming *net.TCPConn, targetAddress string, forward, backward *Route) {
	defer incoming.Close()
	for forward.IsCut() {
		if wait.Sleep(p.lifetime, cutPollInterval) != nil {
			return
		}
	}
	if wait.Sleep(p.lifetime, forward.GetDelay()+backward.GetDelay()) != nil {
		return
	}
	outgoing, err := new(net.Dialer).DialContext(p.lifetime, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer outgoing.Close()
	first, firstErr := p.detachSocket(incoming)
	second, secondErr := p.detachSocket(outgoing.(*net.TCPConn))
	c := newConnection([2]int{first, second}, [2]*Route{forward, backward})
	if errors.Join(firstErr, secondErr) != nil {
		c.close()
		return
	}
	p.workers[int(p.connectionCount.Add(1))%len(p.workers)].addConnection(c)
}

// detachSocket returns -1 with an error.
func (p *Proxy) detachSocket(socket *net.TCPConn) (int, error) {
	if p.config.HasSlowLinks {
		if err := socket.SetReadBuffer(smallReceiveBufferBytes); err != nil {
			return -1, err
		}
	}
	descriptor, err := eventloop.DetachDescriptor(socket)
	if err != nil {
		return -1, err
	}
	return descriptor, nil
}
