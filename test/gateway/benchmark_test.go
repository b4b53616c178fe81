package gateway_test

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	srt "github.com/datarhei/gosrt"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/sim/demo"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/test/agent/videoforms"
)

var (
	cameraCount    = flag.Int("cameras", 500, "the number of cameras in BenchmarkGateway")
	spoolDirectory = flag.String("spool-directory", "", "where the gateways of BenchmarkGateway keep their state, if not beside the nodes")
	profilePath    = flag.String("gateway-profile", "", "the file for a CPU profile of the gateway in BenchmarkGateway")
)

const (
	frameRate       = 30
	gopDuration     = 2 * time.Second
	measuredTime    = 15 * time.Second
	watchedFraction = 5
	// rtspServerCount spreads the pulled cameras' keyframes over the GOP.
	rtspServerCount = 20
)

// BenchmarkGateway measures one gateway with cameras of 1.5 Mbit/s, of which a fifth are watched, and then kills it.
// Run it with -benchtime 1x. The nodes write about 10 GB to TMPDIR.
func BenchmarkGateway(b *testing.B) {
	video, err := videoforms.RunFFmpeg(b.Context(), strings.Fields("-f lavfi -i testsrc2=size=1280x720:rate=30,noise=alls=12:allf=t -t 4 -c:v libx264 "+
		"-preset veryfast -profile:v baseline -pix_fmt yuv420p -b:v 1500k -maxrate 1500k -bufsize 1000k -x264-params keyint=60:scenecut=0:aud=1 -f h264 -")...)
	require.NoError(b, err)
	for _, protocol := range []string{"rtsp", "rtmps", "srt", "whip"} {
		b.Run(protocol, func(b *testing.B) { measureGateway(b, protocol, video) })
	}
}

func measureGateway(b *testing.B, protocol string, video []byte) {
	f := newFixtureWithOptions(b, localcluster.Options{MemoryMiB: 4096})
	gateways := []*localcluster.Gateway{f.addGateway("first"), f.addGateway("second")}
	if *spoolDirectory != "" {
		for _, gateway := range gateways {
			directory, err := os.MkdirTemp(*spoolDirectory, "gateway-")
			require.NoError(b, err)
			gateway.Settings.StateDirectory = directory
			defer os.RemoveAll(directory)
			defer gateway.Kill()
		}
	}
	require.NoError(b, gateways[0].Start(b.Context()))
	cameras := f.startLoad(protocol, video, gateways)
	f.waitUntilAllAreLive(gateways[0])
	delays := f.measureDelays(cameras)
	time.Sleep(2 * gopDuration)

	delays.takeSorted()
	start, startCPU := time.Now(), readCPUTime(b, gateways[0].PID())
	if *profilePath != "" {
		saveProfile(b, gateways[0])
	}
	time.Sleep(time.Until(start.Add(measuredTime)))
	b.ReportMetric((readCPUTime(b, gateways[0].PID())-startCPU)/time.Since(start).Seconds(), "cores")
	b.ReportMetric(float64(readProcess(b, gateways[0].PID()).ResidentMemory()>>20), "RSS-MiB")
	sorted := delays.takeSorted()
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(100*float64(len(sorted))/(time.Since(start).Seconds()*frameRate*float64(len(cameras)/watchedFraction)), "live-%")
	measured := client.NewTimeRange(start, time.Now().Add(-gopDuration))

	require.NoError(b, gateways[1].Start(b.Context()))
	time.Sleep(2 * gopDuration)
	gateways[0].Kill()
	b.ReportMetric(delays.waitForPictures(b, len(cameras)/watchedFraction).Seconds(), "failover-s")
	f.waitUntilAllAreLive(gateways[1])
	for _, camera := range cameras {
		timeline, err := f.admin.GetTimeline(b.Context(), camera.ID, measured)
		require.NoError(b, err)
		require.Equal(b, []client.TimelineRange{{TimeRange: measured, State: "saved"}}, timeline.Ranges, camera.Name)
	}
	b.ReportMetric(0, "ns/op")
}

func readProcess(b *testing.B, pid int) procfs.ProcStat {
	process, err := procfs.NewProc(pid)
	require.NoError(b, err)
	status, err := process.Stat()
	require.NoError(b, err)
	return status
}

func readCPUTime(b *testing.B, pid int) float64 { return readProcess(b, pid).CPUTime() }

func saveProfile(b *testing.B, gateway *localcluster.Gateway) {
	response, err := http.Get("http://" + gateway.Settings.MetricsListen + "/debug/pprof/profile?seconds=10")
	require.NoError(b, err)
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	require.NoError(b, cmp.Or(err, os.WriteFile(*profilePath, profile, 0o644)))
}

func (f *fixture) waitUntilAllAreLive(gateway *localcluster.Gateway) {
	waitUntil(f.t, "all cameras are live on "+gateway.Name, func() bool {
		list, err := f.admin.ListCameras(f.t.Context(), client.CameraFilter{State: client.CameraLive})
		return err == nil && len(list.Cameras) == *cameraCount &&
			!slices.ContainsFunc(list.Cameras, func(camera client.Camera) bool { return camera.Gateway.Holder != gateway.Name })
	})
}

