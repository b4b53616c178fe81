package networks_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/wire"
)

// startForwardProxy serves CONNECT at ip, and sends every host to the nodes.
func startForwardProxy(t *testing.T, ip string) (url string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, port, _ := net.SplitHostPort(r.Host)
		node, err := net.Dial("tcp", net.JoinHostPort(serverIPv4, port))
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer node.Close()
		agent, buffers, _ := http.NewResponseController(w).Hijack() // HTTP/1.1 allows it.
		defer agent.Close()
		_, _ = io.WriteString(agent, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(node, buffers)
			node.Close()
		}()
		_, _ = io.Copy(agent, node)
	}))
	server.Listener.Close()
	var err error
	server.Listener, err = net.Listen("tcp", net.JoinHostPort(ip, "3128"))
	require.NoError(t, err)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestVideoPassesOverTLSWhereUDPDoesNot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testKbps, nil)
	runConcurrently(t, map[string]func(*testing.T){
		"UDP is blocked and unblocked beside another modem": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, cellularLink)
			v.addModem(cellularLink)
			v.startAgent()
			for _, transport := range []string{"udp", "tls", "udp"} {
				modem.setFilter(func(p packet) bool { return transport == "tls" && p.isIngestUDP() })
				v.waitForTransport(0, transport)
				v.waitForTransport(1, "udp")
				waitUntil(t, "the API shows the transport", func() bool {
					camera, err := c.Client().GetCamera(t.Context(), v.camera)
					return err == nil && len(camera.Modems) == 2 && camera.Modems[0].Transport == transport
				})
			}
			waitUntil(t, "the nodes have no connection from the modem", func() bool { return v.countSockets("--tcp", "state", "established") == 0 })
			v.requireCompleteRecording()
		},
		"only replies over UDP are blocked": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, cellularLink)
			modem.setFilter(func(p packet) bool { return p.isIngestUDP() && !p.isUplink })
			v.startAgent()
			v.waitForVideo()
			v.waitForTransport(0, "tls")
		},
		"a firewall passes the first packets of each flow": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, cellularLink)
			var mutex sync.Mutex
			counts := map[[2]uint16]int{}
			modem.setFilter(func(p packet) bool {
				mutex.Lock()
				defer mutex.Unlock()
				flow := [2]uint16{p.vehiclePort, p.serverPort}
				counts[flow]++
				return p.isIngestUDP() && counts[flow] > 8
			})
			v.startAgent()
			v.waitForTransport(0, "tls")
			v.waitForVideo()
		},
		"only small datagrams pass": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, linkConfig{})
			modem.setFilter(func(p packet) bool { return p.isIngestUDP() && p.size > 100 })
			v.startAgent()
			v.waitForVideo()
			v.waitForTransport(0, "tls")
		},
		"large packets vanish too": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, linkConfig{})
			modem.setFilter(func(p packet) bool { return p.isIngestUDP() || p.size > 1280 })
			v.startAgent()
			v.waitForVideo()
		},
		"a policer passes 64 kbit/s of UDP": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, cellularLink)
			policer := rate.NewLimiter(8000, 8000)
			modem.setFilter(func(p packet) bool { return p.isIngestUDP() && p.isUplink && !policer.AllowN(time.Now(), p.size) })
			v.startAgent()
			v.waitForTransport(0, "tls")
			v.waitForVideo()
		},
		"only a proxy passes": func(t *testing.T) {
			v := c.addVehicle(t)
			modem := v.addModem(linkConfig{})
			modem.setFilter(func(p packet) bool { return p.isUDP || p.serverPort != 3128 })
			v.environment = []string{"HTTPS_PROXY=" + startForwardProxy(t, modem.getGatewayIPv4())}
			v.startViewer(c.Client())
			v.startAgent()
			v.waitForVideo()
			v.waitForLog("through the proxy")
		},
		"the key names no URL, and the agent has learned one": func(t *testing.T) {
			v, modem := c.addWatchedVehicle(t, linkConfig{})
			key, err := wire.ParseStreamKey(v.readFile("key"))
			require.NoError(t, err)
			key.Alternatives = nil
			v.writeFile("key", key.Encode())
			v.startAgent()
			v.waitForVideo()
			v.stopAgent()
			modem.setFilter(packet.isIngestUDP)
			v.startAgent()
			v.waitForVideo()
		},
	})
}

func TestVideoOverTLSSurvivesTheLossOfItsNode(t *testing.T) {
	t.Parallel()
	for fault, role := range map[string]string{"kill": "owner", "pause": "edge"} {
		t.Run(fault+" the "+role, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, testKbps, nil)
			v, modem := c.addWatchedVehicle(t, cellularLink)
			modem.setFilter(packet.isIngestUDP)
			v.startAgent()
			v.waitForVideo()
			index := c.findEdgeIndex(modem)
			if role == "owner" {
				index = v.findOwnerIndex()
			}
			require.NoError(t, c.injectFault(fault, index))
			v.waitForVideo()
			require.NoError(t, c.Kill(index))
			v.requireCompleteRecording()
		})
	}
}

func TestPortForCamerasServesNothingElse(t *testing.T) {
	t.Parallel()
	var port int
	c := startCluster(t, testKbps, func(node *config.Node) {
		port = allocatePort()
		node.Ingest.TLSListen = fmt.Sprint(":", port)
	})
	v, modem := c.addWatchedVehicle(t, linkConfig{})
	modem.setFilter(func(p packet) bool { return p.serverPort != dnsPort && int(p.serverPort) != port })
	v.startAgent()
	v.waitForVideo()

	httpClient := http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer httpClient.CloseIdleConnections()
	for path, expected := range map[string]int{"/readyz": http.StatusOK, "/": http.StatusNotFound, "/api/v1/sign-in-methods": http.StatusNotFound} {
		response, err := httpClient.Get("https://" + formatAddress(serverIPv4, port) + path)
		require.NoError(t, err)
		response.Body.Close()
		assert.Equal(t, expected, response.StatusCode, path)
	}
}
