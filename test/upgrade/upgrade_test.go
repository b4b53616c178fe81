//go:build release

// Package upgrade tests that the current code opens what a released commit stored, and serves that
// commit's agent, commands and Go client. It builds the release from the repository's history.
package upgrade

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

var releasedCommits = []string{formatZeroCommit, audioCommit, archiveCommit, countyCommit}

// formatZeroCommit is the release whose agents record no audio, and are refused by the current nodes.
const formatZeroCommit = "25b47ab"

// audioCommit is the first release whose agents the current nodes accept.
const audioCommit = "8e56d09"

// archiveCommit is the first release with an archive, and with spools of format version 3.
const archiveCommit = "997b6b5"

// countyCommit is the last release without subclusters, in which every node has the whole audit log.
const countyCommit = "ee665e8"

const clipFrameCount = 75

// upgrade is a site with the programs of a release and the current one.
type upgrade struct {
	*site
	released, releasedViewer, current string
	token                             string
	hasReleasedAudio                  bool
}

// storedState is what the released cluster answered before the upgrade.
type storedState struct {
	footage, exportKey, holds, retention string
	auditEvents                          []client.AuditEvent
	// backlogCounts has the number of video frames in each camera's spool.
	backlogCounts map[string]int
}

func TestUpgradeKeepsStoredDataAndReleasedClients(t *testing.T) {
	for _, commit := range releasedCommits {
		t.Run(commit, func(t *testing.T) {
			u := &upgrade{site: newSite(t, defaultNodeCount), current: clustertest.BuildBinary(t), hasReleasedAudio: commit != formatZeroCommit}
			u.buildRelease(commit)
			u.encodeClip("clip.mp4", "320x180")
			u.encodeClip("low.mp4", "160x90")
			stored := u.writeReleasedState()

			u.startAllNodes(u.current)
			u.checkStoredState(stored)
			u.checkSpoolsUpload(stored)
			if u.hasReleasedAudio {
				u.checkExportedAudio("recorded")
				u.checkExportedAudio("offline")
			}
			agentProgram := u.released
			if commit == formatZeroCommit {
				u.checkRefusedAgentKeepsSpooling(stored)
				agentProgram = u.current
			}
			u.checkReleasedClients(stored, agentProgram)
			// A restore also keeps the cameras that were added and moved after the backup.
			stored.retention = u.readState(u.current).retention

			u.stopProcesses(syscall.SIGKILL, u.nodes...)
			for index := range u.nodes {
				require.NoError(t, os.RemoveAll(filepath.Join(u.directory, fmt.Sprint("state", index))))
			}
			u.runCommand(u.current, "cluster", "restore", "control.backup", "--config", formatConfigName(0))
			u.joinNodes(u.current)
			u.runCommand(u.current, "cluster", "promote", "--config", formatConfigName(0))
			assert.Contains(t, u.runCommand(u.current, "cluster", "changes"), "No change")
			u.checkStoredState(stored)
		})
	}
}

// releaseDirectory has the source and the programs of each release that a test has built. The tests run one at a time.
var releaseDirectory string

