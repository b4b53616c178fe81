package agent_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

func TestRemoteSettings(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	api, clip := newClient(t, cluster), generateClip(t, "baseline")
	runConcurrently(t, map[string]func(*testing.T){
		"new source is applied and kept":    func(t *testing.T) { checkNewSource(t, cluster, addCamera(t, api), clip) },
		"source without video is undone":    func(t *testing.T) { checkUndoneSource(t, cluster, addCamera(t, api), clip) },
		"absent modem is undone":            func(t *testing.T) { checkUndoneModems(t, api) },
		"new modem is applied":              func(t *testing.T) { checkNewModem(t, addCamera(t, api), clip) },
		"crash undoes a trial":              func(t *testing.T) { checkCrashDuringTrial(t, addCamera(t, api), clip) },
		"offline vehicle applies unlocked":  func(t *testing.T) { checkOfflineChange(t, addCamera(t, api), clip) },
		"open alert defers an interruption": func(t *testing.T) { checkWatchedChange(t, addCamera(t, api), clip) },
	})
}

func (c *camera) runSettingsCommand(cluster *localcluster.Cluster, input string, arguments ...string) (string, error) {
	require.NoError(c.t, os.WriteFile(c.joinPath("ca.pem"), cluster.AuthorityPEM, 0o600))
	arguments = append([]string{"fleet", "settings"}, append(arguments, "--server", cluster.Nodes()[0].BaseURL, "--ca-file", c.joinPath("ca.pem"))...)
	command := exec.Command(clustertest.BuildClientBinary(c.t), arguments...)
	command.Env, command.Stdin = append(os.Environ(), "FIELDCAM_TOKEN="+cluster.ClientConfig().Token), strings.NewReader(input)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *camera) changeSettings(change client.SettingsChange) {
	change.Cameras = append(change.Cameras, c.id)
	_, err := c.api.ChangeSettings(c.t.Context(), change)
	require.NoError(c.t, err)
}

func (c *camera) waitForSettings(expected client.SettingsState) (status client.SettingsStatus) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprint("the settings are ", expected), func() bool {
		detail, err := c.api.GetCamera(c.t.Context(), c.id)
		if err == nil && detail.Settings != nil {
			status = *detail.Settings
		}
		return status.State == expected
	})
	return status
}

// fetchSettings returns the value in effect and the origin of each setting.
func (c *camera) fetchSettings() map[string]string {
	var shown client.CameraSettings
	waitUntil(c.t, "the agent lists its settings", func() bool {
		var err error
		shown, err = c.api.GetCameraSettings(c.t.Context(), c.id)
		return err == nil && shown.AgentError == ""
	})
	values := map[string]string{}
	for _, setting := range shown.Settings {
		values[setting.Name] = setting.Effective + " " + setting.Origin
	}
	return values
}

func (c *camera) waitForNewVideo() { c.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now())) }

func (c *camera) waitUntilLive() {
	waitUntil(c.t, "the camera is live", func() bool {
		detail, err := c.api.GetCamera(c.t.Context(), c.id)
		return err == nil && detail.State == client.CameraLive
	})
}

func checkNewSource(t *testing.T, cluster *localcluster.Cluster, c *camera, clip string) {
	address, name := agenttest.AllocateAddress(), fmt.Sprint("id:", c.id)
	server := startRTSPCamera(t, address, clip)
	agent := c.startAgent("--source", clip, "--loop")
	c.waitUntilLive()
	output, err := c.runSettingsCommand(cluster, "", "set", name, "--source", clip)
	require.Error(t, err)
	assert.Contains(t, output, "only the vehicle's own configuration can name a file")

	output, err = c.runSettingsCommand(cluster, "rtsp://"+rtspCredentials+"@"+address+"/stream\n", "set", name, "--source", "-", "--max-bitrate-kbps", "900", "--wait")
	require.NoError(t, err, output)
	assert.Equal(t, "Applied by 1 of 1 cameras.\n", output)
	require.Len(t, server.players, 1)
	c.waitForStatus("the bitrate target follows", func(status control.Status) bool { return status.BitrateTargetKbps <= 900 })

	require.NoError(t, agent.command.Process.Kill())
	require.Error(t, agent.waitForExit())
	c.startAgent("--source", "/missing.mp4")
	c.waitForNewVideo()
	assert.Equal(t, "rtsp://"+address+"/… cluster", c.fetchSettings()["source"])

	output, err = c.runSettingsCommand(cluster, "", "show", name)
	require.NoError(t, err, output)
	assert.Regexp(t, `Applied revision +1\n`, output)
	download, err := c.api.ExportAudit(t.Context(), client.AuditFilter{Action: "agent.settings"})
	require.NoError(t, err)
	defer download.Close()
	auditLog, err := io.ReadAll(download)
	require.NoError(t, err)
	assert.Contains(t, string(auditLog), "revision 1: source rtsp://"+address+"/…; max_bitrate_kbps 900")
	assert.NotContains(t, output+string(auditLog)+c.readLog(), "40ssword")
	info, err := os.Stat(c.joinPath("spool/settings.json"))
	require.NoError(t, err)
	assert.Equal(t, os.FileMode(0o600), info.Mode())
}

