package member

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
)

func TestOnlyOutsideServicesUseTheProxyOfTheEnvironment(t *testing.T) {
	const proxyURL = "http://proxy.example:3128"
	if os.Getenv("HTTPS_PROXY") != proxyURL { // The variable must be set before the process starts.
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		command.Env = []string{"HTTPS_PROXY=" + proxyURL}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	request := httptest.NewRequest(http.MethodGet, "https://198.51.100.10:7420/", nil)
	peerTransport, err := transport.NewTransport(transport.TLSInfo{}, time.Second)
	require.NoError(t, err)
	proxy, err := peerTransport.Proxy(request)
	require.NoError(t, err)
	require.Nil(t, proxy)

	proxy, err = http.DefaultTransport.(*http.Transport).Proxy(request)
	require.NoError(t, err)
	require.Equal(t, proxyURL, proxy.String())
}
