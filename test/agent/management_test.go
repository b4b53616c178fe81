package agent_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/wire"
)

func TestDiagnosisAndKeyRotation(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	api := newClient(t, cluster)
	runConcurrently(t, map[string]func(*testing.T){
		"logs and reports have no secret":              func(t *testing.T) { checkDiagnosis(t, api) },
		"the commands select, print and fail":          func(t *testing.T) { checkFleetCommands(t, cluster, api) },
		"the log outlives a crash":                     func(t *testing.T) { checkCrashLog(t, api) },
		"a rotation locks out a copy of the device":    func(t *testing.T) { checkRotation(t, api) },
		"kills during rotations lock nobody out":       func(t *testing.T) { checkKilledRotations(t, api) },
		"a rotation is refused with the reason":        func(t *testing.T) { checkRefusedRotations(t, api) },
		"a reload that restores the key file connects": func(t *testing.T) { checkRestoredKeyFile(t, api) },
	})
}

func (c *camera) waitForDescription(description string, isExpected func(client.Camera) bool) {
	c.t.Helper()
	waitUntil(c.t, description, func() bool {
		detail, err := c.api.GetCamera(c.t.Context(), c.id)
		return err == nil && isExpected(detail.Camera)
	})
}

// fetchLog repeats the request, which a busy host can make time out.
func (c *camera) fetchLog(expectedText string) (log client.AgentLog) {
	c.t.Helper()
	waitUntil(c.t, "the log has "+expectedText, func() bool {
		log, _ = c.api.FetchAgentLog(c.t.Context(), c.id, 0)
		return strings.Contains(log.Text, expectedText)
	})
	return log
}

func (c *camera) requestRotation() client.KeyRotation {
	results, err := c.api.RotateAgentKeys(c.t.Context(), client.AgentSelection{Cameras: []client.CameraID{c.id}})
	if err != nil {
		return client.KeyRotation{Error: err.Error()}
	}
	return results[0]
}

func (c *camera) rotateOverTheAir() {
	c.t.Helper()
	waitUntil(c.t, "the key is rotated", func() bool { return c.requestRotation().Outcome == client.RotationDone })
}

func (c *camera) waitForAuditEvent(action string) {
	c.t.Helper()
	waitUntil(c.t, "the audit log has "+action, func() bool {
		page, err := c.api.SearchAudit(c.t.Context(), client.AuditFilter{Action: action, Camera: c.id}, "", 0)
		return err == nil && len(page.Events) > 0
	})
}

// fetchReportFiles returns the archive's files by their base names.
func fetchReportFiles(t *testing.T, api *client.Client, selection client.AgentSelection) map[string]string {
	download, err := api.FetchSupportReports(t.Context(), selection)
	require.NoError(t, err)
	defer download.Close()
	data, err := io.ReadAll(download)
	require.NoError(t, err)
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	files := map[string]string{}
	for _, file := range archive.File {
		content, err := fs.ReadFile(archive, file.Name)
		require.NoError(t, err)
		require.NotContains(t, files, path.Base(file.Name), "the selection has several cameras")
		files[path.Base(file.Name)] = string(content)
	}
	return files
}

