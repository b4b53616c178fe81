package mesh

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerWithAnotherProtocolVersionIsRefusedWithTheReason(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{NextProtos: []string{"fieldcam-mesh/3", "h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	address := server.Listener.Addr().String()
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()

	m := &Mesh{config: Config{ClientTLS: &tls.Config{}}}
	_, err = m.openLane(socket, address, preface{}, nil)
	require.ErrorIs(t, err, errNoCommonProtocol)
}
