package rollout_test

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	lossRatio    = 0.03
	oneWayDelay  = 25 * time.Millisecond
	queueLength  = 4096
	socketBuffer = 4 << 20
)

type delayedDatagram struct {
	dueAt time.Time
	send  func()
}

// lossyLink stands before a node's ingest port. It delays each datagram, and loses some, in both directions.
type lossyLink struct {
	public *net.UDPConn
	target *net.UDPAddr
	queue  chan delayedDatagram
}

// startLossyLink returns the address that leads to target until the test ends.
func startLossyLink(t *testing.T, target string) string {
	link := &lossyLink{target: net.UDPAddrFromAddrPort(netip.MustParseAddrPort(target)), queue: make(chan delayedDatagram, queueLength)}
	var err error
	link.public, err = net.ListenUDP("udp", &net.UDPAddr{IP: link.target.IP})
	require.NoError(t, err)
	require.NoError(t, link.public.SetReadBuffer(socketBuffer))
	var goroutines sync.WaitGroup
	goroutines.Go(link.forwardDatagrams)
	goroutines.Go(func() {
		for datagram := range link.queue {
			time.Sleep(time.Until(datagram.dueAt))
			datagram.send()
		}
	})
	t.Cleanup(func() {
		link.public.Close()
		goroutines.Wait()
	})
	return link.public.LocalAddr().String()
}

// forwardDatagrams gives each source a socket of its own, as a NAT does.
func (l *lossyLink) forwardDatagrams() {
	var readers sync.WaitGroup
	mappings := map[netip.AddrPort]*net.UDPConn{}
	l.readDatagrams(l.public, func(source netip.AddrPort) func([]byte) {
		inner := mappings[source]
		if inner == nil {
			var err error
			if inner, err = net.ListenUDP("udp", &net.UDPAddr{IP: l.target.IP}); err != nil {
				return func([]byte) {}
			}
			mappings[source] = inner
			reply := func(data []byte) { _, _ = l.public.WriteToUDPAddrPort(data, source) } // A failure is a loss.
			readers.Go(func() { l.readDatagrams(inner, func(netip.AddrPort) func([]byte) { return reply }) })
		}
		return func(data []byte) { _, _ = inner.WriteToUDP(data, l.target) } // A failure is a loss.
	})
	for _, inner := range mappings {
		inner.Close()
	}
	readers.Wait()
	close(l.queue)
}

func (l *lossyLink) readDatagrams(socket *net.UDPConn, findSender func(source netip.AddrPort) func([]byte)) {
	for buffer := make([]byte, 2048); ; {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if data, send := bytes.Clone(buffer[:size]), findSender(source); rand.Float64() >= lossRatio {
			select {
			case l.queue <- delayedDatagram{time.Now().Add(oneWayDelay), func() { send(data) }}:
			default:
			}
		}
	}
}
