package localcluster

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/link"
)

// connectThroughProxy returns a cluster of two hosts, and the ends of a connection from the first
// to the second. siteLinks, if given, carry what each host sends.
func connectThroughProxy(t *testing.T, siteLinks ...*link.SiteLink) (*Cluster, [2]net.Conn) {
	options := Options{NodeCount: 2}
	if len(siteLinks) > 0 {
		options.FindSiteLink = func(from, _ int) *link.SiteLink { return siteLinks[from] }
	}
	network, err := newNetwork(options)
	require.NoError(t, err)
	t.Cleanup(network.proxy.Close)
	c := &Cluster{options: options, network: network}
	for _, address := range []string{"127.0.9.1", "127.0.9.2"} {
		c.hosts = append(c.hosts, &host{Node: Node{Address: netip.MustParseAddr(address)}})
	}
	listener, err := net.Listen("tcp", "127.0.9.2:0")
	require.NoError(t, err)
	defer listener.Close()
	t.Cleanup(c.ports.ReleasePorts)
	proxyAddress := c.ports.DrawPort(c.hosts[1].Address).String()
	require.NoError(t, c.addProxy(1, proxyAddress, listener.Addr().String()))
	dialed, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: c.hosts[0].Address.AsSlice()}}).Dial("tcp", proxyAddress)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return c, [2]net.Conn{dialed, accepted}
}

func readByte(t *testing.T, connection net.Conn, timeout time.Duration) error {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestCutLinksHoldBytesUntilHealed(t *testing.T) {
	for name, test := range map[string]struct {
		cut      func(*Cluster) error
		receives [2]bool
	}{
		"partition of the dialer":   {func(c *Cluster) error { return c.Partition(0) }, [2]bool{false, false}},
		"partition of the listener": {func(c *Cluster) error { return c.Partition(1) }, [2]bool{false, false}},
		"toward the listener":       {func(c *Cluster) error { return c.CutLink(0, 1) }, [2]bool{true, false}},
		"toward the dialer":         {func(c *Cluster) error { return c.CutLink(1, 0) }, [2]bool{false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			c, ends := connectThroughProxy(t)
			require.NoError(t, test.cut(c))
			var blocked []net.Conn
			for index, end := range ends {
				_, err := ends[1-index].Write([]byte{1})
				require.NoError(t, err)
				if test.receives[index] {
					require.NoError(t, readByte(t, end, time.Minute))
				} else {
					require.ErrorIs(t, readByte(t, end, 100*time.Millisecond), os.ErrDeadlineExceeded)
					blocked = append(blocked, end)
				}
			}
			require.NoError(t, c.Heal())
			for _, end := range blocked {
				require.NoError(t, readByte(t, end, time.Minute))
			}
		})
	}
}

func TestDegradedPortDelaysAndLimitsAStreamWithoutLoss(t *testing.T) {
	c, ends := connectThroughProxy(t)
	c.Port(0).AddDegradation(link.Degradation{Delay: 100 * time.Millisecond, BytesPerSecond: 1e6})
	sent, start := bytes.Repeat([]byte("0123456789"), 40_000), time.Now()
	go func() {
		defer ends[0].Close()
		_, _ = ends[0].Write(sent) // The comparison below finds a short write.
	}()
	received, err := io.ReadAll(ends[1])
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	require.GreaterOrEqual(t, time.Since(start), 500*time.Millisecond)
}

func TestSiteLinkDelaysAndLimitsEachDirection(t *testing.T) {
	links := []*link.SiteLink{{}, {}}
	links[0].SetConditions(50*time.Millisecond, 40e6)
	links[1].SetConditions(100*time.Millisecond, 0)
	_, ends := connectThroughProxy(t, links...)
	sent, start := make([]byte, 12_000_000), time.Now()
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		_, _ = ends[0].Write(sent) // The comparison below finds a short write.
		_ = ends[0].(*net.TCPConn).CloseWrite()
	}()
	go func() {
		defer ends[1].Close()
		_, _ = io.Copy(ends[1], ends[1])
	}()
	received, err := io.ReadAll(ends[0])
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	require.GreaterOrEqual(t, time.Since(start), 445*time.Millisecond)
}

func TestOverlappingSeparationsHoldACloseUntilAllAreHealed(t *testing.T) {
	c, ends := connectThroughProxy(t)
	healFirst, err := c.Isolate(0)
	require.NoError(t, err)
	healSecond, err := c.Separate([]int{1}, []int{0})
	require.NoError(t, err)
	require.NoError(t, ends[0].Close())
	healFirst()
	require.ErrorIs(t, readByte(t, ends[1], 100*time.Millisecond), os.ErrDeadlineExceeded)
	healSecond()
	require.ErrorIs(t, readByte(t, ends[1], time.Minute), io.EOF)
}
