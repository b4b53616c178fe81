package agent_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/test/talktest"
)

// startUnit returns a connected camera that loops a clip.
func startUnit(t *testing.T, api *client.Client) (*camera, *agentProcess) {
	c := addCamera(t, api)
	agent := c.startAgent("--source", generateClip(t, "baseline"), "--loop")
	c.waitUntilConnected()
	return c, agent
}

func (c *camera) waitUntilConnected() {
	c.waitForStatus("the agent is connected", func(status control.Status) bool { return status.Connected })
}

func (c *camera) startListener() *talktest.Listener {
	return talktest.StartListener(c.t, c.joinPath("spool/agent.sock"))
}

// newTokenClient returns a client of the node at index, with a new token of that name.
func newTokenClient(t *testing.T, cluster *localcluster.Cluster, index int, name string, role client.Role) *client.Client {
	token, err := cluster.Client().CreateToken(t.Context(), client.NewToken{Identity: client.Identity{Name: name, Role: role, Groups: []string{"*"}}})
	require.NoError(t, err)
	config := cluster.ClientConfig()
	config.Addresses, config.Token = slices.Concat(config.Addresses[index:], config.Addresses[:index]), token.Secret
	api, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(api.Close)
	return api
}

func convertToSamples(data []byte, order binary.ByteOrder) []int16 {
	samples := make([]int16, len(data)/2)
	_, _ = binary.Decode(data, order, samples) // The sizes match.
	return samples
}

// replaySpeech waits until the recording has minCount packets of speech, and returns them.
func (c *camera) replaySpeech(minCount int) (packets [][]byte) {
	waitUntil(c.t, "the speech is recorded", func() bool {
		packets = nil
		for _, frame := range c.replayFrames(client.TrackSpeech) {
			if frame.Track == client.TrackSpeech {
				record, err := client.ParseSpeechRecord(frame.Payload)
				require.NoError(c.t, err)
				for _, packet := range record.Packets {
					packets = append(packets, bytes.Clone(packet.Data))
				}
			}
		}
		return len(packets) >= minCount
	})
	return packets
}

