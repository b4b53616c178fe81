package networks_test

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

const (
	frameRate    = 30
	liveDeadline = 1500 * time.Millisecond
	// agentVariable names an environment variable with the path of another binary for the agents, such as an earlier release.
	agentVariable = "FIELDCAM_TEST_AGENT_BINARY"
)

var portCount, vehicleCount atomic.Int32

// allocatePort returns a port below those that the kernel chooses.
func allocatePort() int { return 2000 + int(portCount.Add(1)) }

// cluster is three nodes that cameras reach by name, and the clip that its cameras send.
type cluster struct {
	*localcluster.Cluster
	clip string
	// ports has the number of each node's ingest port, which is also that of its API's.
	ports []int
}

// startCluster calls configure, which may be nil, for each node.
func startCluster(t testing.TB, videoKbps int, configure func(node *config.Node)) *cluster {
	c := &cluster{clip: filepath.Join(t.TempDir(), "clip.ts")}
	output, err := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-v error -f lavfi -i testsrc2=s=640x360:r=%d:d=10 -vf noise=alls=20:allf=t "+
		"-c:v libx264 -preset ultrafast -g 60 -bf 0 -b:v %dk -maxrate %dk -bufsize %[3]dk %s", frameRate, videoKbps, 2*videoKbps, c.clip))...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	c.Cluster = clustertest.Start(t, localcluster.Options{Configure: func(index int, node *config.Node) {
		port := allocatePort()
		c.ports = append(c.ports, port)
		node.Ingest.Listen, node.Ingest.Advertise = fmt.Sprint(":", port), fmt.Sprintf("node%d.video.test:%d", index, port)
		node.API.Listen, node.API.PublicURL = fmt.Sprint(":", port), fmt.Sprint("https://127.0.0.1:", port)
		if configure != nil {
			configure(node)
		}
	}})
	return c
}

// vehicle is a network namespace with one camera, and a viewer of that camera.
type vehicle struct {
	t                    testing.TB
	cluster              *cluster
	namespace, directory string
	camera               client.CameraID
	modemNames           []string
	environment          []string
	agent                *exec.Cmd

	mutex    sync.Mutex
	arrivals []arrival
}

type arrival struct {
	sequence   media.Sequence
	capturedAt time.Time
	age        time.Duration
	size       int
}

func (c *cluster) addVehicle(t testing.TB) *vehicle {
	directory, err := os.MkdirTemp("", "fieldcam-vehicle-") // t.TempDir can exceed the length limit of a Unix socket's path.
	require.NoError(t, err)
	v := &vehicle{t: t, cluster: c, namespace: fmt.Sprint("unit", vehicleCount.Add(1)), directory: directory}
	runIP(t, "netns add %s", v.namespace)
	runIP(t, "-n %s link set lo up", v.namespace)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("agent log:\n" + v.readFile("log"))
		}
		runIP(t, "netns delete %s", v.namespace)
		os.RemoveAll(directory)
	})
	keys, err := c.Client().AddCameras(t.Context(), client.NewCamera{Name: v.namespace})
	require.NoError(t, err)
	v.camera = keys[0].ID
	v.writeFile("key", keys[0].StreamKey)
	v.setNameServers()
	return v
}

func (v *vehicle) startViewer(api *client.Client) {
	viewer := api.NewViewer(client.ViewerConfig{})
	v.t.Cleanup(viewer.Close)
	viewer.Subscribe(v.camera, func(frame *client.LiveFrame) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		capturedAt := frame.EarliestCapture.Add(frame.SourceDelay)
		v.arrivals = append(v.arrivals, arrival{frame.Sequence, capturedAt, time.Since(capturedAt), len(frame.Payload)})
	})
}

// addWatchedVehicle returns a vehicle with one modem, whose name server gives the nodes' IPv4 address.
func (c *cluster) addWatchedVehicle(t testing.TB, config linkConfig) (*vehicle, *link) {
	return c.addVehicleWithNameServer(t, config, resolveNodesTo(serverIPv4))
}

func (c *cluster) addVehicleWithNameServer(t testing.TB, config linkConfig, resolve resolveFunction) (*vehicle, *link) {
	v := c.addVehicle(t)
	modem := v.addModem(config)
	serveDNS(t, modem.getGatewayIPv4(), resolve)
	v.setNameServers(modem.getGatewayIPv4())
	v.startViewer(c.Client())
	return v, modem
}

func (v *vehicle) addModem(config linkConfig) *link {
	v.modemNames = append(v.modemNames, fmt.Sprint("wwan", len(v.modemNames)))
	return addLink(v.t, v.namespace, v.modemNames[len(v.modemNames)-1], config)
}

func (v *vehicle) writeFile(name, content string) {
	require.NoError(v.t, os.WriteFile(filepath.Join(v.directory, name), []byte(content), 0o600))
}

