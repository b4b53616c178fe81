// Package agent_test runs the fieldcam binary as an installer would, against real nodes and ffmpeg.
package agent_test

import (
	"archive/zip"
	"bytes"
	"cmp"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/test/agent/videoforms"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 100 * time.Millisecond
)

// device is one vehicle's key file and spool.
type device struct {
	t         testing.TB
	directory string
	// launcher precedes the agent's command line.
	launcher []string
	stdin    io.Reader
	// binary replaces clustertest.BuildBinary.
	binary string
}

type agentProcess struct {
	*device
	command *exec.Cmd
}

func newDevice(t testing.TB, streamKey string) *device {
	// t.TempDir can exceed the length limit of a Unix socket's path.
	directory, err := os.MkdirTemp("", "fieldcam-agent-")
	require.NoError(t, err)
	d := &device{t: t, directory: directory}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("agent log:\n" + d.readLog())
		}
		os.RemoveAll(directory)
	})
	d.writeKey(streamKey)
	return d
}

func (d *device) joinPath(name string) string { return filepath.Join(d.directory, name) }

func (d *device) writeKey(streamKey string) {
	require.NoError(d.t, os.WriteFile(d.joinPath("key"), []byte(streamKey+"\r\n"), 0o600))
}

func (d *device) readLog() string {
	log, _ := os.ReadFile(d.joinPath("log")) // absent until the first start
	return string(log)
}

func (d *device) startAgent(arguments ...string) *agentProcess {
	return d.startAgentWithoutKey(append(arguments, "--key-file", d.joinPath("key"))...)
}

func (d *device) startAgentWithoutKey(arguments ...string) *agentProcess {
	log, err := os.OpenFile(d.joinPath("log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(d.t, err)
	defer log.Close()
	arguments = slices.Concat(d.launcher, []string{cmp.Or(d.binary, clustertest.BuildBinary(d.t)), "agent", "--spool-dir", d.joinPath("spool")}, arguments)
	command := exec.CommandContext(d.t.Context(), arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = d.stdin, log
	startProcess(d.t, command)
	return &agentProcess{d, command}
}

// startProcess starts a command that has the test's context, and reaps it when the test ends.
func startProcess(t testing.TB, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func (p *agentProcess) waitForExit() error {
	defer time.AfterFunc(waitTimeout, func() { _ = p.command.Process.Kill() }).Stop()
	return p.command.Wait()
}

func (p *agentProcess) stopAgent() {
	require.NoError(p.t, p.command.Process.Signal(syscall.SIGTERM))
	require.NoError(p.t, p.waitForExit())
}

func (d *device) waitForStatus(description string, isExpected func(control.Status) bool) {
	d.t.Helper()
	waitUntil(d.t, description, func() bool {
		status, err := control.FetchStatus(d.t.Context(), d.joinPath("spool/agent.sock"))
		return err == nil && len(status.Modems) > 0 && isExpected(status)
	})
}

func waitUntil(t testing.TB, description string, isExpected func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isExpected(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// camera is a device that is registered with a cluster.
type camera struct {
	*device
	api    *client.Client
	id     client.CameraID
	period client.TimeRange
}

func startCluster(t testing.TB) *client.Client {
	return newClient(t, clustertest.Start(t, localcluster.Options{}))
}

// newClient returns a client that accepts every video codec.
func newClient(t testing.TB, cluster *localcluster.Cluster) *client.Client {
	config := cluster.ClientConfig()
	config.VideoCodecs = []client.VideoCodec{client.CodecH265}
	api, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(api.Close)
	return api
}

func addCamera(t testing.TB, api *client.Client) *camera {
	keys, err := api.AddCameras(t.Context(), client.NewCamera{Name: filepath.Base(t.Name())})
	require.NoError(t, err)
	now := media.NewTimestamp(time.Now())
	return &camera{newDevice(t, keys[0].StreamKey), api, keys[0].ID, client.TimeRange{Start: now.Add(-time.Minute), End: now.Add(time.Hour)}}
}

func (c *camera) replayFrames(extraTracks ...media.Track) []client.Frame {
	var frames []client.Frame
	for item, err := range c.api.Replay(c.t.Context(), c.id, c.period, extraTracks...) {
		require.NoError(c.t, err)
		if item.Gap == nil {
			frames = append(frames, item.Frame)
		}
	}
	return frames
}

// waitForBackfill returns the recording once it has at least minCount frames, and no sequence is missing before its last.
func (c *camera) waitForBackfill(minCount int) (frames []client.Frame) {
	c.t.Helper()
	waitUntil(c.t, "the recording is complete", func() bool {
		frames = c.replayFrames()
		for index, frame := range frames {
			if frame.Sequence.Counter() != 0 && (index == 0 || frame.Sequence != frames[index-1].Sequence+1) {
				return false
			}
		}
		return len(frames) >= minCount
	})
	return frames
}

// exportPictures exports the whole recording and decodes its files, in order, with ffmpeg.
func (c *camera) exportPictures() (pictures videoforms.Pictures, fileCount int) {
	data := c.downloadExport()
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(c.t, err)
	directory := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(directory, archive))
	for _, file := range archive.File {
		if filepath.Ext(file.Name) == ".mp4" {
			decoded := decodePictures(c.t, filepath.Join(directory, file.Name))
			pictures.Hashes, pictures.Times = append(pictures.Hashes, decoded.Hashes...), append(pictures.Times, decoded.Times...)
			fileCount++
		}
	}
	return pictures, fileCount
}

// extractExport returns a directory with the files of an export of the whole recording.
func (c *camera) extractExport() (directory string) {
	data := c.downloadExport()
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(c.t, err)
	directory = c.t.TempDir()
	require.NoError(c.t, os.CopyFS(directory, archive))
	return directory
}

func decodePictures(t testing.TB, path string) videoforms.Pictures {
	pictures, err := videoforms.DecodePictures(t.Context(), path)
	require.NoError(t, err)
	require.NotEmpty(t, pictures.Hashes)
	return pictures
}

func generateClip(t testing.TB, formName string) string {
	path, err := videoforms.Find(formName).Generate(t.Context(), t.TempDir())
	require.NoError(t, err)
	return path
}

// runConcurrently runs all subtests at once. They mostly wait for video in real time, so t.Parallel's
// limit of one for each core would only add delay.
func runConcurrently(t *testing.T, subtests map[string]func(*testing.T)) {
	var goroutines sync.WaitGroup
	for name, subtest := range subtests {
		goroutines.Go(func() { t.Run(name, subtest) })
	}
	goroutines.Wait()
}

func (c *camera) downloadExport() []byte {
	download, err := c.api.Export(c.t.Context(), client.ExportRequest{Cameras: []client.CameraID{c.id}, Period: c.period})
	require.NoError(c.t, err)
	defer download.Close()
	data, err := io.ReadAll(download)
	require.NoError(c.t, err)
	return data
}
