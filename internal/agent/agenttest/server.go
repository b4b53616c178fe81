package agenttest

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Server runs an Owner on a UDP socket until its test ends.
type Server struct {
	mutex      sync.Mutex
	owner      *Owner
	isOffline  bool
	sources    [wire.MaxPaths]netip.AddrPort
	allSources []netip.AddrPort
}

// Serve starts a Server, which closes connection when the test ends.
func Serve(t testing.TB, owner *Owner, connection *net.UDPConn) *Server {
	server := &Server{owner: owner}
	owner.Origin = media.NewTimestamp(time.Now()).Add(-media.Now().Sub(0))
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		buffer := make([]byte, wire.MaxDatagramSize)
		for {
			_ = connection.SetReadDeadline(time.Now().Add(4 * time.Millisecond)) // fails only after Close
			size, source, err := connection.ReadFromUDPAddrPort(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			server.exchangeDatagrams(connection, buffer[:max(size, 0)], source)
		}
	})
	t.Cleanup(func() {
		connection.Close()
		goroutine.Wait()
	})
	return server
}

// exchangeDatagrams ignores send errors, which the agent sees as loss.
func (s *Server) exchangeDatagrams(connection *net.UDPConn, received []byte, source netip.AddrPort) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if header, err := wire.ParseHeader(received); err == nil && !s.isOffline {
		s.sources[header.Path] = source
		if !slices.Contains(s.allSources, source) {
			s.allSources = append(s.allSources, source)
		}
		s.owner.HandleDatagram(media.Now(), uint32(slices.Index(s.allSources, source)), received)
	}
	s.owner.Poll(media.Now(), func(index uint32, datagram []byte) {
		_, _ = connection.WriteToUDPAddrPort(datagram, s.allSources[index])
	})
}

// SetOffline makes the Server drop, or again handle, what the agent sends.
func (s *Server) SetOffline(isOffline bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isOffline = isOffline
}

// Source returns the address from which path last sent.
func (s *Server) Source(path wire.PathID) netip.AddrPort {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sources[path]
}
