package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"net/textproto"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/demo"
)

func TestAdministratorAddsCamerasWithCommands(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	output, err := f.runCommand("", "camera", "add", "Early", "--push")
	require.Error(t, err)
	assert.Contains(t, output, "fieldcam gateway add")
	gateway, street := f.startGateway("only"), f.startRTSPCamera()

	var shown strings.Builder
	runCommand := func(input string, arguments ...string) string {
		output, err := f.runCommand(input, arguments...)
		require.NoError(t, err, output)
		shown.WriteString(output)
		return output
	}
	assert.Regexp(t, `only +online .* RTMPS, RTMP, SRT, WHIP +127.0.0.0/8`, runCommand("", "gateway", "list"))
	assert.Regexp(t, `(?m)^rtmps://127.0.0.1:\d+/live/\w{26}\nsrt://.*\nhttps://.*/whip/\w{26}\nrtmp://`, runCommand("", "camera", "add", "Drone", "--push"))
	runCommand(strings.Replace(street.URL, demo.RTSPPassword, "wrong", 1)+"\n", "camera", "add", "Street", "--pull", "-", "--position", "39.5,-98.25")
	camera := client.CameraKey{ID: 2, Name: "Street"}
	f.waitForCamera(camera, "shows the wrong password", func(detail client.CameraDetail) bool {
		return strings.Contains(detail.SourceError, "refused the user name or password")
	})

	runCommand("", "camera", "set-source", "Street", "--pull", street.URL, "--source-delay", "500ms")
	f.waitForCamera(camera, "is live at its position", func(detail client.CameraDetail) bool {
		return detail.State == client.CameraLive && !detail.SourceDelayUnknown && detail.Position != nil && detail.Position.Longitude == -98.25
	})
	assert.Regexp(t, `Source: +pull rtsp://127.0.0.1:\d+\nGateway: +only\nSource delay: +500ms`, runCommand("", "camera", "show", "Street"))
	runCommand("", "camera", "list", "--json")
	assert.Contains(t, runCommand("", "audit", "--json"), "gateway pull rtsp://127.0.0.1")
	log, err := os.ReadFile(gateway.LogFile)
	require.NoError(t, err)
	assert.NotContains(t, shown.String()+string(log), demo.RTSPPassword)

	for expected, arguments := range map[string][]string{
		"pulls only rtsp":      {"camera", "add", "File", "--pull", "file:///etc/hostname"},
		"percent-encode":       {"camera", "add", "Slash", "--pull", "rtsp://user:pass/word@10.0.0.1/"},
		"between 1 and 65535":  {"camera", "add", "Port", "--pull", "rtsp://127.0.0.1:99999/"},
		"64 hexadecimal":       {"camera", "add", "Pinned", "--pull", "rtsps://127.0.0.1/#fingerprint=zz"},
		"outside -90 to 90":    {"camera", "set-source", "Street", "--position", "91,0"},
		"pushes has no url":    {"camera", "set-source", "Drone", "--pull", street.URL},
		"need --push":          {"camera", "add", "Agent", "--position", "1,2"},
		"is already in use":    {"camera", "add", "drone", "--push"},
		`gateway "only" exist`: {"gateway", "add", "Only"},
	} {
		output, err := f.runCommand("", arguments...)
		assert.Error(t, err)
		assert.Contains(t, output, expected)
	}

	waitUntil(t, "the gateway reports a backlog", func() bool {
		gateway.Signal(syscall.SIGCONT)
		time.Sleep(pollInterval)
		gateway.Signal(syscall.SIGSTOP)
		time.Sleep(time.Second) // A report that is in flight arrives.
		gateways, err := f.admin.ListGateways(t.Context())
		return err == nil && gateways[0].BacklogBytes > 0
	})
	runCommand("", "camera", "set-source", "Street", "--pull", "rtsps://127.0.0.1:1/#fingerprint="+strings.Repeat("Ab", 32))
	assert.Contains(t, runCommand("", "gateway", "revoke", "only"), "It last reported a backlog")
}

// startRedirector answers each RTSP connection's DESCRIBE with a redirect to target.
func startRedirector(t *testing.T, address, target string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			reader := textproto.NewReader(bufio.NewReader(connection))
			for line, err := reader.ReadLine(); err == nil; line, err = reader.ReadLine() {
				header, _ := reader.ReadMIMEHeader()
				status := "200 OK"
				if strings.HasPrefix(line, "DESCRIBE") {
					status = "302 Found\r\nLocation: " + target
				}
				fmt.Fprintf(connection, "RTSP/1.0 %s\r\nCSeq: %s\r\n\r\n", status, header.Get("CSeq"))
			}
			connection.Close()
		}
	}()
}

