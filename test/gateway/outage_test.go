package gateway_test

import (
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/wire"
)

func (f *fixture) waitUntilSaved(camera client.CameraKey, period client.TimeRange) {
	f.t.Helper()
	waitUntil(f.t, fmt.Sprintf("%s has its footage from %v", camera.Name, period.Start), func() bool {
		timeline, err := f.admin.GetTimeline(f.t.Context(), camera.ID, period)
		return err == nil && len(timeline.Ranges) == 1 && timeline.Ranges[0].State == "saved"
	})
}

func TestBacklogsOfTwoDeadGatewaysUploadAfterARotation(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateways := []*localcluster.Gateway{f.startGateway("first"), f.startGateway("second")}
	camera := f.addCamera("Drone", "")
	var outages []client.TimeRange
	for _, gateway := range gateways {
		f.startEncoder(camera.PushURLs.RTMP, gateway)
		f.watchCamera(camera).waitForPicture(time.Now())
		f.waitForHolder(camera, gateway)
		outages = append(outages, f.killWithBacklog(gateway))
	}
	waitUntil(t, "an alarm names both gateways", func() bool {
		list, _ := f.admin.GetAlarms(t.Context())
		return slices.Contains(list.Alarms, client.Alarm{
			Kind: client.AlarmGatewayDown, Message: "Every gateway is down, so their cameras and callers' links do not work: first, second.",
		})
	})
	_, err := f.admin.RotateKey(t.Context(), camera.ID)
	require.NoError(t, err)
	for _, gateway := range gateways {
		require.NoError(t, gateway.Start(t.Context()))
	}
	for _, outage := range outages {
		f.waitUntilSaved(camera, outage)
	}
	assert.Positive(t, f.verifyExport(camera))
}

func TestGatewayThatStartsWithoutTheClusterRecordsAKnownCamera(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway := f.startGateway("only")
	camera := f.addCamera("Drone", "")
	f.startReconnectingEncoder(camera.PushURLs.RTMPS, gateway)
	f.waitForHolder(camera, gateway)
	for index := range f.Nodes() {
		require.NoError(t, f.Kill(index))
	}
	gateway.Kill()
	require.NoError(t, os.Truncate(gateway.LogFile, 0))
	started := make(chan error, 1)
	go func() { started <- gateway.Start(t.Context()) }()
	waitUntil(t, "the gateway receives video", func() bool { return countInLog(gateway, "receiving video") > 0 })
	start := time.Now()
	time.Sleep(outageDuration)
	outage := client.NewTimeRange(start, time.Now())
	for index := range f.Nodes() {
		require.NoError(t, f.Restart(index, localcluster.DiskKeep))
	}
	require.NoError(t, <-started)
	f.waitUntilSaved(camera, outage)
}

// A gateway that hangs loses its pulled camera, and has some of the same video as its successor when it resumes.
func TestGatewayThatResumesLeavesItsCameraToItsSuccessor(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.startGateway("first")
	camera := f.addCamera("RTSP", f.startRTSPCamera().URL)
	watched := f.watchCamera(camera)
	watched.waitForPicture(time.Now())
	second := f.startGateway("second")
	first.Signal(syscall.SIGSTOP)
	f.waitForHolder(camera, second)
	watched.waitForPicture(time.Now().Add(time.Second))
	first.Signal(syscall.SIGCONT)
	resumedAt := client.NewTimestamp(time.Now().Add(time.Second))
	waitUntil(t, "the first gateway has uploaded its backlog", func() bool {
		gateways, err := f.admin.ListGateways(t.Context())
		return err == nil && gateways[0].LastContact > resumedAt && gateways[0].BacklogBytes == 0 && gateways[0].CameraCount == 0
	})
	watched.waitForPicture(time.Now())
	f.waitForHolder(camera, second)
	assert.Positive(t, f.verifyExport(camera))
}

func TestEncoderConnectsAmongIdleAndMalformedConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway := f.startGateway("only")
	camera := f.addCamera("Drone", "")
	const connectionCount = 2000
	var oldest net.Conn
	for index := range connectionCount {
		connection, err := net.Dial("tcp", gateway.Settings.RTMPListen)
		require.NoError(t, err)
		defer connection.Close()
		if index == 0 {
			oldest = connection
		} else if index%10 == 0 {
			_, _ = connection.Write([]byte("GET / HTTP/1.1\r\n\r\n")) // The gateway may have closed it.
		}
	}
	f.startEncoder(camera.PushURLs.RTMP, gateway)
	f.waitForHolder(camera, gateway)
	require.NoError(t, oldest.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, err := oldest.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	assert.Less(t, countInLog(gateway, "refused a push"), connectionCount/20)
}

func TestGatewayCredentialOpensOnlyGatewayCameras(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	added, err := f.admin.AddGateway(t.Context(), "own")
	require.NoError(t, err)
	token, err := wire.ParseEnrolmentToken(added.EnrolmentToken)
	require.NoError(t, err)
	connection := f.ClientConfig()
	connection.Token = "own/credential"
	gateway, err := client.New(connection)
	require.NoError(t, err)
	defer gateway.Close()
	digest := sha256.Sum256([]byte(connection.Token))
	require.NoError(t, gateway.EnrolGateway(t.Context(), client.GatewayEnrolment{Name: "own", Secret: token.Secret, CredentialDigest: digest[:]}))

	keys, err := f.admin.AddCameras(t.Context(), client.NewCamera{Name: "Unit 214"})
	require.NoError(t, err)
	key, err := wire.ParseStreamKey(keys[0].StreamKey)
	require.NoError(t, err)
	publicKey := key.Private.Public()
	err = gateway.ClaimCamera(t.Context(), client.GatewayClaim{Camera: key.Camera, SecretDigest: publicKey[:], PublicKey: digest[:], Spool: 1})
	assert.True(t, apierror.HasCode(err, apierror.Forbidden), "%v", err)
	assignment, err := gateway.ReportGateway(t.Context(), client.GatewayReport{})
	require.NoError(t, err)
	assert.Empty(t, assignment.Cameras)
	_, err = gateway.ListCameras(t.Context(), client.CameraFilter{})
	assert.True(t, apierror.HasCode(err, apierror.Unauthenticated), "%v", err)
}
