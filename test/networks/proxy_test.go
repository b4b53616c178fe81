package networks_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// proxySourceIP is where the proxies connect from.
const proxySourceIP = "127.0.0.9"

// The proxies have their defaults, and only the settings of docs/networks.md. The values are the port and the nodes' ports.
var proxyCommands = map[string]struct {
	arguments []string
	format    string
}{
	"nginx": {[]string{"-p", ".", "-e", "stderr", "-c", "proxy.conf"}, `
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;
    upstream fieldcam { server 127.0.0.1:%[2]d; server 127.0.0.1:%[3]d; server 127.0.0.1:%[4]d; }
    server {
        listen %[1]d ssl; ssl_certificate proxy.pem; ssl_certificate_key proxy.pem;
        location / {
            proxy_pass https://fieldcam; proxy_bind ` + proxySourceIP + `; proxy_http_version 1.1;
            proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $http_connection;
            proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;
        }
    }
}`},
	"haproxy": {[]string{"-q", "-f", "proxy.conf"}, `
listen fieldcam
    mode http
    bind :%[1]d ssl crt proxy.pem
    option forwardfor
    default-server ssl verify none source ` + proxySourceIP + `
    server node1 127.0.0.1:%[2]d
    server node2 127.0.0.1:%[3]d
    server node3 127.0.0.1:%[4]d
`},
}

// proxiedCluster is a cluster that users and cameras reach only through a reverse proxy.
type proxiedCluster struct {
	*cluster
	port    int
	baseURL string
}

func startProxiedCluster(t *testing.T, program string) proxiedCluster {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	discovery := &oidctest.Server{}
	provider := httptest.NewServer(discovery)
	t.Cleanup(provider.Close)
	discovery.SetIssuer(provider.URL)
	p := proxiedCluster{port: allocatePort()}
	p.baseURL = "https://" + formatAddress(serverIPv4, p.port)
	p.cluster = startCluster(t, testKbps, nil)
	for index := range p.ports {
		require.NoError(t, p.Reconfigure(index, func(node *config.Node) {
			node.API.PublicURL, node.API.TrustedProxies = p.baseURL, []string{proxySourceIP}
			node.OIDC.Issuer, node.OIDC.ClientID = provider.URL, "fieldcam"
			node.OIDC.Roles = []config.OIDCRole{{ClaimValue: "command", Role: "administrator"}}
		}))
		require.NoError(t, p.Stop(t.Context(), index))
		require.NoError(t, p.Restart(index, localcluster.DiskKeep))
		require.NoError(t, p.WaitUntilReady(t.Context()))
	}

	directory, command := t.TempDir(), proxyCommands[program]
	output, err := exec.Command("openssl", strings.Fields("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy -keyout -")...).Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "proxy.pem"), output, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "proxy.conf"), fmt.Appendf(nil, command.format, p.port, p.ports[0], p.ports[1], p.ports[2]), 0o600))
	proxy := exec.CommandContext(t.Context(), program, command.arguments...)
	proxy.Dir, proxy.Stderr = directory, t.Output()
	startProcess(t, proxy)
	waitUntil(t, "the proxy passes requests", func() bool { return p.newClient(t, "127.0.0.1", "").CheckReady(t.Context(), p.baseURL) == nil })
	return p
}

func newDialFunction(sourceIP string) func(context.Context, string, string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceIP)}}).DialContext
}

func (p proxiedCluster) newClient(t *testing.T, sourceIP, token string) *client.Client {
	api, err := client.New(client.Config{
		Addresses: []string{p.baseURL}, Token: token, TLS: &tls.Config{InsecureSkipVerify: true}, DialContext: newDialFunction(sourceIP),
	})
	require.NoError(t, err)
	return api
}

// sendRequest requires that a GET has expectedStatus, and returns its Location header.
func (p proxiedCluster) sendRequest(t *testing.T, path string, header http.Header, expectedStatus int) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, p.baseURL+path, nil)
	require.NoError(t, err)
	request.Header = header
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, expectedStatus, response.StatusCode)
	return response.Header.Get("Location")
}