func checkDiagnosis(t *testing.T, api *client.Client) {
	c := addCamera(t, api)
	c.startAgent("--source", "rtsp://admin:first-secret@127.0.0.1:1/second-secret?token=third-secret")
	c.waitForDescription("the error is known", func(camera client.Camera) bool { return camera.SourceError != "" })
	filter := client.CameraFilter{Error: "CONNECTION refused", Management: client.ManagementSupported, AgentVersion: "!0.0.0"}
	var files map[string]string
	waitUntil(t, "the report is complete", func() bool {
		if list, err := api.ListCameras(t.Context(), filter); err != nil || len(list.Cameras) == 0 {
			return false
		}
		files = fetchReportFiles(t, api, client.SelectAgents(filter))
		return files["agent.log"] != ""
	})
	var report struct {
		Status control.Status
		Device struct{ Platform string }
	}
	require.NoError(t, json.Unmarshal([]byte(files["report.json"]), &report))
	assert.Equal(t, c.id, report.Status.Camera)
	assert.Contains(t, report.Device.Platform, "linux/")
	assert.Contains(t, files["camera.json"], "connection refused")
	files["fetched log"] = c.fetchLog("connection refused").Text
	for name, content := range files {
		assert.NotRegexp(t, "-secret|fieldcam1_", content, name)
	}
	c.waitForAuditEvent("agent.log")
	c.waitForAuditEvent("agent.report")

	for _, selection := range []client.AgentSelection{
		{}, {All: true, Cameras: []client.CameraID{c.id}}, {Filter: map[string]string{"group": ""}}, {Filter: map[string]string{"grup": "a"}},
		{Filter: map[string]string{"state": "asleep"}}, {Filter: map[string]string{"limit": "1"}}, {Filter: map[string]string{"spool_full": "false"}},
	} {
		_, err := api.RotateAgentKeys(t.Context(), selection)
		assert.True(t, apierror.HasCode(err, apierror.Invalid), "%+v: %v", selection, err)
	}
}

func checkFleetCommands(t *testing.T, cluster *localcluster.Cluster, api *client.Client) {
	c, _ := startUnit(t, api)
	c.fetchLog("connected")
	name := path.Base(t.Name())
	require.NoError(t, os.WriteFile(c.joinPath("ca.pem"), cluster.AuthorityPEM, 0o600))
	waitForOutput := func(expected string, isSuccess bool, arguments ...string) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			command := exec.Command(clustertest.BuildClientBinary(t), append([]string{"fleet"}, arguments...)...)
			command.Dir, command.Env = t.TempDir(), []string{
				"XDG_CONFIG_HOME=" + c.directory, "FIELDCAM_CA_FILE=" + c.joinPath("ca.pem"), "FIELDCAM_TOKEN=" + cluster.ClientConfig().Token,
				"FIELDCAM_SERVER=" + cluster.Nodes()[0].BaseURL,
			}
			output, err := command.CombinedOutput()
			assert.Equal(collect, isSuccess, err == nil, "%v", err)
			assert.Regexp(collect, expected, string(output))
		}, waitTimeout, pollInterval)
	}
	waitForOutput(name+".*supported", true, "list", "--search", name, "--has-error=false")
	waitForOutput(`^time=.*\n$`, true, "logs", name, "--lines", "1")
	waitForOutput(`Wrote fieldcam-support-.*zip.*\n$`, true, "report", name)
	waitForOutput(name+" +rotated", true, "rotate-keys", "--search", name, "--has-error=false")
	waitForOutput("no camera in your groups matches", false, "rotate-keys", "--search", name, "--has-error")
	waitForOutput("exactly one way", false, "rotate-keys")
	waitForOutput("excludes no camera", false, "rotate-keys", "--search", name, "--spool-full=false")
}

func checkCrashLog(t *testing.T, api *client.Client) {
	c, agent := startUnit(t, api)
	waitUntil(t, "the agent saves its log", func() bool {
		_, err := os.Stat(c.joinPath("spool/agent.crash"))
		log, _ := os.ReadFile(c.joinPath("spool/agent.log"))
		return err == nil && bytes.Contains(log, []byte("connected to the cluster"))
	})
	require.NoError(t, agent.command.Process.Signal(syscall.SIGABRT))
	require.Error(t, agent.waitForExit())
	c.startAgent("--source", generateClip(t, "baseline"), "--loop")
	assert.Regexp(t, `(?s)has started.*connected to the cluster.*The agent crashed:\nSIGABRT.*has started`, c.fetchLog("The agent crashed").Text)
}

