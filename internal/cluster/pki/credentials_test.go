package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func newTestAuthority(t *testing.T) *Authority {
	keyPair, err := NewAuthorityPEM(time.Now())
	require.NoError(t, err)
	authority, err := ParseAuthority(keyPair)
	require.NoError(t, err)
	return authority
}

func newTestCredentials(t *testing.T, authority *Authority, node control.NodeID) *Credentials {
	credentials, err := NewCredentials(authority, node, []string{"video.example.org", "10.0.0.1"}, time.Now())
	require.NoError(t, err)
	return credentials
}

// runHandshake connects at the given time, and returns the node that the server saw.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config, now time.Time) (control.NodeID, error) {
	serverConfig.Time = func() time.Time { return now }
	clientConfig.Time = serverConfig.Time
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientResult := make(chan error)
	go func() {
		client, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			_, err = io.ReadAll(client)
			client.Close()
		}
		clientResult <- err
	}()
	socket, err := listener.Accept()
	require.NoError(t, err)
	server := tls.Server(socket, serverConfig)
	err = server.Handshake()
	server.Close()
	return PeerNodeID(server.ConnectionState()), errors.Join(err, <-clientResult)
}

func TestOnlyNodesOfOneClusterConnect(t *testing.T) {
	authority := newTestAuthority(t)
	server := newTestCredentials(t, authority, 1).NewServerTLS()
	peer, err := runHandshake(t, server, newTestCredentials(t, authority, 7).NewClientTLS(), time.Unix(60, 0))
	require.NoError(t, err, "a clock that was reset must not lock a node out")
	assert.Equal(t, control.NodeID(7), peer)

	foreign := newTestCredentials(t, newTestAuthority(t), 7).NewClientTLS()
	foreign.RootCAs = authority.Pool()
	_, err = runHandshake(t, server, foreign, time.Now())
	require.ErrorContains(t, err, "unknown authority")
}

func TestRenewalReachesExistingConfigurations(t *testing.T) {
	credentials := newTestCredentials(t, newTestAuthority(t), 1)
	server, client := credentials.NewServerTLS(), credentials.NewClientTLS()
	later := time.Now().Add(2 * certificateLifetime)
	_, err := runHandshake(t, server, client, later)
	require.ErrorContains(t, err, "expired")

	require.NoError(t, credentials.RenewIfDue(later, 0, ""))
	_, err = runHandshake(t, server, client, later)
	require.NoError(t, err)
	renewed := credentials.current.Load()
	for _, host := range credentials.httpsHosts {
		https, err := credentials.GetHTTPSCertificate(&tls.ClientHelloInfo{ServerName: host})
		require.NoError(t, err)
		_, err = https.Leaf.Verify(x509.VerifyOptions{Roots: credentials.Authority().Pool(), DNSName: host, CurrentTime: later})
		require.NoError(t, err)
	}

	require.NoError(t, credentials.RenewIfDue(later.Add(renewalInterval/2), 0, ""))
	assert.Same(t, renewed, credentials.current.Load())
}
