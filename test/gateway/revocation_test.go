package gateway_test

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

// captureTolerance covers the error of a capture time.
const captureTolerance = 300 * time.Millisecond

// requireNoFootage fails if a picture is saved that was captured between the two times.
func (f *fixture) requireNoFootage(camera client.CameraKey, start, end time.Time) {
	f.t.Helper()
	require.Zero(f.t, f.countPictures(camera, client.NewTimeRange(start.Add(captureTolerance), end.Add(-captureTolerance))))
}

func TestRevokedSecretIsRefusedAlsoByAGatewayThatHasNotHeardOfIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway := f.startGateway("only")
	camera := f.addCamera("Drone", "")
	ended, watched := f.startEncoder(camera.PushURLs.RTMP, gateway), f.watchCamera(camera)
	watched.waitForPicture(time.Now())

	gateway.Signal(syscall.SIGSTOP) // The encoder's video waits in the socket.
	require.NoError(t, f.admin.RevokeCameras(t.Context(), camera.ID))
	revokedAt := time.Now()
	time.Sleep(2 * time.Second)
	gateway.Signal(syscall.SIGCONT)
	waitForEnd(t, "the revoked push", ended)
	for _, pushURL := range []string{camera.PushURLs.RTMPS, camera.PushURLs.SRT} {
		waitForEnd(t, "a new push with the revoked secret", f.startEncoder(pushURL, gateway))
	}

	waitUntil(t, "the gateway has closed the spool", func() bool { return countInLog(gateway, "the cluster refuses the camera") > 0 })

	rotated, err := f.admin.RotateKey(t.Context(), camera.ID)
	require.NoError(t, err)
	require.Empty(t, rotated.StreamKey)
	rotatedAt := time.Now()
	f.waitForCamera(camera, "has reopened its spool", func(detail client.CameraDetail) bool { return detail.State == client.CameraNoVideo })
	waitForEnd(t, "a push with the former secret", f.startEncoder(camera.PushURLs.RTMP, gateway))
	ended = f.startEncoder(rotated.PushURLs.SRT, gateway)
	watched.waitForPicture(time.Now())
	waitUntil(t, "the new push is saved", func() bool { return f.countPictures(camera, client.NewTimeRange(rotatedAt, time.Now())) > 0 })
	f.requireNoFootage(camera, revokedAt, rotatedAt)

	_, err = f.admin.RotateKey(t.Context(), camera.ID)
	require.NoError(t, err)
	waitForEnd(t, "the push whose secret was replaced", ended)
	// The gateway may have read only the start of the waiting video, which is within captureTolerance of the revocation.
	beforeRotation := client.NewTimeRange(f.period.Start.Time(), rotatedAt)
	savedCount := f.countPictures(camera, beforeRotation)
	require.NoError(t, f.admin.ApproveFootage(t.Context(), camera.ID))
	waitUntil(t, "the withheld footage is saved", func() bool { return f.countPictures(camera, beforeRotation) > savedCount })
	waitUntil(t, "the gateway has no backlog", func() bool {
		gateways, err := f.admin.ListGateways(t.Context())
		return err == nil && gateways[0].BacklogBytes == 0
	})
}

func TestRevokedGatewayLosesItsCamerasAndCannotReturn(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	revoked := f.startGateway("revoked")
	pushed, pulled := f.addCamera("Drone", ""), f.addCamera("Street", f.startRTSPCamera().URL)
	ended := f.startEncoder(pushed.PushURLs.RTMP, revoked)
	f.waitForHolder(pushed, revoked)
	f.waitForHolder(pulled, revoked)
	other := f.startGateway("other")

	revoked.Signal(syscall.SIGSTOP)
	result, err := f.admin.RevokeGateway(t.Context(), "Revoked")
	require.NoError(t, err)
	require.Empty(t, result.Pending)
	revokedAt := time.Now()
	detail, err := f.admin.GetCamera(t.Context(), pushed.ID)
	require.NoError(t, err)
	require.Empty(t, detail.Gateway.Holder)
	f.waitForHolder(pulled, other)
	revoked.Signal(syscall.SIGCONT)
	waitForEnd(t, "the push to the revoked gateway", ended)
	waitForEnd(t, "a new push to the revoked gateway", f.startEncoder(pushed.PushURLs.RTMP, revoked))

	movedAt := time.Now()
	f.startEncoder(pushed.PushURLs.RTMP, other)
	waitUntil(t, "the push to the other gateway is saved", func() bool { return f.countPictures(pushed, client.NewTimeRange(movedAt, time.Now())) > 0 })
	f.requireNoFootage(pushed, revokedAt, movedAt)
	_, err = f.admin.RevokeGateway(t.Context(), "revoked")
	assert.True(t, apierror.HasCode(err, apierror.NotFound), "%v", err)
	for _, action := range []string{"gateway.add", "gateway.enrol", "gateway.revoke"} {
		waitUntil(t, action+" is audited", func() bool {
			page, err := f.admin.SearchAudit(t.Context(), client.AuditFilter{Action: action, Text: "revoked"}, "", 0)
			return err == nil && len(page.Events) == 1
		})
	}
}

func TestEnrolmentTokenWorksOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.startGateway("first")
	path := filepath.Join(t.TempDir(), "gateway.yaml")
	text := "enrolment_token: " + first.Settings.EnrolmentToken + "\nstate_directory: " + t.TempDir() + "\npublic_host: localhost\n"
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	copied := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "gateway", "--config", path)
	output, _ := copied.CombinedOutput()
	assert.Equal(t, 78, copied.ProcessState.ExitCode())
	assert.Contains(t, string(output), `another process has used the token of gateway "first"`)

	first.Kill()
	first.Settings.EnrolmentToken = ""
	require.NoError(t, first.Start(t.Context()))
}

func TestSRTStreamIDAloneGivesNoAccess(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway := f.startGateway("only")
	camera := f.addCamera("Drone", "")
	location, err := url.Parse(camera.PushURLs.SRT)
	require.NoError(t, err)
	streamID := location.Query().Get("streamid")
	for _, pushURL := range []string{"srt://?streamid=" + streamID, "srt://?streamid=" + streamID + "&passphrase=" + streamID, "rtmp://host/live/" + streamID} {
		waitForEnd(t, pushURL, f.startEncoder(pushURL, gateway))
	}
	f.waitForCamera(camera, "has never connected", func(detail client.CameraDetail) bool { return detail.State == client.CameraNeverConnected })
}