func TestMain(m *testing.M) {
	var err error
	if releaseDirectory, err = os.MkdirTemp("", "fieldcam-releases-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(releaseDirectory)
	m.Run()
}

func (u *upgrade) buildRelease(commit string) {
	source := filepath.Join(releaseDirectory, commit)
	build := exec.Command("bash", "-euo", "pipefail", "-c", `[ ! -x "$2/bin/viewer" ] || exit 0
		mkdir -p "$2"
		git -C ../.. archive "$1" | tar -x -C "$2"
		cp -r testdata/viewer "$2/cmd/"
		go -C "$2" build -buildvcs=false -o bin/ ./cmd/fieldcam ./cmd/viewer`, "bash", commit, source)
	output, err := build.CombinedOutput()
	require.NoError(u.t, err, "build commit %s, which needs a clone with its history:\n%s", commit, output)
	u.released = filepath.Join(source, "bin", "fieldcam")
	u.releasedViewer = filepath.Join(source, "bin", "viewer")
}

func (u *upgrade) encodeClip(name, size string) {
	u.runCommand("ffmpeg", "-nostdin", "-f", "lavfi", "-i", "testsrc2=r=25:d=3:s="+size, "-f", "lavfi", "-i", "sine=d=3",
		"-c:v", "libx264", "-g", "25", "-c:a", "aac", name)
}

func formatAgentArguments(camera string, more ...string) []string {
	return append([]string{"agent", "--key-file", camera + ".key", "--spool-dir", camera + ".spool"}, more...)
}

func (u *upgrade) startReleasedCluster() {
	u.runCommand(u.released, "cluster", "init", "--config", formatConfigName(0))
	profileText, err := os.ReadFile(filepath.Join(u.directory, ".config", "fieldcam", "profile.json"))
	require.NoError(u.t, err)
	var profile struct{ Token string }
	require.NoError(u.t, json.Unmarshal(profileText, &profile))
	u.token = profile.Token
	u.writeFile("token", u.token)
	u.joinNodes(u.released)
	u.writeFile("ca.pem", u.runCommand(u.released, "cluster", "ca", "--config", formatConfigName(0)))
}

// writeReleasedState runs a released cluster and its agents, and leaves them as a power loss would.
func (u *upgrade) writeReleasedState() (stored storedState) {
	u.startReleasedCluster()
	for _, camera := range []string{"recorded", "interrupted", "offline"} {
		u.writeFile(camera+".key", u.runCommand(u.released, "camera", "add", camera, "--group", "patrol"))
	}
	u.runCommand(u.released, "retention", "set", "patrol", "72h")
	u.runCommand(u.released, formatAgentArguments("recorded", "--source", "clip.mp4")...)
	u.runCommand(u.released, "user", "add", "dispatcher")
	u.runCommand(u.released, "hold", "add", "recorded", "--case", "27-1", "--start", "1h")
	u.runCommand(u.released, "export", "recorded", "--start", "1h", "--case", "27-1", "-o", "released.zip")
	u.runCommand(u.released, "cluster", "backup", "control.backup", "--config", formatConfigName(0))
	stored = u.readState(u.released)
	require.Equal(u.t, clipFrameCount, u.countFrames(stored.footage))
	require.NotEmpty(u.t, stored.auditEvents)

	interrupted := u.startProcess(u.released, formatAgentArguments("interrupted", "--source", "clip.mp4", "--loop")...)
	u.waitUntil("the looping agent has uploaded video", func() bool { return u.replayCamera(u.released, "interrupted") != "" })
	u.stopProcesses(syscall.SIGKILL, u.nodes...)
	offline := u.startProcess(u.released, formatAgentArguments("offline", "--source", "clip.mp4")...)
	spooledCount := clipFrameCount
	if u.hasReleasedAudio {
		spooledCount += strings.Count(u.listAudioHashes("clip.mp4"), "\n")
	}
	u.waitUntil("the offline agent has spooled its clip", func() bool { return u.readBacklogCount("offline") == spooledCount })
	stored.backlogCounts = map[string]int{
		"offline": clipFrameCount, "interrupted": u.readBacklogCount("interrupted") * clipFrameCount / spooledCount,
	}
	u.stopProcesses(syscall.SIGTERM, interrupted, offline)
	return stored
}

func (u *upgrade) readBacklogCount(camera string) int {
	output, _ := u.newCommand(u.t.Context(), u.released, "agent", "status", "--json", "--spool-dir", camera+".spool").Output()
	var status struct {
		BacklogFrames int `json:"backlog_frames"`
	}
	_ = json.Unmarshal(output, &status) // An agent that is starting has no status yet.
	return status.BacklogFrames
}

func (u *upgrade) replayCamera(program, camera string) string {
	return u.runCommand(program, "replay", camera, "--start", "1h")
}

func (u *upgrade) countFrames(footage string) int {
	u.writeFile("footage.h264", footage)
	return strings.Count(u.runCommand("ffmpeg", "-nostdin", "-xerror", "-i", "footage.h264", "-f", "framecrc", "-"), "\n0,")
}

func (u *upgrade) readState(program string) storedState {
	return storedState{
		auditEvents: queryJSON[[]client.AuditEvent](u.site, program, "audit", "--limit", "1000"),
		footage:     u.replayCamera(program, "recorded"),
		exportKey:   strings.TrimSpace(u.runCommand(program, "export-key")),
		holds:       u.runCommand(u.released, "hold", "list", "--json"),
		retention:   u.runCommand(u.released, "retention", "list", "--json"),
	}
}

func (u *upgrade) checkStoredState(expected storedState) {
	for _, program := range []string{u.current, u.released} {
		actual := u.readState(program)
		assert.True(u.t, expected.footage == actual.footage, "%s replays other bytes than the released cluster did", program)
		assert.Equal(u.t, expected.exportKey, actual.exportKey)
		assert.Equal(u.t, expected.holds, actual.holds)
		assert.Equal(u.t, expected.retention, actual.retention)
		assert.Subset(u.t, actual.auditEvents, expected.auditEvents)
		assert.Contains(u.t, u.runCommand(program, "user", "list"), "dispatcher")
	}
	u.runCommand(u.current, "verify", "released.zip", "--public-key", expected.exportKey)
}

func (u *upgrade) checkSpoolsUpload(stored storedState) {
	for camera, backlogCount := range stored.backlogCounts {
		u.runCommand(u.current, formatAgentArguments(camera, "--upload-only")...)
		footage := u.replayCamera(u.current, camera)
		assert.GreaterOrEqual(u.t, u.countFrames(footage), max(backlogCount, 1), camera)
		assert.True(u.t, strings.HasPrefix(strings.Repeat(stored.footage, 1+len(footage)/len(stored.footage)), footage),
			"the footage of camera %q is not the clip, whole and in order", camera)
	}
	assert.Len(u.t, u.replayCamera(u.current, "offline"), len(stored.footage))
}

// listAudioHashes returns a line for each audio packet of an MP4 file.
func (u *upgrade) listAudioHashes(name string) string {
	return u.runCommand("ffprobe", "-select_streams", "a", "-show_data_hash", "md5", "-show_entries", "packet=data_hash:packet_side_data=",
		"-of", "default=noprint_wrappers=1", name)
}

func (u *upgrade) checkExportedAudio(camera string) {
	u.runCommand(u.current, "export", camera, "--start", "1h", "-o", camera+".zip")
	archive, err := zip.OpenReader(filepath.Join(u.directory, camera+".zip"))
	require.NoError(u.t, err)
	defer archive.Close()
	movies := slices.DeleteFunc(slices.Clone(archive.File), func(file *zip.File) bool { return filepath.Ext(file.Name) != ".mp4" })
	require.Len(u.t, movies, 1, camera)
	movie, err := fs.ReadFile(archive, movies[0].Name)
	require.NoError(u.t, err)
	u.writeFile("exported.mp4", string(movie))
	assert.Contains(u.t, u.listAudioHashes("exported.mp4"), u.listAudioHashes("clip.mp4"), "camera %q lacks audio packets", camera)
}

func (u *upgrade) checkRefusedAgentKeepsSpooling(stored storedState) {
	u.writeFile("refused.key", u.runCommand(u.current, "camera", "add", "refused", "--group", "patrol"))
	agent := u.startProcess(u.released, formatAgentArguments("refused", "--source", "clip.mp4")...)
	require.Error(u.t, agent.Wait(), "at the end of its source, a refused agent exits with an error")
	assert.Contains(u.t, fmt.Sprint(agent.Stderr), "refusal code 5")
	u.runCommand(u.current, formatAgentArguments("refused", "--upload-only")...)
	assert.True(u.t, stored.footage == u.replayCamera(u.current, "refused"), "the refused agent's footage differs from its clip")
}

func (u *upgrade) checkReleasedClients(stored storedState, agentProgram string) {
	for _, camera := range []string{"released-agent", "all-tracks"} {
		u.writeFile(camera+".key", u.runCommand(u.released, "camera", "add", camera, "--group", "patrol"))
	}
	u.runCommand(agentProgram, formatAgentArguments("released-agent", "--source", "clip.mp4")...)
	assert.True(u.t, stored.footage == u.replayCamera(u.released, "released-agent"), "the released agent's footage differs from its clip")

	agents := []*exec.Cmd{
		u.startProcess(agentProgram, formatAgentArguments("released-agent", "--source", "clip.mp4", "--loop")...),
		u.startProcess(u.current, formatAgentArguments("all-tracks", "--source", "clip.mp4", "--low-source", "low.mp4", "--loop")...),
	}
	for _, camera := range []string{"released-agent", "all-tracks"} {
		u.watchCamera(camera)
	}
	u.waitUntil("a released replay of a camera with all tracks has the clip", func() bool {
		return strings.HasPrefix(u.replayCamera(u.released, "all-tracks"), stored.footage)
	})
	u.stopProcesses(syscall.SIGTERM, agents...)

	for index, program := range []string{u.released, u.current} {
		archive := fmt.Sprintf("export%d.zip", index)
		u.runCommand(program, "export", "all-tracks", "recorded", "offline", "--start", "1h", "-o", archive)
		u.runCommand(u.released, "verify", archive, "--public-key", stored.exportKey)
	}
	for _, command := range []string{
		"status", "camera list", "timeline all-tracks --start 1h", "position list", "token list", "camera rename all-tracks renamed",
		"camera move renamed drones", "camera rotate renamed", "camera revoke renamed",
	} {
		u.runCommand(u.released, strings.Fields(command)...)
	}
}