func TestTalkBack(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	api := newClient(t, cluster)
	runConcurrently(t, map[string]func(*testing.T){
		"speech is played, audited, replayed and exported": func(t *testing.T) { checkRecordedTalk(t, cluster, api) },
		"the commands talk and listen":                     func(t *testing.T) { checkTalkCommands(t, cluster, api) },
		"one person speaks at a time": func(t *testing.T) {
			c, _ := startUnit(t, api)
			listener := c.startListener()
			ana, ben := newTokenClient(t, cluster, 0, "ana", client.RoleDispatcher), newTokenClient(t, cluster, 1, "ben", client.RoleDispatcher)
			first := talktest.StartSpeaker(t, ana, c.id)
			first.WaitUntilPlayed(200 * time.Millisecond)
			requireOneRefusal(t, listener, map[string]*talktest.Speaker{"token:ana": first, "token:ben": talktest.StartSpeaker(t, ben, c.id)})
			talktest.StartSpeaker(t, api, c.id).WaitUntilPlayed(200 * time.Millisecond)
		},
		"the cameras of a vehicle share its listener and its floor": func(t *testing.T) {
			keys, err := api.AddCameras(t.Context(), client.NewCamera{Name: "Car 9 front"}, client.NewCamera{Name: "Car 9 rear"})
			require.NoError(t, err)
			d, clip := newDevice(t, ""), generateClip(t, "baseline")
			require.NoError(t, os.WriteFile(d.joinPath("vehicle.yaml"), fmt.Appendf(nil,
				"cameras: [{name: agent, key: %q, source: %[3]q, loop: true}, {name: rear, key: %[2]q, source: %[3]q, loop: true}]", keys[0].StreamKey, keys[1].StreamKey, clip), 0o600))
			d.startAgentWithoutKey("--config", d.joinPath("vehicle.yaml"))
			front := &camera{device: d, api: api, id: keys[0].ID}
			front.waitUntilConnected()
			listener, speaker := front.startListener(), talktest.StartSpeaker(t, newTokenClient(t, cluster, 0, "dora", client.RoleDispatcher), keys[1].ID)
			speaker.WaitUntilPlayed(200 * time.Millisecond)
			other := talktest.StartSpeaker(t, newTokenClient(t, cluster, 1, "emil", client.RoleDispatcher), front.id)
			requireOneRefusal(t, listener, map[string]*talktest.Speaker{"token:dora": speaker, "token:emil": other})
		},
		"it needs the permission until its end": func(t *testing.T) {
			c, _ := startUnit(t, api)
			c.startListener()
			_, err := talktest.StartSpeaker(t, newTokenClient(t, cluster, 0, "display", client.RoleViewer), c.id).WaitForEnd()
			assert.True(t, apierror.HasCode(err, apierror.Forbidden), "%v", err)
			speaker := talktest.StartSpeaker(t, newTokenClient(t, cluster, 0, "leaver", client.RoleDispatcher), c.id)
			speaker.WaitUntilPlayed(200 * time.Millisecond)
			require.NoError(t, api.RevokeToken(t.Context(), "leaver"))
			status, err := speaker.WaitForEnd()
			require.NoError(t, err)
			assert.Contains(t, status.Message, "the talk was ended because")
			assert.Less(t, status.SpokenMs, media.MaxTalkDuration.Milliseconds()/2)
		},
		"a unit without an output refuses, an absent one is offline, and a revoked one refuses": func(t *testing.T) {
			c, agent := startUnit(t, api)
			status, err := talktest.StartSpeaker(t, api, c.id).WaitForEnd()
			require.NoError(t, err)
			assert.Equal(t, "The unit cannot play speech: no program listens on the agent's socket, and its source is no RTSP camera", status.Message)
			agent.stopAgent()
			speaker := talktest.StartSpeaker(t, api, c.id)
			speaker.WaitForStatus("the unit is offline", func(status client.TalkStatus) bool { return status.State == client.TalkOffline })
			assert.Contains(t, speaker.ReleaseKey().Message, "The unit confirmed none of")
			err = api.RevokeCameras(t.Context(), c.id)
			require.NoError(t, err)
			status, err = talktest.StartSpeaker(t, api, c.id).WaitForEnd()
			require.NoError(t, err)
			assert.Equal(t, client.TalkRevoked, status.State)
		},
		"an idle camera receives it, and uploads only the speech": func(t *testing.T) {
			c, _ := startUnit(t, api)
			require.NoError(t, api.SetCameraUpload(t.Context(), c.id, client.UploadSettings{Policy: client.UploadOnDemand}))
			isIdle := func(status control.Status) bool { return status.UploadState.IsIdle }
			c.waitForStatus("the agent is idle", isIdle)
			listener, speaker := c.startListener(), talktest.StartSpeaker(t, api, c.id)
			speaker.WaitUntilPlayed(1500 * time.Millisecond)
			speaker.ReleaseKey()
			talktest.RequireOrder(t, listener.ListLines())
			c.waitForStatus("the agent is idle again, with its video", func(status control.Status) bool { return isIdle(status) && status.BacklogFrames > 30 })
			c.replaySpeech(len(listener.ListLines()))
		},
		"an alert is reported as received and acknowledged, also across a restart": func(t *testing.T) { checkAlertReceipts(t, api) },
	})
}

// requireOneRefusal takes two speakers by name, and ends both talks. The later one gets the floor only if the machine stalls for a
// second. The tests of package core, in virtual time, check which one is refused.
func requireOneRefusal(t *testing.T, listener *talktest.Listener, speakers map[string]*talktest.Speaker) {
	var refused client.TalkStatus
	waitUntil(t, "a speaker is refused", func() bool {
		for _, speaker := range speakers {
			if status, _ := speaker.GetStatus(); status.IsFinal {
				refused = status
			}
		}
		return refused.IsFinal
	})
	require.Equal(t, client.TalkBusy, refused.State)
	require.Contains(t, speakers, refused.Detail)
	assert.Equal(t, refused.Detail+" is talking to this unit", refused.Message)
	speakers[refused.Detail].WaitUntilPlayed(200 * time.Millisecond)
	speakers[refused.Detail].ReleaseKey()
	talktest.RequireOrder(t, slices.DeleteFunc(listener.ListLines(), func(line control.SpeechLine) bool { return line.Speaker != refused.Detail }))
	order := slices.CompactFunc(listener.ListLines(), func(a, b control.SpeechLine) bool { return a.Speaker == b.Speaker })
	require.LessOrEqual(t, len(order), 2, "the talks were mixed")
	require.Equal(t, refused.Detail, order[len(order)-1].Speaker)
}

