package agent_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
)

// twoCameraVehicle is an agent with a vehicle file.
type twoCameraVehicle struct {
	*agentProcess
	front, rear *camera
	clip        string
}

func startTwoCameraVehicle(t *testing.T, api *client.Client, modems string) *twoCameraVehicle {
	v := &twoCameraVehicle{front: addCamera(t, api), clip: generateClip(t, "baseline")}
	keys, err := api.AddCameras(t.Context(), client.NewCamera{Name: fmt.Sprint("rear of ", v.front.id)})
	require.NoError(t, err)
	v.rear = &camera{v.front.device, api, keys[0].ID, v.front.period}
	require.NoError(t, os.WriteFile(v.front.joinPath("rear.key"), []byte(keys[0].StreamKey), 0o600))
	v.writeFile(modems + frontEntry + rearEntry)
	v.agentProcess = v.front.startAgentWithoutKey("--config", v.front.joinPath("vehicle.yaml"))
	return v
}

const (
	frontEntry = "cameras:\n  - {name: front, key_file: key, source: CLIP, loop: true}\n"
	rearEntry  = "  - {name: rear, key_file: rear.key, source: CLIP, loop: true}\n"
)

func (v *twoCameraVehicle) writeFile(text string) {
	require.NoError(v.front.t, os.WriteFile(v.front.joinPath("vehicle.yaml"), []byte(strings.ReplaceAll(text, "CLIP", v.clip)), 0o600))
}

// reloadFile waits for one more occurrence of expectedLog.
func (v *twoCameraVehicle) reloadFile(text, expectedLog string) {
	v.writeFile(text)
	count := strings.Count(v.readLog(), expectedLog)
	require.NoError(v.t, v.command.Process.Signal(syscall.SIGHUP))
	waitUntil(v.t, "the log has "+expectedLog, func() bool { return strings.Count(v.readLog(), expectedLog) > count })
}

func TestVehicleFileChanges(t *testing.T) {
	t.Parallel()
	api := startCluster(t)
	runConcurrently(t, map[string]func(*testing.T){
		"reload restarts only changed cameras":    func(t *testing.T) { checkReload(t, api) },
		"backlog of a removed camera is reported": func(t *testing.T) { checkOrphanedBacklog(t, api) },
		"reloads do not interrupt a file":         func(t *testing.T) { checkReloadsDuringFile(t, api) },
		"blocked spool delays no other camera":    func(t *testing.T) { checkReloadWithBlockedSpool(t, api) },
		"alert reaches every camera":              func(t *testing.T) { checkAlertAfterSocketChanges(t, api) },
	})
}

func checkReload(t *testing.T, api *client.Client) {
	const accepted, refused = "the configuration is reloaded", "the configuration is unchanged"
	v := startTwoCameraVehicle(t, api, "")
	waitForVideo := func(c *camera) { c.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now())) }
	waitForVideo(v.rear)
	require.NoError(t, os.WriteFile(v.joinPath("truncated.key"), []byte("fieldcam1_"), 0o600))
	for _, text := range []string{
		"cameras: [",
		strings.Replace(frontEntry, "CLIP", "http://camera.example", 1),
		strings.Replace(frontEntry, "key,", "truncated.key,", 1),
		strings.Replace(frontEntry, "key,", "rear.key,", 1) + rearEntry,
		frontEntry + strings.Replace(rearEntry, "loop", "control_socket: /missing/rear.sock, loop", 1),
	} {
		v.reloadFile(text, refused)
	}
	waitForVideo(v.rear)

	rotated, err := api.RotateKey(t.Context(), v.rear.id)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(v.joinPath("rear.key"), []byte(rotated.StreamKey), 0o600))
	v.reloadFile(frontEntry+rearEntry, accepted)
	waitForVideo(v.rear)
	waitForVideo(v.front)
	frames := v.front.waitForBackfill(1)
	assert.EqualValues(t, len(frames)-1, frames[len(frames)-1].Sequence-frames[0].Sequence, "the unchanged camera has one run")

	v.reloadFile("spool_limit: 1GB\n"+frontEntry, accepted)
	waitForVideo(v.front)
	assert.Contains(t, v.runLocalCommand("status"), "of 1.0 GB")
	v.stopAgent()
}

