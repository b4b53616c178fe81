package localcluster

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	proxyBufferBytes = 128 << 10
	// burstBytes is what a connection adds to the queue of a port at once: ten TCP segments.
	burstBytes = 14_480
	// maxDelayedReads bounds what one connection has in flight, as a TCP window does.
	maxDelayedReads = 4096
)

// addProxy forwards connections from listenAddress to targetAddress, both on target. It requires all hosts.
func (c *Cluster) addProxy(target *host, listenAddress, targetAddress string) error {
	n := c.network
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return fmt.Errorf("open a proxy for %s: %w", target.Name, err)
	}
	context.AfterFunc(n.lifetime, func() { listener.Close() })
	n.group.Go(func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			forward, sender := direction{to: target}, incoming.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
			if index := slices.IndexFunc(c.hosts, func(h *host) bool { return h.address == sender }); index >= 0 {
				forward.from = c.hosts[index]
			}
			n.group.Go(func() { c.proxyConnection(incoming, forward, targetAddress) })
		}
	})
	return nil
}

func (c *Cluster) proxyConnection(incoming net.Conn, forward direction, targetAddress string) {
	n := c.network
	defer incoming.Close()
	n.waitUntilOpen(forward)
	outgoing, err := new(net.Dialer).DialContext(n.lifetime, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer outgoing.Close()
	defer context.AfterFunc(n.lifetime, func() { incoming.Close(); outgoing.Close() })()
	if c.options.Degradable {
		// A buffer that grew by itself would add seconds of queue to a slow port. Only a closed socket fails.
		_ = incoming.(*net.TCPConn).SetReadBuffer(proxyBufferBytes)
		_ = outgoing.(*net.TCPConn).SetReadBuffer(proxyBufferBytes)
	}
	var group sync.WaitGroup
	group.Go(func() { n.copyStream(incoming, outgoing, direction{forward.to, forward.from}) })
	n.copyStream(outgoing, incoming, forward)
	group.Wait()
}

type delayedRead struct {
	data     []byte
	delivery media.Instant
}

// copyStream writes what is due at once, and hands the rest to a second goroutine, so that a delay
// does not limit the rate.
func (n *network) copyStream(target, source net.Conn, d direction) {
	var delayedCount atomic.Int64
	var writer sync.WaitGroup
	var delayed chan delayedRead
	buffer := make([]byte, proxyBufferBytes)
	for {
		count, readErr := source.Read(buffer)
		var delivery media.Instant
		if d.from != nil {
			delivery = n.enqueueBytes(d.from.port.Send, count)
		}
		if d.to != nil {
			delivery = max(delivery, n.enqueueBytes(d.to.port.Receive, count))
		}
		if delayedCount.Load() == 0 && delivery <= media.Now() {
			n.deliverBytes(target, source, d, buffer[:count])
		} else {
			if delayed == nil {
				delayed = make(chan delayedRead, maxDelayedReads)
				writer.Go(func() {
					for read := range delayed {
						n.sleepUntil(read.delivery)
						n.deliverBytes(target, source, d, read.data)
						delayedCount.Add(-1)
					}
				})
			}
			delayedCount.Add(1)
			delayed <- delayedRead{slices.Clone(buffer[:count]), delivery}
		}
		if readErr != nil {
			break
		}
	}
	if delayed != nil {
		close(delayed)
	}
	writer.Wait()
	target.Close()
}

// deliverBytes closes source if target has failed.
func (n *network) deliverBytes(target, source net.Conn, d direction, data []byte) {
	n.waitUntilOpen(d)
	if _, err := target.Write(data); err != nil {
		source.Close()
	}
}

// enqueueBytes waits for room in a port's queue where a datagram would be dropped, and returns when
// the last byte is delivered.
func (n *network) enqueueBytes(transfer func(media.Instant, int) (media.Instant, bool), size int) (delivery media.Instant) {
	for size > 0 && n.lifetime.Err() == nil {
		var isAccepted bool
		if delivery, isAccepted = transfer(media.Now(), min(size, burstBytes)); isAccepted {
			size -= burstBytes
		} else {
			n.sleepUntil(delivery)
		}
	}
	return delivery
}

func (n *network) sleepUntil(instant media.Instant) {
	if duration := instant.Sub(media.Now()); duration > 0 {
		_ = wait.Sleep(n.lifetime, duration) // The connections close when the lifetime ends.
	}
}
