//go:build release

package deployment

import (
	"crypto/tls"
	"crypto/x509"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

// guide runs the commands of docs/deployment.md and docs/restore.md on the hosts that their prompts name.
type guide struct {
	t        *testing.T
	hosts    map[string]host
	exchange string
	// pending holds, by heading, the prompt and command of each line that has not run.
	pending         map[string][][]string
	token, password string
}

func newGuide(t *testing.T) *guide {
	var text []byte
	for _, page := range []string{"docs/deployment.md", "docs/restore.md"} {
		content, err := os.ReadFile(filepath.Join(repositoryRoot, page))
		require.NoError(t, err)
		text = append(text, content...)
	}
	g := &guide{t: t, exchange: t.TempDir(), pending: map[string][][]string{}}
	for section := range strings.SplitSeq(string(text), "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		if lines := regexp.MustCompile(`(?m)^ *([a-z0-9,]+)# (.*)$`).FindAllStringSubmatch(section, -1); lines != nil {
			g.pending[heading] = lines
		}
	}
	g.hosts = startHosts(t, g.exchange)
	runCommand(t, exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=size=160x90:rate=30:duration=900",
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "60", filepath.Join(g.exchange, "camera.mp4")))
	return g
}

// followSection runs a section as written, but for the token, the password and the camera's URL.
func (g *guide) followSection(heading string) {
	require.NotEmpty(g.t, g.pending[heading], "the guide has no commands under %q", heading)
	start := time.Now()
	for _, line := range g.pending[heading] {
		for name := range strings.SplitSeq(line[1], ",") {
			command := g.hosts[name].newCommand(strings.NewReplacer("TOKEN", g.token, "rtsp://192.168.1.10/stream1",
				"/exchange/camera.mp4").Replace(line[2]))
			command.Stdin = strings.NewReader(g.password + "\n")
			output := runCommand(g.t, command)
			if strings.Contains(output, "fcjoin1_") {
				g.token = findSubmatch(g.t, `(fcjoin1_\S+)`, output)
			}
			if strings.Contains(line[2], "cluster init") {
				g.password = findSubmatch(g.t, `password: (\S+)`, output)
			}
		}
	}
	delete(g.pending, heading)
	g.t.Logf("%q took %v", heading, time.Since(start).Round(time.Millisecond))
}

func (g *guide) signIn() *client.Client {
	authorities := x509.NewCertPool()
	require.True(g.t, authorities.AppendCertsFromPEM([]byte(g.hosts["node2"].runScript(g.t, "fieldcam cluster ca"))))
	config := client.Config{
		Addresses:   []string{"https://10.0.0.1:8443"},
		TLS:         &tls.Config{RootCAs: authorities},
		DialContext: g.hosts["vehicle"].dialContext,
	}
	anonymous, err := client.New(config)
	require.NoError(g.t, err)
	defer anonymous.Close()
	session, err := anonymous.SignIn(g.t.Context(), client.SignInRequest{Username: "admin", Password: g.password})
	require.NoError(g.t, err)
	config.Token, config.Addresses = session.Token, session.Addresses
	administrator, err := client.New(config)
	require.NoError(g.t, err)
	g.t.Cleanup(administrator.Close)
	return administrator
}

// hashPictures returns the hash of each decoded picture of a file in the exchange directory.
func (g *guide) hashPictures(name string, maxCount int) []string {
	output := runCommand(g.t, exec.Command("ffmpeg", "-loglevel", "error", "-i", filepath.Join(g.exchange, name),
		"-frames:v", strconv.Itoa(maxCount), "-f", "framemd5", "-"))
	return regexp.MustCompile(`[0-9a-f]{32}`).FindAllString(output, -1)
}

// checkReplay checks that the recording is the camera's video from its first picture on, and is
// at least frameCount long.
func (g *guide) checkReplay(frameCount int) {
	g.hosts["node2"].runScript(g.t, `fieldcam replay "Unit 214" --start 1h > replay.h264`)
	replayed := g.hashPictures("replay.h264", math.MaxInt32)
	require.GreaterOrEqual(g.t, len(replayed), frameCount)
	for index, expected := range g.hashPictures("camera.mp4", len(replayed)) {
		require.Equal(g.t, expected, replayed[index], "picture %d of %d", index, len(replayed))
	}
}

// crashAndErase kills the node on a host and deletes paths there.
func (g *guide) crashAndErase(name, paths string) {
	g.hosts[name].runScript(g.t, "kill -KILL $(cat "+getPIDFile("fieldcam-node")+"); systemctl stop fieldcam-node; rm -r "+paths)
}

func TestDeploymentGuide(t *testing.T) {
	g := newGuide(t)
	g.followSection("Install")
	if _, err := exec.LookPath("systemd-analyze"); err == nil {
		assert.Empty(t, g.hosts["node1"].runScript(t, "systemd-analyze verify /usr/lib/systemd/system/fieldcam-*.service"))
	}
	g.followSection("Found the cluster")
	g.followSection("Connect a camera")
	administrator := g.signIn()
	feeds := watchAllCameras(t, administrator)
	camera := feeds.cameras[0].ID
	feeds.waitForFrames(t, 60)

	for _, heading := range []string{"Administer from another host", "Add a node", "Remove a node", "Back up", "Restart or upgrade"} {
		g.followSection(heading)
	}
	frameCount := feeds.getFrameCounts()[camera]
	feeds.waitForFrames(t, 120)
	feeds.mutex.Lock()
	assert.Empty(t, feeds.gaps, "live gaps while nodes were added, removed and restarted")
	t.Logf("the longest time between two live frames was %v", feeds.maxSilence)
	feeds.mutex.Unlock()
	g.checkReplay(frameCount)

	checkRestore(g, administrator, feeds)
	checkHoldSurvivesRetentionAndALostDisk(g, administrator, feeds)
	assert.Empty(t, g.pending, "sections of the guide that were not followed")
}

func checkRestore(g *guide, administrator *client.Client, feeds *liveFeeds) {
	t, camera := g.t, feeds.cameras[0].ID
	addCamera := func(name string) client.CameraID {
		keys, err := administrator.AddCameras(t.Context(), client.NewCamera{Name: name, Group: "spare"})
		require.NoError(t, err)
		return keys[0].ID
	}
	getEpoch := func() client.Epoch {
		detail, err := administrator.GetCamera(t.Context(), camera)
		require.NoError(t, err)
		return detail.Epoch
	}
	earlierID, epoch := addCamera("Added after the backup"), getEpoch()
	for _, name := range []string{"node2", "node3", "node4"} {
		g.crashAndErase(name, "/var/lib/fieldcam/control")
	}
	g.followSection("Procedure")
	feeds.waitForFrames(t, 1)
	frameCount := feeds.getFrameCounts()[camera]
	feeds.waitForFrames(t, 180)
	assert.Greater(t, getEpoch(), epoch)
	assert.Greater(t, addCamera("Added after the restore"), earlierID)
	g.checkReplay(frameCount)
}