func TestGatewayPullsOnlyFromItsNetworks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	restricted, street := f.addGateway("restricted"), f.startRTSPCamera()
	redirector := strings.Replace(f.DrawAddress(), "127.0.0.1", f.Nodes()[0].Address.String(), 1)
	restricted.Settings.PullNetworks = []string{f.Nodes()[0].Address.String()}
	startRedirector(t, redirector, street.URL)
	require.NoError(t, restricted.Start(t.Context()))
	cameras := []client.CameraKey{
		f.addCamera("By address", street.URL), f.addCamera("By name", strings.Replace(street.URL, "127.0.0.1", "localhost", 1)),
		f.addCamera("By redirect", "rtsp://admin:"+demo.RTSPPassword+"@"+redirector+"/stream"),
	}
	for _, camera := range cameras {
		detail := f.waitForCamera(camera, "shows the refusal", func(detail client.CameraDetail) bool {
			return strings.Contains(detail.SourceError, `is outside the pull_networks of gateway "restricted"`)
		})
		assert.Zero(t, detail.LastVideo)
	}
	permitted := f.startGateway("permitted")
	for _, camera := range cameras {
		f.waitForHolder(camera, permitted)
	}
}

func TestLaterPushReplacesAnEarlierOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first, second := f.startGateway("first"), f.startGateway("second")
	camera := f.addCamera("Drone", "")
	ended, watched := f.startEncoder(camera.PushURLs.RTMP, first), f.watchCamera(camera)
	watched.waitForPicture(time.Now())
	for _, next := range []struct {
		pushURL string
		isFirst bool
	}{{camera.PushURLs.SRT, true}, {camera.PushURLs.RTMPS, false}, {camera.PushURLs.RTMP, true}} {
		gateway, previous := second, ended
		if next.isFirst {
			gateway = first
		}
		ended = f.startEncoder(next.pushURL, gateway)
		waitForEnd(t, "the earlier push", previous)
		f.waitForHolder(camera, gateway)
		watched.waitForPicture(time.Now())
	}
	waitUntil(t, "the second gateway has uploaded its backlog", func() bool {
		gateways, err := f.admin.ListGateways(t.Context())
		return err == nil && gateways[1].BacklogBytes == 0 && gateways[1].CameraCount == 0
	})
	assert.Positive(t, f.verifyExport(camera))
}

func TestEndedPushLeavesNoUploadExpected(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway, camera := f.startGateway("only"), f.addCamera("Drone", "")
	require.NoError(t, f.runEncoder(t.Context(), redirectURL(camera.PushURLs.RTMP, gateway), "-t", "2"))
	f.waitForCamera(camera, "is offline", func(detail client.CameraDetail) bool { return detail.State == client.CameraOffline })
	period := client.NewTimeRange(f.period.Start.Time(), time.Now())
	timeline, err := f.admin.GetTimeline(t.Context(), camera.ID, period)
	require.NoError(t, err)
	assert.EqualValues(t, "unknown", timeline.Ranges[len(timeline.Ranges)-1].State)
}

func TestCameraShowsWhyItsFirstPushFailed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway, camera := f.startGateway("only"), f.addCamera("Drone", "")
	gateway.Kill()
	require.NoError(t, gateway.Start(t.Context())) // It now knows the camera.
	_, err := f.getClip()
	require.NoError(t, err)
	for index := range f.Nodes() { // The push ends before the agent has a session.
		require.NoError(t, f.Pause(index))
	}
	require.Error(t, f.runEncoder(t.Context(), redirectURL(camera.PushURLs.RTMP, gateway), "-c:v", "flv", "-an"))
	for index := range f.Nodes() {
		require.NoError(t, f.Resume(index))
	}
	f.waitForCamera(camera, "has a source error", func(detail client.CameraDetail) bool { return detail.SourceError != "" })
}

func TestCopiedStateDirectoryRaisesAnAlarmUntilItIsEnrolledAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	original, clone := f.startGateway("original"), f.addGateway("clone")
	token := clone.Settings.EnrolmentToken
	require.NoError(t, os.CopyFS(clone.Settings.StateDirectory, os.DirFS(original.Settings.StateDirectory)))
	waitForAlarm := func(isExpected bool) {
		waitUntil(t, fmt.Sprint("gateway_copied is ", isExpected), func() bool {
			status, err := f.admin.GetStatus(t.Context())
			return err == nil && isExpected == slices.ContainsFunc(status.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == client.AlarmGatewayCopied })
		})
	}
	clone.Name, clone.Settings.EnrolmentToken = original.Name, ""
	require.NoError(t, clone.Start(t.Context()))
	waitForAlarm(true)
	clone.Kill()
	clone.Name, clone.Settings.EnrolmentToken = "clone", token
	require.NoError(t, clone.Start(t.Context()))
	waitForAlarm(false)
}
