package localcluster

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/link"
)

// connectThroughProxy returns a cluster of two hosts, and the ends of a connection from the first
// to the second.
func connectThroughProxy(t *testing.T) (*Cluster, [2]net.Conn) {
	c := &Cluster{network: newNetwork(), hosts: []*host{{address: netip.MustParseAddr("127.0.9.1")}, {address: netip.MustParseAddr("127.0.9.2")}}}
	t.Cleanup(c.network.close)
	listener, err := net.Listen("tcp", "127.0.9.2:0")
	require.NoError(t, err)
	defer listener.Close()
	t.Cleanup(c.ports.ReleasePorts)
	proxyAddress := c.ports.DrawPort(c.hosts[1].address).String()
	require.NoError(t, c.addProxy(c.hosts[1], proxyAddress, listener.Addr().String()))
	dialed, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: c.hosts[0].address.AsSlice()}}).Dial("tcp", proxyAddress)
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