func TestEverythingWorksBehindAReverseProxyWithItsDefaults(t *testing.T) {
	t.Parallel()
	for program := range proxyCommands {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			p := startProxiedCluster(t, program)
			runConcurrently(t, map[string]func(*testing.T){
				"camera and viewer": p.checkVideo, "alerts": p.checkAlerts, "sign-on": p.checkSignOn, "client addresses": p.checkClientAddresses,
			})
		})
	}
}

func (p proxiedCluster) checkVideo(t *testing.T) {
	v := p.addVehicle(t)
	v.addModem(linkConfig{}).setFilter(func(sent packet) bool { return sent.isUDP || int(sent.serverPort) != p.port })
	v.startViewer(p.newClient(t, "127.0.0.1", p.Administrator.APIToken))
	v.startAgent()
	v.waitForVideo()
}

// checkAlerts also follows the cameras, which is the console's other stream.
func (p proxiedCluster) checkAlerts(t *testing.T) {
	api := p.newClient(t, "127.0.0.1", p.Administrator.APIToken)
	keys, err := api.AddCameras(t.Context(), client.NewCamera{Name: "alerting unit"})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout/4)
	defer cancel()
	for _, err := range api.FollowCameras(ctx, client.CameraView{Cameras: []client.CameraID{keys[0].ID}}) {
		require.NoError(t, err)
		break
	}
	for update, err := range api.FollowAlerts(ctx) {
		if require.NoError(t, err); len(update.Opened) > 0 {
			return
		}
		_, err = api.AddEvent(ctx, keys[0].ID, client.NewEvent{Kind: client.EventAlert, IdempotencyKey: "one"})
		require.NoError(t, err)
	}
	require.Fail(t, "the stream ended without the alert")
}

func (p proxiedCluster) checkSignOn(t *testing.T) {
	p.sendRequest(t, "/", http.Header{}, http.StatusOK)
	p.sendRequest(t, "/api/v1/sign-in-methods", http.Header{"Origin": {p.baseURL}}, http.StatusOK)
	location, err := url.Parse(p.sendRequest(t, "/api/v1/oidc/start", http.Header{"Referer": {p.baseURL + "/"}}, http.StatusSeeOther))
	require.NoError(t, err)
	assert.Equal(t, p.baseURL+"/api/v1/oidc/callback", location.Query().Get("redirect_uri"))
}

func (p proxiedCluster) checkClientAddresses(t *testing.T) {
	const password, typingDesk, otherDesk = "correct test password", "127.0.0.2", "127.0.0.3"
	administrator := p.newClient(t, "127.0.0.1", p.Administrator.APIToken)
	identity := client.Identity{Name: "desk", Role: "viewer", Groups: []string{"*"}}
	_, err := administrator.AddUser(t.Context(), client.NewUser{Identity: identity, Password: password})
	require.NoError(t, err)
	lockedCount := 0
	for lockedCount < len(p.ports) { // Each node has its own limit.
		if _, err := p.newClient(t, typingDesk, "").SignIn(t.Context(), client.SignInRequest{Username: "desk", Password: "incorrect"}); apierror.HasCode(err, apierror.RateLimited) {
			lockedCount++
		} else {
			lockedCount = 0
			require.True(t, apierror.HasCode(err, apierror.Unauthenticated), err)
		}
	}
	_, err = p.newClient(t, otherDesk, "").SignIn(t.Context(), client.SignInRequest{Username: "desk", Password: password})
	require.NoError(t, err)
	waitUntil(t, "the audit log has the desk's address", func() bool {
		page, err := administrator.SearchAudit(t.Context(), client.AuditFilter{Actor: "desk", Action: "session.start"}, "", 1)
		return err == nil && len(page.Events) == 1 && page.Events[0].Source == otherDesk
	})
}
