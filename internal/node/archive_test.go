package node

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/s3server/s3test"
)

func TestBucketUsesTheConfiguredAuthorityAndCredentialsOnly(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "environment")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "environment")
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Contains(t, r.Header.Get("Authorization"), "Credential=configured/")
		w.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	settings := config.Archive{Endpoint: server.URL, Bucket: "footage", Region: "local", AccessKeyID: "configured",
		SecretAccessKeyFile: filepath.Join(t.TempDir(), "secret"), CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	for _, step := range []struct{ expectedError, path, content string }{
		{"archive.secret_access_key_file: no such file", settings.SecretAccessKeyFile, "\n"},
		{"must hold only the secret", settings.SecretAccessKeyFile, "[default]\naws_secret_access_key = secret\n"},
		{"must hold only the secret", settings.SecretAccessKeyFile, "secret\n"},
		{"archive.ca_file: open", settings.CAFile, "text"},
		{"has no certificate", settings.CAFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))},
	} {
		_, err := openBucket(settings)
		require.ErrorContains(t, err, step.expectedError)
		require.NoError(t, os.WriteFile(step.path, []byte(step.content), 0o600))
	}
	opened, err := openBucket(settings)
	require.NoError(t, err)
	defer opened.Close()
	assert.NoError(t, opened.Delete(t.Context(), "key"))
}

func TestSecretFileAsWindowsSavesIt(t *testing.T) {
	settings := config.Archive{SecretAccessKeyFile: filepath.Join(t.TempDir(), "secret")}
	s3test.Start(t).ConfigureArchive(&settings)
	utf8 := "\ufeff" + settings.SecretAccessKey + "\r\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(utf8)
	require.NoError(t, err)
	settings.SecretAccessKey = ""
	for _, content := range []string{utf8, utf16} {
		require.NoError(t, os.WriteFile(settings.SecretAccessKeyFile, []byte(content), 0o600))
		opened, err := openBucket(settings)
		require.NoError(t, err)
		assert.NoError(t, opened.Check(t.Context()))
		opened.Close()
	}
}
