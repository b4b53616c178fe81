package pki

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBrowserRootIsValidOnlyInTheClustersDomainsAndSubnets(t *testing.T) {
	authority := newTestAuthority(t)
	scope := NewScope("Node1.Video.County.gov", "10.0.0.1", "fd00:1::1", "sheriff.org", "cams.co.uk", "dispatch1", "app")
	require.NoError(t, scope.Add("172.16.0.0/12"))
	root, err := authority.IssueBrowserRoot(scope)
	require.NoError(t, err)
	browserRoots := x509.NewCertPool()
	require.True(t, browserRoots.AppendCertsFromPEM(root))

	for host, isInScope := range map[string]bool{
		"node9.video.county.gov": true, "10.0.0.9": true, "fd00:1::9": true, "172.20.1.1": true, "sheriff.org": true, "dispatch1": true,
		"mail.county.gov": false, "10.0.1.9": false, "fd00:2::9": false, "example.org": false, "example.co.uk": false, "example.app": false,
	} {
		credentials, err := NewCredentials(authority, 9, []string{host, "node9", "localhost", "127.0.0.1", "::1"}, time.Now())
		require.NoError(t, err)
		verifyUnder := func(roots *x509.CertPool) error {
			server := &tls.Config{GetCertificate: credentials.GetHTTPSCertificate}
			_, err := runHandshake(t, server, &tls.Config{RootCAs: roots, ServerName: host}, time.Now())
			return err
		}
		assert.Equal(t, isInScope, verifyUnder(browserRoots) == nil, host)
		assert.NoError(t, verifyUnder(authority.Pool()), "%s under the authority's own certificate", host)
	}
}

func FuzzScopeEntryGivesAValidCertificate(f *testing.F) {
	keyPair, err := NewAuthorityPEM(time.Now())
	require.NoError(f, err)
	authority, err := ParseAuthority(keyPair)
	require.NoError(f, err)
	for _, text := range []string{"", ".", "com", "*.example.org", "10.1.2.3/16", "10.1.2.3", "fd00::/8", "https://example.org", "a..b"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		scope := NewScope()
		_ = scope.Add(text)
		require.NotContains(t, scope.domains, "", "the empty domain permits every name")
		root, err := authority.IssueBrowserRoot(scope)
		require.NoError(t, err)
		require.True(t, x509.NewCertPool().AppendCertsFromPEM(root))
	})
}