func checkRecordedTalk(t *testing.T, cluster *localcluster.Cluster, api *client.Client) {
	c, _ := startUnit(t, api)
	listener, speaker := c.startListener(), talktest.StartSpeaker(t, newTokenClient(t, cluster, 2, "carla", client.RoleDispatcher), c.id)
	speaker.WaitUntilPlayed(2500 * time.Millisecond)
	c.waitForStatus("the agent names the speaker", func(status control.Status) bool { return status.Speaker == "token:carla" })
	final := speaker.ReleaseKey()
	lines := listener.ListLines()
	talktest.RequireOrder(t, lines)
	assert.Equal(t, "token:carla", lines[0].Speaker)
	// A stall of the machine divides the speech into several talks.
	packetCounts := map[string]int{}
	for _, line := range lines {
		packetCounts[line.Talk]++
	}
	talk := slices.MaxFunc(slices.Collect(maps.Keys(packetCounts)), func(a, b string) int { return packetCounts[a] - packetCounts[b] })
	waitUntil(t, "the recording has all that was played", func() bool {
		recorded := c.replaySpeech(len(lines))
		return !slices.ContainsFunc(lines, func(line control.SpeechLine) bool {
			return !slices.ContainsFunc(recorded, func(packet []byte) bool { return bytes.Equal(packet, line.Opus) })
		})
	})
	for _, frame := range c.replayFrames(media.TrackAudio, media.TrackEvent) {
		require.NotEqual(t, client.TrackSpeech, frame.Track, "a client that does not name the track gets it")
	}

	path := filepath.Join(t.TempDir(), "export.zip")
	require.NoError(t, os.WriteFile(path, c.downloadExport(), 0o600))
	manifest, err := export.Verify(path, nil)
	require.NoError(t, err)
	files := slices.DeleteFunc(manifest.Cameras[0].Files, func(file export.File) bool { return file.Talk == nil || file.Talk.ID != talk })
	require.Len(t, files, 1)
	assert.Equal(t, export.Talk{ID: talk, Speaker: "token:carla"}, *files[0].Talk)
	assert.GreaterOrEqual(t, files[0].AudioFrameCount, packetCounts[talk])
	assert.WithinRange(t, files[0].FirstCaptureTime.Time(), speaker.StartedAt.Add(-time.Second), time.Now())
	directory := c.extractExport()
	decoded, err := exec.Command("ffmpeg", "-v", "error", "-i", filepath.Join(directory, files[0].Name), "-f", "s16le", "-ac", "1", "-").Output()
	require.NoError(t, err)
	assert.InEpsilon(t, talktest.ToneHz, talktest.MeasureFrequency(convertToSamples(decoded, binary.LittleEndian), media.SpeechSampleRate), 0.03)
	report, err := os.ReadFile(filepath.Join(directory, "report.html"))
	require.NoError(t, err)
	assert.Contains(t, string(report), "Speech of <bdi>token:carla</bdi> to the unit")

	waitUntil(t, "the audit log has the talk's start and its result", func() bool {
		page, err := api.SearchAudit(t.Context(), client.AuditFilter{Actor: "token:carla", Text: talk}, "", 10)
		require.NoError(t, err)
		return len(page.Events) == 2 && page.Events[1].Action == "talk.start" &&
			page.Events[0].Action == "talk.end" && strings.HasPrefix(page.Events[0].Detail, "talk "+talk+": The unit ")
	})
	waitUntil(t, "the audit log has the speaker's final status", func() bool {
		page, err := api.SearchAudit(t.Context(), client.AuditFilter{Actor: "token:carla", Text: final.Talk}, "", 1)
		require.NoError(t, err)
		return len(page.Events) == 1 && page.Events[0].Detail == "talk "+final.Talk+": "+final.Message
	})
}

