// Package gateway_test runs real gateways against real nodes, with ffmpeg as the encoder.
package gateway_test

import (
	"archive/zip"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
	"example.com/fieldcam/internal/sim/demo"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/test/agent/videoforms"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 50 * time.Millisecond
)

type fixture struct {
	*localcluster.Cluster
	t     testing.TB
	admin *client.Client
	// period covers the whole test.
	period client.TimeRange
	// getClip returns 4 s of video with 1 s GOPs and sound.
	getClip func() (string, error)
}

func newFixture(t testing.TB) *fixture { return newFixtureWithOptions(t, localcluster.Options{}) }

func newFixtureWithOptions(t testing.TB, options localcluster.Options) *fixture {
	cluster, directory := clustertest.Start(t, options), t.TempDir()
	return &fixture{cluster, t, cluster.Client(), client.NewTimeRange(time.Now(), time.Now().Add(time.Hour)), sync.OnceValues(func() (string, error) {
		path := filepath.Join(directory, "clip.mp4")
		_, err := videoforms.RunFFmpeg(t.Context(), append(strings.Fields(
			"-f lavfi -i testsrc2=size=320x180:rate=15 -f lavfi -i sine -t 4 -c:v libx264 -preset ultrafast -g 15 -pix_fmt yuv420p -c:a aac"), path)...)
		return path, err
	})}
}

func waitUntil(t testing.TB, description string, isExpected func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isExpected(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// addGateway returns a gateway with all listeners, which is not running.
func (f *fixture) addGateway(name string) *localcluster.Gateway {
	gateway, err := f.AddGateway(f.t.Context(), name)
	require.NoError(f.t, err)
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(f.t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(f.t, err)
	path := filepath.Join(f.t.TempDir(), "tls.pem")
	require.NoError(f.t, os.WriteFile(path, slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})), 0o600))
	gateway.Settings.TLSCertificateFile, gateway.Settings.TLSKeyFile, gateway.Settings.RTMPSListen = path, path, f.DrawAddress()
	f.t.Cleanup(func() {
		if gateway.Kill(); f.t.Failed() {
			f.t.Logf("end of the log of gateway %s:\n%s", name, gateway.ReadLogTail())
		}
	})
	return gateway
}

func (f *fixture) startGateway(name string) *localcluster.Gateway {
	gateway := f.addGateway(name)
	require.NoError(f.t, gateway.Start(f.t.Context()))
	return gateway
}

func (f *fixture) addCamera(name, pullURL string) client.CameraKey {
	key, err := f.admin.AddGatewayCamera(f.t.Context(), client.NewGatewayCamera{NewCamera: client.NewCamera{Name: name}, URL: pullURL})
	require.NoError(f.t, err)
	return key
}

func (f *fixture) startRTSPCamera() *demo.RTSPCamera {
	camera, err := demo.StartRTSPCamera(f.DrawAddress(), nil)
	require.NoError(f.t, err)
	f.t.Cleanup(camera.Close)
	return camera
}

// redirectURL returns pushURL with the port of gateway, as a balancer would choose it.
func redirectURL(pushURL string, gateway *localcluster.Gateway) *url.URL {
	location, _ := url.Parse(pushURL)
	location.Host = map[string]string{
		"rtmp": gateway.Settings.RTMPListen, "rtmps": gateway.Settings.RTMPSListen, "srt": gateway.Settings.SRTListen, "https": gateway.Settings.HTTPSListen,
	}[location.Scheme]
	return location
}

// runEncoder pushes the clip in a loop, and returns why ffmpeg ended.
func (f *fixture) runEncoder(ctx context.Context, location *url.URL, options ...string) error {
	clip, err := f.getClip()
	if err != nil {
		return err
	}
	format := "flv"
	if location.Scheme == "srt" {
		format = "mpegts"
	}
	_, err = videoforms.RunFFmpeg(ctx, slices.Concat([]string{"-re", "-stream_loop", "-1", "-i", clip, "-c", "copy", "-f", format}, options,
		[]string{location.String()})...)
	return err
}

// startEncoder pushes once. The channel is closed when ffmpeg has ended.
func (f *fixture) startEncoder(pushURL string, gateway *localcluster.Gateway) <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = f.runEncoder(f.t.Context(), redirectURL(pushURL, gateway)) // It never ends without an error.
	}()
	f.t.Cleanup(func() { <-ended })
	return ended
}

// startReconnectingEncoder pushes to the first of gateways that is running, again after each failure.
func (f *fixture) startReconnectingEncoder(pushURL string, gateways ...*localcluster.Gateway) {
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for wait.Sleep(f.t.Context(), pollInterval) == nil {
			if index := slices.IndexFunc(gateways, func(gateway *localcluster.Gateway) bool { return gateway.PID() != 0 }); index >= 0 {
				_ = f.runEncoder(f.t.Context(), redirectURL(pushURL, gateways[index]))
			}
		}
	})
	f.t.Cleanup(goroutine.Wait)
}

