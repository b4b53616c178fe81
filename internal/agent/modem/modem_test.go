package modem

import (
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestRebindChangesThePortAndStillReceivesOnTheOldOne(t *testing.T) {
	node, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer node.Close()
	require.NoError(t, node.SetDeadline(time.Now().Add(time.Minute)))
	received := make(chan []byte, 1)
	modem := New(Config{OnDatagram: func(data []byte) { received <- data }, OnLinkChange: func(bool) {}, Logger: slog.New(slog.DiscardHandler)})
	var goroutine sync.WaitGroup
	goroutine.Go(func() { modem.Run(t.Context()) })
	t.Cleanup(goroutine.Wait)

	var sources [2]net.Addr
	for i := range sources {
		modem.Send(node.LocalAddr().String(), []byte("probe"))
		modem.Rebind()
		_, sources[i], err = node.ReadFrom(make([]byte, 16))
		require.NoError(t, err)
	}
	assert.NotEqual(t, sources[0], sources[1])
	_, err = node.WriteTo([]byte("late ack"), sources[0])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(received) == 1 }, time.Minute, time.Millisecond)
	assert.Equal(t, "late ack", string(<-received))
}