func checkRotation(t *testing.T, api *client.Client) {
	c, agent := startUnit(t, api)
	c.rotateOverTheAir()
	c.waitForAuditEvent("agent.rotate_key")
	agent.stopAgent()
	clone, clip := newDevice(t, ""), generateClip(t, "baseline")
	output, err := exec.Command("cp", "-a", c.joinPath("spool"), c.joinPath("key"), clone.directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	c.startAgent("--source", clip, "--loop")
	c.rotateOverTheAir()
	clone.startAgent("--source", clip, "--loop")
	clone.waitForStatus("the copy is refused", func(status control.Status) bool {
		return strings.Contains(status.Refusal, "not the camera's current key")
	})
	c.waitForDescription("the camera is live", func(camera client.Camera) bool { return camera.State == client.CameraLive && !camera.Provisional })
	c.waitForBackfill(50)
}

// checkKilledRotations kills the agent at several delays after it has saved a new key. The tests of its core stop at each exact step.
func checkKilledRotations(t *testing.T, api *client.Client) {
	c, clip := addCamera(t, api), generateClip(t, "baseline")
	agent := c.startAgent("--source", clip, "--loop")
	readKeyring := func() string {
		data, _ := os.ReadFile(c.joinPath("spool/keyring"))
		return string(data)
	}
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, 150 * time.Millisecond} {
		c.fetchLog("connected")
		previous, done := readKeyring(), make(chan struct{})
		go func() {
			defer close(done)
			for t.Context().Err() == nil && readKeyring() == previous {
				c.requestRotation()
			}
		}()
		for deadline := time.Now().Add(waitTimeout); readKeyring() == previous; time.Sleep(time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the agent has prepared no key")
		}
		time.Sleep(delay)
		require.NoError(t, agent.command.Process.Kill())
		_ = agent.waitForExit()
		agent = c.startAgent("--source", clip, "--loop")
		<-done
	}
	c.rotateOverTheAir()
	c.waitForDescription("the camera is live", func(camera client.Camera) bool { return camera.State == client.CameraLive && !camera.Provisional })
	c.waitForBackfill(50)
}

func checkRefusedRotations(t *testing.T, api *client.Client) {
	c := addCamera(t, api)
	waitForRefusal := func(reason string) {
		t.Helper()
		waitUntil(t, "the rotation is refused: "+reason, func() bool {
			result := c.requestRotation()
			require.NotContains(t, []client.RotationOutcome{client.RotationDone, client.RotationUnconfirmed}, result.Outcome)
			return strings.Contains(result.Error, reason)
		})
	}
	waitForRefusal("not connected")
	assert.Contains(t, fetchReportFiles(t, api, client.AgentSelection{Cameras: []client.CameraID{c.id}})["error.txt"], "not connected")

	clip := generateClip(t, "baseline")
	enrolled := c.startAgent("--source", clip, "--loop")
	c.fetchLog("connected")
	enrolled.stopAgent()
	require.NoError(t, os.RemoveAll(c.joinPath("spool")))
	c.startAgent("--source", clip, "--loop")
	waitForRefusal("provisional")

	err := api.RevokeCameras(t.Context(), c.id)
	require.NoError(t, err)
	waitForRefusal("revoked")
}

func checkRestoredKeyFile(t *testing.T, api *client.Client) {
	c, agent := startUnit(t, api)
	c.rotateOverTheAir()
	configured, err := os.ReadFile(c.joinPath("key"))
	require.NoError(t, err)
	key, err := wire.ParseStreamKey(string(configured))
	require.NoError(t, err)
	key.Private = wire.NewPrivateKey()
	c.writeKey(key.Encode())
	require.NoError(t, agent.command.Process.Signal(syscall.SIGHUP))
	c.waitForStatus("the wrong key is refused", func(status control.Status) bool { return status.Refusal != "" })
	c.writeKey(string(configured))
	require.NoError(t, agent.command.Process.Signal(syscall.SIGHUP))
	c.fetchLog("refuses this camera")
}
