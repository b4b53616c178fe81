package bucket_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/sim/s3server/s3test"
)

func TestRequestsUseTheProxyOfTheEnvironment(t *testing.T) {
	targets := make(chan string, 100)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		targets <- r.Method + " " + r.Host
		w.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", proxy.URL)
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "")
	options := bucket.Options{Endpoint: "https://store.invalid", Bucket: "footage", Region: "us-east-1", AccessKeyID: "key", SecretAccessKey: "secret"}
	_, err := s3test.OpenBucket(t, options).Stat(t.Context(), "key")
	require.Error(t, err)
	require.NotEmpty(t, targets)
	require.Equal(t, "CONNECT store.invalid:443", <-targets)
}