func (v *vehicle) readFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(v.directory, name)) // The agent may not have written it yet.
	return string(content)
}

func (v *vehicle) setNameServers(ips ...string) {
	v.writeFile("resolv.conf", strings.Join(append([]string{""}, ips...), "\nnameserver "))
}

// startAgent streams the cluster's clip, unless arguments are given.
func (v *vehicle) startAgent(arguments ...string) {
	if arguments == nil {
		arguments = []string{"--source", v.cluster.clip, "--loop"}
	}
	for _, name := range v.modemNames {
		arguments = append(arguments, "--interface", name)
	}
	// ip netns exec gives its command a private mount namespace.
	v.agent = exec.CommandContext(v.t.Context(), "ip", slices.Concat([]string{
		"netns", "exec", v.namespace, "sh", "-c", `mount --bind resolv.conf /etc/resolv.conf && exec "$@" 2>>log`, "sh",
		cmp.Or(os.Getenv(agentVariable), clustertest.BuildBinary(v.t)), "agent", "--key-file", "key", "--spool-dir", "spool",
	}, arguments)...)
	v.agent.Dir, v.agent.Env = v.directory, append([]string{"PATH=" + os.Getenv("PATH"), "GORACE=" + os.Getenv("GORACE")}, v.environment...)
	startProcess(v.t, v.agent)
}

func (v *vehicle) stopAgent() {
	require.NoError(v.t, v.agent.Process.Signal(syscall.SIGTERM))
	require.NoError(v.t, v.agent.Wait())
}

func (v *vehicle) waitForStatus(description string, isExpected func(control.Status) bool) {
	v.t.Helper()
	waitUntil(v.t, description, func() bool {
		status, err := control.FetchStatus(v.t.Context(), filepath.Join(v.directory, "spool", "agent.sock"))
		return err == nil && len(status.Modems) > 0 && isExpected(status)
	})
}

func (v *vehicle) waitForTransport(modemIndex int, transport string) {
	v.t.Helper()
	v.waitForStatus(fmt.Sprintf("modem %d is active over %s", modemIndex, transport), func(status control.Status) bool {
		return status.Modems[modemIndex].State == "active" && status.Modems[modemIndex].Transport.String() == transport
	})
}

func (v *vehicle) waitForLog(text string) {
	v.t.Helper()
	waitUntil(v.t, fmt.Sprintf("the log has %q", text), func() bool { return strings.Contains(v.readFile("log"), text) })
}

// listArrivals returns the frames that were captured from start on.
func (v *vehicle) listArrivals(start time.Time) []arrival {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(v.arrivals), func(a arrival) bool { return a.capturedAt.Before(start) })
}

// waitForVideo waits for a second of consecutive frames that are captured from now on and arrive on time.
func (v *vehicle) waitForVideo() {
	v.t.Helper()
	start := time.Now()
	waitUntil(v.t, "live video arrives", func() bool {
		arrivals := v.listArrivals(start)
		last := arrivals[max(len(arrivals)-frameRate, 0):]
		return len(last) == frameRate && last[frameRate-1].sequence-last[0].sequence == frameRate-1 &&
			!slices.ContainsFunc(last, func(a arrival) bool { return a.age > liveDeadline })
	})
}

// requireCompleteRecording stops the camera, uploads its backlog, and checks that the recording lacks no frame.
func (v *vehicle) requireCompleteRecording() {
	v.stopAgent()
	v.startAgent("--upload-only")
	require.NoError(v.t, v.agent.Wait())
	now := media.NewTimestamp(time.Now())
	var recorded media.SequenceSet
	for item, err := range v.cluster.Client().Replay(v.t.Context(), v.camera, client.TimeRange{Start: now.Add(-time.Hour), End: now}) {
		if require.NoError(v.t, err); item.Gap == nil {
			recorded.AddSequence(item.Frame.Sequence)
		}
	}
	require.Len(v.t, recorded, 1, "the recording has a gap")
	require.Zero(v.t, recorded[0].Start.Counter())
}

func (v *vehicle) findOwnerIndex() int {
	camera, err := v.cluster.Client().GetCamera(v.t.Context(), v.camera)
	require.NoError(v.t, err)
	return camera.OwnerNode - 1
}

func formatAddress(ip string, port int) string { return net.JoinHostPort(ip, fmt.Sprint(port)) }

// injectFault kills or pauses a node.
func (c *cluster) injectFault(fault string, index int) error {
	if fault == "pause" {
		return c.Pause(index)
	}
	return c.Kill(index)
}

// findEdgeIndex returns the index of the node to which modem sends video.
func (c *cluster) findEdgeIndex(modem *link) int {
	return slices.Index(c.ports, int(modem.videoPort.Load()))
}
