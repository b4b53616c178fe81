package pki

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCertificateOfAnEarlierReleaseIsRefused(t *testing.T) {
	check := func(names ...string) error {
		return CheckPeerRelease(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{DNSNames: names}}})
	}
	require.ErrorIs(t, check(PeerServerName), ErrOtherRelease)
	require.NoError(t, check(PeerServerName, ProtocolServerName))
}