func checkOrphanedBacklog(t *testing.T, api *client.Client) {
	v := startTwoCameraVehicle(t, api, "modems: [absent0]\n")
	waitUntil(t, "frames are spooled", func() bool {
		status, _ := control.FetchStatus(t.Context(), v.joinPath("spool/rear.sock"))
		return status.BacklogFrames > 0
	})
	v.stopAgent()
	v.writeFile(frontEntry)
	v.agentProcess = v.startAgentWithoutKey("--config", v.joinPath("vehicle.yaml"))
	spoolDirectory := v.joinPath(fmt.Sprint("spool/camera-", v.rear.id))
	waitForReports := func(isExpected bool) {
		waitUntil(t, fmt.Sprint("both statuses have the backlog: ", isExpected), func() bool {
			rear, err := api.GetCamera(t.Context(), v.rear.id)
			return err == nil && rear.BacklogBytes > 0 == isExpected && strings.Contains(v.runLocalCommand("status"), spoolDirectory) == isExpected
		})
	}
	waitForReports(true)
	uploader := newDevice(t, "")
	require.NoError(t, os.Symlink(spoolDirectory, uploader.joinPath("spool")))
	require.NoError(t, uploader.startAgentWithoutKey("--upload-only", "--key-file", v.joinPath("rear.key")).waitForExit())
	v.reloadFile(frontEntry, "the configuration is reloaded")
	waitForReports(false)
	assert.NotEmpty(t, v.rear.replayFrames())
}

func checkReloadsDuringFile(t *testing.T, api *client.Client) {
	v := startTwoCameraVehicle(t, api, "")
	v.rear.waitForTrack(media.TrackVideo, 0)
	v.reloadFile(frontEntry+strings.Replace(rearEntry, "loop", "control_socket: /missing/rear.sock, loop", 1), "the configuration is unchanged")
	rotated, err := api.RotateKey(t.Context(), v.rear.id)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(v.joinPath("rear.key"), []byte(rotated.StreamKey), 0o600))
	v.reloadFile("modems: [lo]\nspool_limit: 1GB\n"+frontEntry+strings.Replace(rearEntry, "name: rear", "name: cabin", 1), "the configuration is reloaded")
	v.rear.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now()))
	const frameInterval = time.Second / 30
	var frames []client.Frame
	// The last frames before the rotation may be backfill, which no later sequence reveals.
	waitUntil(t, "the recording has no gap", func() bool {
		frames = v.rear.waitForBackfill(2)
		require.Equal(t, frames[0].Run, frames[len(frames)-1].Run)
		return !hasTimeGap(frames, frameInterval)
	})
	for index, frame := range frames {
		require.Equal(t, frames[index%clipFrameCount].Payload, frame.Payload, "frame %d", index)
		// A file's frames are evenly spaced, so only the clock errors that two frames state can change their distance.
		drift := frame.CaptureTime.Sub(frames[0].CaptureTime) - time.Duration(index)*frameInterval
		require.LessOrEqual(t, drift.Abs(), frames[0].TimeUncertainty+frame.TimeUncertainty+frameInterval/2, "drift of frame %d", index)
	}
}

// hasTimeGap compares neighbors, since the slew of a clock correction adds up to more than an interval over many frames.
func hasTimeGap(frames []client.Frame, interval time.Duration) bool {
	for index, frame := range frames[1:] {
		if frame.CaptureTime.Sub(frames[index].CaptureTime) >= interval+interval/2 {
			return true
		}
	}
	return false
}

func checkReloadWithBlockedSpool(t *testing.T, api *client.Client) {
	v := startTwoCameraVehicle(t, api, "")
	v.rear.waitForTrack(media.TrackVideo, 0)
	v.reloadFile(frontEntry, "the configuration is reloaded")
	// Opening a named pipe blocks as a hung disk does.
	statePath := v.joinPath(fmt.Sprint("spool/camera-", v.rear.id, "/state.0"))
	require.NoError(t, os.Remove(statePath))
	require.NoError(t, syscall.Mkfifo(statePath, 0o600))
	v.writeFile(frontEntry + rearEntry)
	require.NoError(t, v.command.Process.Signal(syscall.SIGHUP))
	v.front.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now()).Add(2*time.Second))
}

func checkAlertAfterSocketChanges(t *testing.T, api *client.Client) {
	v := startTwoCameraVehicle(t, api, "")
	v.rear.waitForTrack(media.TrackVideo, 0)
	require.NoError(t, v.command.Process.Kill())
	require.Error(t, v.waitForExit())
	v.writeFile(frontEntry + strings.Replace(rearEntry, "name: rear", "name: cabin, control_socket: "+v.joinPath("encoder.sock"), 1))
	v.agentProcess = v.startAgentWithoutKey("--config", v.joinPath("vehicle.yaml"))
	v.rear.waitForTrack(media.TrackVideo, media.NewTimestamp(time.Now()).Add(time.Second))
	v.runLocalCommand("alert")
	v.front.waitForEvent()
	v.rear.waitForEvent()
}