func checkUndoneSource(t *testing.T, cluster *localcluster.Cluster, c *camera, clip string) {
	address := agenttest.AllocateAddress()
	startRTSPCamera(t, address, clip)
	c.startAgent("--source", "rtsp://"+rtspCredentials+"@"+address+"/stream")
	c.waitUntilLive()
	output, err := c.runSettingsCommand(cluster, "", "set", fmt.Sprint("id:", c.id), "--source", "rtsp://admin:mistyped@"+address+"/stream", "--wait")
	require.Error(t, err)
	assert.Regexp(t, `1 +0 +undone +after 15s, the source gave no video: .*refused the user name or password`, output)
	assert.NotContains(t, output+c.readLog(), "mistyped")
	c.waitForNewVideo()
	c.changeSettings(client.SettingsChange{Reset: []string{"source"}})
	assert.EqualValues(t, 2, c.waitForSettings(client.SettingsApplied).AppliedRevision)
}

func checkUndoneModems(t *testing.T, api *client.Client) {
	v := startTwoCameraVehicle(t, api, "")
	v.front.waitUntilLive()
	v.rear.waitUntilLive()
	v.front.changeSettings(client.SettingsChange{
		AgentSelection: client.AgentSelection{Cameras: []client.CameraID{v.rear.id}}, Set: map[string]string{"modems": "absent0"},
	})
	for _, c := range []*camera{v.front, v.rear} {
		assert.Contains(t, c.waitForSettings(client.SettingsUndone).Detail, "no node answered")
		c.waitForNewVideo()
		frames := c.waitForBackfill(1)
		assert.EqualValues(t, len(frames)-1, frames[len(frames)-1].Sequence-frames[0].Sequence, "no frame of the trial is lost")
	}
	assert.Equal(t, 1, strings.Count(v.readLog(), "remote settings are on trial"))
}

func checkNewModem(t *testing.T, c *camera, clip string) {
	c.startAgent("--source", clip, "--loop")
	c.changeSettings(client.SettingsChange{Set: map[string]string{"modems": "lo"}})
	c.waitForSettings(client.SettingsApplied)
	// The agent's report is in only some of its statuses.
	end := time.Now().Add(6 * time.Second)
	waitUntil(t, "further statuses have arrived", func() bool {
		detail, err := c.api.GetCamera(t.Context(), c.id)
		require.NoError(t, err)
		require.Equal(t, client.SettingsApplied, detail.Settings.State)
		return time.Now().After(end) && len(detail.Modems) == 1 && detail.Modems[0].Name == "lo"
	})
}

func checkCrashDuringTrial(t *testing.T, c *camera, clip string) {
	c.changeSettings(client.SettingsChange{Set: map[string]string{"modems": "absent0"}})
	for trialCount := 1; trialCount <= 2; trialCount++ {
		agent := c.startAgent("--source", clip, "--loop")
		waitUntil(t, "a trial has begun", func() bool { return strings.Count(c.readLog(), "remote settings are on trial") == trialCount })
		require.NoError(t, agent.command.Process.Kill())
		require.Error(t, agent.waitForExit())
	}
	c.startAgent("--source", clip, "--loop")
	assert.Equal(t, client.SettingsStatus{State: client.SettingsUndone, DesiredRevision: 1, Detail: "the agent stopped during the trial"},
		c.waitForSettings(client.SettingsUndone))
	assert.Equal(t, "none vehicle", c.fetchSettings()["modems"])
}

func checkOfflineChange(t *testing.T, c *camera, clip string) {
	agent := c.startAgent("--source", clip, "--loop")
	c.waitUntilLive()
	agent.stopAgent()
	c.changeSettings(client.SettingsChange{Set: map[string]string{"source_delay": "800ms", "no_audio": "true"}})
	c.waitForSettings(client.SettingsPending)
	agent = c.startAgent("--source", clip, "--loop", "--locked", "no_audio")
	assert.Equal(t, client.SettingsStatus{State: client.SettingsPartial, DesiredRevision: 1, AppliedRevision: 1, Detail: "no_audio is locked on the vehicle"},
		c.waitForSettings(client.SettingsPartial))
	values := c.fetchSettings()
	assert.Equal(t, []string{"800ms cluster", "false locked"}, []string{values["source_delay"], values["no_audio"]})
	agent.stopAgent()
	waitUntil(t, "the filter finds the offline camera", func() bool {
		list, err := c.api.ListCameras(t.Context(), client.CameraFilter{Settings: "partial", State: client.CameraOffline})
		return err == nil && len(list.Cameras) == 1 && list.Cameras[0].ID == c.id
	})
}

func checkWatchedChange(t *testing.T, c *camera, clip string) {
	c.startAgent("--source", clip, "--loop")
	c.waitUntilLive()
	_, err := c.api.AddEvent(t.Context(), c.id, client.NewEvent{Kind: client.EventAlert})
	require.NoError(t, err)
	// Its trial also gives the agent time to learn of the alert.
	c.changeSettings(client.SettingsChange{Set: map[string]string{"max_bitrate_kbps": "900"}})
	c.waitForSettings(client.SettingsApplied)
	c.changeSettings(client.SettingsChange{Set: map[string]string{"dscp": "0"}})
	assert.Contains(t, c.waitForSettings(client.SettingsDeferred).Detail, "no viewer and no open alert")
	c.changeSettings(client.SettingsChange{Interrupt: true})
	assert.EqualValues(t, 3, c.waitForSettings(client.SettingsApplied).AppliedRevision)
}
