package udpsocket

import (
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestDatagramsAreSteeredByKeyAndAnsweredFromTheirDestination(t *testing.T) {
	for _, address := range []string{"127.0.0.9:0", ":0"} {
		t.Run(address, func(t *testing.T) {
			config := Config{Network: "udp", Address: address, Count: 3, KeyOffset: 1, MaxDatagramSize: 100}
			sockets, err := Listen(config)
			require.NoError(t, err)
			for _, socket := range sockets {
				defer socket.Close()
			}
			config.Address = sockets[0].Address().String()
			_, err = Listen(config)
			require.ErrorContains(t, err, "address already in use")

			// A connected socket receives only from the address that it dialed.
			conn, err := net.Dial("udp", "127.0.0.9:"+strconv.Itoa(int(sockets[0].Address().Port())))
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
			for key := range byte(7) {
				request := []byte{9, 0, 0, 0, key}
				_, err = conn.Write(request)
				require.NoError(t, err)
				socket := sockets[key%3]
				var received []Datagram
				require.Eventually(t, func() bool {
					received = socket.Receive()
					return len(received) == 1
				}, 30*time.Second, time.Millisecond)
				require.Equal(t, request, received[0].Data)
				require.LessOrEqual(t, received[0].ArrivedAt, media.Now())

				invalid := received[0].From
				clear(invalid.remotePort())
				socket.Send(&invalid, request)
				socket.Send(&received[0].From, []byte{key})
				require.Equal(t, 1, socket.Flush())
				size, err := conn.Read(request)
				require.NoError(t, err)
				require.Equal(t, []byte{key}, request[:size])
			}
		})
	}
}
