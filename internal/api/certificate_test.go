package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/tlsfiles"
)

func newCertificatePEM(t *testing.T, host string) (certificate, key []byte) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{host}}
	certificate, err = x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	key, err = x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

func TestCertificateIsReplacedOnceBothFilesMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings := config.API{
			TLSCertificateFile: filepath.Join(t.TempDir(), "cert.pem"),
			TLSKeyFile:         filepath.Join(t.TempDir(), "key.pem"),
		}
		serverConfig := Config{Settings: config.Node{API: settings}, Logger: slog.New(slog.DiscardHandler)}
		_, err := newTLSConfig(serverConfig)
		require.ErrorContains(t, err, "api.tls_certificate_file")

		certificate, key := newCertificatePEM(t, "old.example.org")
		require.NoError(t, os.WriteFile(settings.TLSCertificateFile, certificate, 0o600))
		require.NoError(t, os.WriteFile(settings.TLSKeyFile, key, 0o600))
		tlsConfig, err := newTLSConfig(serverConfig)
		require.NoError(t, err)
		getHostAfterWrite := func(path string, content []byte) string {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			time.Sleep(tlsfiles.CheckInterval)
			served, err := tlsConfig.GetCertificate(nil)
			require.NoError(t, err)
			return served.Leaf.DNSNames[0]
		}

		certificate, key = newCertificatePEM(t, "new.example.org")
		require.Equal(t, "old.example.org", getHostAfterWrite(settings.TLSCertificateFile, certificate))
		require.Equal(t, "new.example.org", getHostAfterWrite(settings.TLSKeyFile, key))
	})
}