// startLoad adds the cameras. Each that pushes connects to the first of gateways that is running.
func (f *fixture) startLoad(protocol string, video []byte, gateways []*localcluster.Gateway) (cameras []client.CameraKey) {
	pullURLs := make([]string, rtspServerCount)
	for index := 0; protocol == "rtsp" && index < len(pullURLs); index++ {
		server, err := demo.StartRTSPCamera(f.DrawAddress(), video)
		require.NoError(f.t, err)
		f.t.Cleanup(server.Close)
		pullURLs[index] = server.URL
		time.Sleep(gopDuration / rtspServerCount)
	}
	var pictures [][][]byte
	for _, unit := range nal.SplitAnnexB(video) {
		if isDelimiter := unit[0]&0x1f == 9; isDelimiter {
			pictures = append(pictures, nil)
		} else {
			pictures[len(pictures)-1] = append(pictures[len(pictures)-1], unit)
		}
	}
	var encoders sync.WaitGroup
	f.t.Cleanup(encoders.Wait)
	for index := range *cameraCount {
		camera := f.addCamera(fmt.Sprint("Camera ", index), pullURLs[index%len(pullURLs)])
		if cameras = append(cameras, camera); protocol == "rtsp" {
			continue
		}
		pushURL, ctx := map[string]string{"rtmps": camera.PushURLs.RTMPS, "srt": camera.PushURLs.SRT, "whip": camera.PushURLs.WHIP}[protocol], f.t.Context()
		encoders.Go(func() {
			// An encoder that is running resumes at its next keyframe.
			for wait.Sleep(ctx, gopDuration*time.Duration(index)/time.Duration(*cameraCount)) == nil {
				if running := slices.IndexFunc(gateways, func(gateway *localcluster.Gateway) bool { return gateway.PID() != 0 }); running >= 0 {
					_ = pushPictures(ctx, redirectURL(pushURL, gateways[running]), pictures) // It connects again.
				}
			}
		})
	}
	return cameras
}

// pushPictures repeats pictures, the first of which starts with its SPS and PPS, until the connection fails.
func pushPictures(ctx context.Context, location *url.URL, pictures [][][]byte) error {
	var writePicture func(time.Duration, [][]byte) error
	switch location.Scheme {
	case "https":
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var err error
		if writePicture, err = dialWHIP(ctx, location); err != nil {
			return err
		}
	case "srt":
		config := srt.DefaultConfig()
		config.StreamId, config.Passphrase = location.Query().Get("streamid"), location.Query().Get("passphrase")
		connection, err := srt.DialWithContext(ctx, "srt", location.Host, config)
		if err != nil {
			return err
		}
		defer connection.Close()
		buffer, track := bufio.NewWriterSize(connection, 7*188), &mpegts.Track{Codec: &tscodecs.H264{}}
		writer := &mpegts.Writer{W: buffer, Tracks: []*mpegts.Track{track}}
		if err := writer.Initialize(); err != nil {
			return err
		}
		writePicture = func(timestamp time.Duration, units [][]byte) error {
			ticks := timestamp.Microseconds() * 9 / 100
			return cmp.Or(writer.WriteH264(track, ticks, ticks, units), buffer.Flush())
		}
	default:
		connection := &gortmplib.Client{URL: location, Publish: true, TLSConfig: &tls.Config{InsecureSkipVerify: true}}
		if err := connection.Initialize(ctx); err != nil {
			return err
		}
		defer connection.Close()
		track := &gortmplib.Track{Codec: &codecs.H264{SPS: pictures[0][0], PPS: pictures[0][1]}}
		writer := &gortmplib.Writer{Conn: connection, Tracks: []*gortmplib.Track{track}}
		if err := writer.Initialize(); err != nil {
			return err
		}
		writePicture = func(timestamp time.Duration, units [][]byte) error {
			return writer.WriteH264(track, timestamp, timestamp, units)
		}
	}
	for index, start := 0, time.Now(); ; index++ {
		timestamp := time.Duration(index) * time.Second / frameRate
		if err := wait.Sleep(ctx, time.Until(start.Add(timestamp))); err != nil {
			return err
		}
		if err := writePicture(timestamp, pictures[index%len(pictures)]); err != nil {
			return err
		}
	}
}

// delayLog has the time from each picture's capture, as the gateway dates it, to the viewer.
type delayLog struct {
	mutex      sync.Mutex
	delays     []time.Duration
	capturedAt map[client.CameraID]time.Time
}

func (f *fixture) measureDelays(cameras []client.CameraKey) *delayLog {
	log := &delayLog{capturedAt: map[client.CameraID]time.Time{}}
	var viewer *client.Viewer
	for index := range len(cameras) / watchedFraction {
		if index%4 == 0 {
			viewer = f.admin.NewViewer(client.ViewerConfig{})
			f.t.Cleanup(viewer.Close)
		}
		viewer.Subscribe(cameras[index*watchedFraction+index%watchedFraction].ID, func(frame *client.LiveFrame) {
			if log.mutex.Lock(); frame.Track == media.TrackVideo {
				log.delays, log.capturedAt[frame.Camera] = append(log.delays, time.Since(frame.CaptureTime.Time())), frame.CaptureTime.Time()
			}
			log.mutex.Unlock()
		})
	}
	return log
}

func (l *delayLog) takeSorted() (sorted []time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sorted, l.delays = l.delays, nil
	slices.Sort(sorted)
	return sorted
}

// waitForPictures returns how long it takes until each of feedCount feeds has a picture that was captured after the call.
func (l *delayLog) waitForPictures(b *testing.B, feedCount int) time.Duration {
	start := time.Now()
	waitUntil(b, "every feed has a new picture", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		count := 0
		for _, capturedAt := range l.capturedAt {
			if capturedAt.After(start) {
				count++
			}
		}
		return count == feedCount
	})
	return time.Since(start)
}