func waitForEnd(t testing.TB, description string, ended <-chan struct{}) {
	t.Helper()
	select {
	case <-ended:
	case <-time.After(waitTimeout):
		require.Fail(t, "timeout while waiting for the end of "+description)
	}
}

// feed is one camera on a dispatcher's wall. It fails the test if a sequence does not rise.
type feed struct {
	*client.Subscription
	t    testing.TB
	name string
	// capturedAt is the capture time of the latest picture.
	capturedAt atomic.Int64
}

func (f *fixture) watchCamera(camera client.CameraKey) *feed {
	viewer, watched := f.admin.NewViewer(client.ViewerConfig{}), &feed{t: f.t, name: camera.Name}
	f.t.Cleanup(viewer.Close)
	var previous media.Sequence
	watched.Subscription = viewer.Subscribe(camera.ID, func(frame *client.LiveFrame) {
		if frame.Sequence <= previous {
			f.t.Errorf("camera %q: sequence %v follows %v", camera.Name, frame.Sequence, previous)
		}
		if previous = frame.Sequence; frame.Track == media.TrackVideo {
			watched.capturedAt.Store(int64(frame.CaptureTime))
		}
	})
	return watched
}

// waitForPicture waits for a picture that was captured after since.
func (w *feed) waitForPicture(since time.Time) {
	w.t.Helper()
	waitUntil(w.t, w.name+" has a new picture", func() bool { return client.Timestamp(w.capturedAt.Load()) > client.NewTimestamp(since) })
}

func (f *fixture) waitForCamera(camera client.CameraKey, description string, isExpected func(client.CameraDetail) bool) (detail client.CameraDetail) {
	f.t.Helper()
	waitUntil(f.t, camera.Name+" "+description, func() bool {
		var err error
		detail, err = f.admin.GetCamera(f.t.Context(), camera.ID)
		return err == nil && isExpected(detail)
	})
	return detail
}

func (f *fixture) waitForHolder(camera client.CameraKey, gateway *localcluster.Gateway) client.CameraDetail {
	f.t.Helper()
	return f.waitForCamera(camera, "is live on "+gateway.Name, func(detail client.CameraDetail) bool {
		return detail.State == client.CameraLive && detail.Gateway.Holder == gateway.Name
	})
}

// countPictures returns the number of saved pictures that were captured within period.
func (f *fixture) countPictures(camera client.CameraKey, period client.TimeRange) (count int) {
	for item, err := range f.admin.Replay(f.t.Context(), camera.ID, period) {
		if err == nil && item.Gap == nil && item.Frame.Track == media.TrackVideo && item.Frame.CaptureTime >= period.Start && item.Frame.CaptureTime < period.End {
			count++
		}
	}
	return count
}

// verifyExport checks the signature of the camera's whole recording, and returns the number of pictures that ffmpeg decodes from it.
func (f *fixture) verifyExport(camera client.CameraKey) (pictureCount int) {
	t, directory := f.t, f.t.TempDir()
	download, err := f.admin.Export(t.Context(), client.ExportRequest{Cameras: []client.CameraID{camera.ID}, Period: f.period})
	require.NoError(t, err)
	defer download.Close()
	data, err := io.ReadAll(download)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "export.zip")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	key, err := f.admin.GetExportKey(t.Context())
	require.NoError(t, err)
	publicKey, err := export.ParseKey(key.PublicKey)
	require.NoError(t, err)
	_, err = export.Verify(path, publicKey)
	require.NoError(t, err)
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(directory, archive))
	for _, file := range archive.File {
		if filepath.Ext(file.Name) == ".mp4" && !strings.HasSuffix(file.Name, "_audio-only.mp4") {
			pictures, err := videoforms.DecodePictures(t.Context(), filepath.Join(directory, file.Name))
			require.NoError(t, err, "%s of %s", file.Name, camera.Name)
			pictureCount += len(pictures.Hashes)
		}
	}
	return pictureCount
}

// runCommand runs fieldcam as the administrator, and returns its standard output and error.
func (f *fixture) runCommand(input string, arguments ...string) (output string, err error) {
	authorityFile, connection := filepath.Join(f.t.TempDir(), "ca.pem"), f.ClientConfig()
	require.NoError(f.t, os.WriteFile(authorityFile, f.AuthorityPEM, 0o600))
	command := exec.CommandContext(f.t.Context(), clustertest.BuildClientBinary(f.t), arguments...)
	command.Env = append(os.Environ(), "FIELDCAM_SERVER="+strings.Join(connection.Addresses, ","), "FIELDCAM_TOKEN="+connection.Token, "FIELDCAM_CA_FILE="+authorityFile)
	command.Stdin = strings.NewReader(input)
	text, err := command.CombinedOutput()
	return string(text), err
}

func countInLog(gateway *localcluster.Gateway, text string) int {
	log, _ := os.ReadFile(gateway.LogFile) // It is absent until the first start.
	return strings.Count(string(log), text)
}