func checkTalkCommands(t *testing.T, cluster *localcluster.Cluster, api *client.Client) {
	c, _ := startUnit(t, api)
	speechPath, binaryPath := filepath.Join(t.TempDir(), "speech.opus"), clustertest.BuildClientBinary(t)
	output, err := exec.Command("ffmpeg", "-f", "lavfi", "-i", "sine=frequency=600:duration=1,volume=4", "-c:a", "libopus", "-b:a", "16k",
		"-application", "voip", speechPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	talk := func(path string) (string, error) {
		require.NoError(t, os.WriteFile(c.joinPath("ca.pem"), cluster.AuthorityPEM, 0o600))
		command := exec.Command(binaryPath, "talk", filepath.Base(t.Name()), path, "--server", cluster.Nodes()[0].BaseURL, "--ca-file", c.joinPath("ca.pem"))
		command.Env = append(os.Environ(), "FIELDCAM_TOKEN="+cluster.ClientConfig().Token)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	text, err := talk(c.joinPath("key"))
	assert.Error(t, err)
	assert.Contains(t, text, "is not Ogg Opus in mono or stereo; convert it with ffmpeg")
	output, err = exec.Command("ffmpeg", "-i", speechPath, "-ac", "6", "-c:a", "libopus", c.joinPath("surround.opus")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	text, _ = talk(c.joinPath("surround.opus"))
	assert.Contains(t, text, "it has 6 channels")
	waitUntil(t, "the command fails with the unit's refusal", func() bool {
		text, err = talk(speechPath)
		require.Error(t, err)
		return strings.Contains(text, "no program listens")
	})

	listen := exec.CommandContext(t.Context(), binaryPath, "agent", "listen", "--spool-dir", c.joinPath("spool"))
	pipe, err := listen.StdoutPipe()
	require.NoError(t, err)
	startProcess(t, listen)
	pcm := make(chan []byte, 1)
	go func() {
		data, _ := io.ReadAll(io.LimitReader(pipe, 2*media.SpeechSampleRate*3/2)) // It includes the silence that follows the talk.
		pcm <- data
		_, _ = io.Copy(io.Discard, pipe)
	}()
	waitUntil(t, "the listener has connected, and the unit plays the file", func() bool {
		text, err = talk(speechPath)
		return err == nil
	})
	assert.Regexp(t, `The unit played \d.\d s of 1.0 s`, text)
	assert.InEpsilon(t, 600, talktest.MeasureFrequency(convertToSamples(<-pcm, binary.LittleEndian), media.SpeechSampleRate), 0.03)
}

func checkAlertReceipts(t *testing.T, api *client.Client) {
	c, agent := startUnit(t, api)
	socketPath := c.joinPath("spool/agent.sock")
	waitForAlert := func(state control.AlertState) (alert control.Alert) {
		stream, err := control.OpenAlerts(t.Context(), socketPath)
		require.NoError(t, err)
		defer stream.Close()
		defer time.AfterFunc(waitTimeout, func() { stream.Close() }).Stop()
		for decoder := json.NewDecoder(stream); alert.State != state; {
			require.NoError(t, decoder.Decode(&alert))
			require.False(t, alert.State == control.AlertAcknowledged && state != alert.State)
		}
		return alert
	}
	require.NoError(t, control.SendMarker(t.Context(), socketPath, media.Marker{Kind: media.MarkerAlert, Text: "Officer down"}))
	received := waitForAlert(control.AlertReceived)
	agent.stopAgent()
	c.startAgent("--source", generateClip(t, "baseline"), "--loop")
	c.waitUntilConnected()
	assert.Equal(t, received, waitForAlert(control.AlertReceived))

	events, err := api.ListEvents(t.Context(), c.id, c.period)
	require.NoError(t, err)
	require.Len(t, events.Events, 1)
	require.NoError(t, api.AcknowledgeAlert(t.Context(), c.id, events.Events[0].ID))
	acknowledged := waitForAlert(control.AlertAcknowledged)
	assert.Equal(t, events.Events[0].PressID, acknowledged.PressID)
	assert.True(t, strings.HasPrefix(acknowledged.AcknowledgedBy, "token:"), acknowledged.AcknowledgedBy)
}

func TestTalkContinuesThroughTheDeathOfANode(t *testing.T) {
	t.Parallel()
	// With 13 nodes there are two subclusters.
	for name, nodeCount := range map[string]int{"of the speaker": 3, "that owns the camera": 3, "that owns the camera, from another subcluster": 13} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{NodeCount: nodeCount})
			api := newClient(t, cluster)
			c, _ := startUnit(t, api)
			var entryIndex, ownerIndex int
			waitUntil(t, "a node is outside the camera's members", func() bool {
				detail, err := api.GetCamera(t.Context(), c.id)
				require.NoError(t, err)
				status, err := api.GetStatus(t.Context())
				require.NoError(t, err)
				ownerIndex = detail.OwnerNode - 1
				entryIndex = slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool {
					return ownerIndex >= 0 && node.ID != detail.OwnerNode && (nodeCount == 3 || node.Subcluster != status.Nodes[ownerIndex].Subcluster)
				})
				return entryIndex >= 0
			})
			listener, speaker := c.startListener(), talktest.StartSpeaker(t, newTokenClient(t, cluster, entryIndex, "ana", client.RoleDispatcher), c.id)
			speaker.WaitUntilPlayed(time.Second)
			victim := ownerIndex
			if name == "of the speaker" {
				victim = entryIndex
			}
			require.NoError(t, cluster.Kill(victim))
			speaker.WaitUntilPlayed(2 * time.Second)
			t.Log(speaker.ReleaseKey().Message)
			talktest.RequireOrder(t, listener.ListLines())
			c.replaySpeech(len(listener.ListLines()))
		})
	}
}
