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

	"example.com/fieldcam/internal/config"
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
		{"archive.secret_access_key_file: open", settings.SecretAccessKeyFile, "\n"},
		{"archive.ca_file: open", settings.CAFile, "text"},
		{"has no certificate", settings.CAFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))},
		{"secret access key are required", settings.SecretAccessKeyFile, "secret\n"},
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
