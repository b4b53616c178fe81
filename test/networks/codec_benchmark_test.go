package networks_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	simlink "example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/scenario"
)

// footageVariable names an environment variable with the path of the video that BenchmarkCodecs encodes.
const footageVariable = "FIELDCAM_TEST_FOOTAGE"

var qualityPattern = regexp.MustCompile(`(?s)SSIM Y:([\d.]+).*PSNR y:([\d.]+)`)

// encodedClip is footage as a live encoder sends it, with its measured quality.
type encodedClip struct {
	path             string
	kbps, psnr, ssim float64
	// cpuLoad is the encoder's CPU time over the clip's duration.
	cpuLoad float64
}

// encodeFootage encodes 10 s of raw video with no B-frames, a GOP of 2 s and a rate buffer of 1 s.
func encodeFootage(b *testing.B, rawPath string, codec media.VideoCodec, kbps int) encodedClip {
	clip := encodedClip{path: filepath.Join(b.TempDir(), "clip.ts")}
	encoder := [...]string{
		media.CodecH264: "libx264 -x264-params sliced-threads=0:threads=1:",
		media.CodecH265: "libx265 -x265-params log-level=none:pools=4:open-gop=0:info=0:",
	}[codec]
	encode := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(
		"-v error -i %s -c:v %skeyint=60:scenecut=0 -preset veryfast -tune zerolatency -b:v %dk -maxrate %[3]dk -bufsize %[3]dk %s", rawPath, encoder, kbps, clip.path))...)
	require.NoError(b, encode.Run())
	output, err := exec.Command("ffmpeg", "-i", clip.path, "-i", rawPath, "-lavfi",
		"[0]settb=1/30,setpts=N[encoded];[1]settb=1/30,setpts=N,split[a][b];[encoded][a]psnr[measured];[measured][b]ssim", "-f", "null", "-").CombinedOutput()
	require.NoError(b, err)
	quality := qualityPattern.FindSubmatch(output)
	require.NotNil(b, quality, "%s", output)
	clip.psnr, _ = strconv.ParseFloat(string(quality[2]), 64)
	clip.ssim, _ = strconv.ParseFloat(string(quality[1]), 64)
	byteStream, err := exec.Command("ffmpeg", "-v", "error", "-i", clip.path, "-map", "0:v", "-c", "copy", "-f", "data", "-").Output()
	require.NoError(b, err)
	clip.kbps, clip.cpuLoad = float64(8*len(byteStream))/10/1000, encode.ProcessState.UserTime().Seconds()/10
	return clip
}

// encodeAtEqualQuality returns the footage in H.264 at benchmarkKbps, and in H.265 at the lowest rate with no lower PSNR or SSIM.
func encodeAtEqualQuality(b *testing.B) (clips [2]encodedClip) {
	rawPath := filepath.Join(b.TempDir(), "footage.y4m")
	footage := cmp.Or(os.Getenv(footageVariable), "../../internal/sim/demo/clip.h264")
	// Every picture is used, at 30 a second. Short footage plays back and forth.
	const filter = "trim=end_frame=300,scale=-2:'min(ih,720)',format=yuv420p,split[a][b];[b]reverse[c];[a][c]concat,loop=-1:600,settb=1/30,setpts=N"
	require.NoError(b, exec.Command("ffmpeg", "-i", footage, "-lavfi", filter, "-an", "-r", "30", "-frames", "300", rawPath).Run())
	reference := encodeFootage(b, rawPath, media.CodecH264, benchmarkKbps)
	clips[media.CodecH264] = reference
	for low, high := 0, 2*benchmarkKbps; high-low > benchmarkKbps/50; {
		if clip := encodeFootage(b, rawPath, media.CodecH265, (low+high)/2); clip.psnr >= reference.psnr && clip.ssim >= reference.ssim {
			high, clips[media.CodecH265] = (low+high)/2, clip
		} else {
			low = (low + high) / 2
		}
	}
	return clips
}

// newWalkingLink returns a link whose capacity follows walk in each direction.
func newWalkingLink(walk scenario.Walk, seed scenario.Seed) linkConfig {
	config, start := cellularLink, media.Now()
	profile := simlink.NewProfile(scenario.Path{Capacity: scenario.Capacity{Walk: &walk}}, seed, 0)
	config.newCapacity = func() func() int {
		capacity := simlink.NewCapacity(profile)
		return func() int {
			bytesPerSecond, _ := capacity.RateAt(media.Instant(media.Now().Sub(start)))
			return int(8 * bytesPerSecond / 1000)
		}
	}
	return config
}

// BenchmarkCodecs sends the same footage at the same quality in each codec, over the same weak links.
func BenchmarkCodecs(b *testing.B) {
	clips := encodeAtEqualQuality(b)
	for index, clip := range clips {
		b.Run(fmt.Sprint("quality/", media.VideoCodec(index)), func(b *testing.B) {
			for unit, value := range map[string]float64{"kbit/s": clip.kbps, "psnr-dB": clip.psnr, "ssim": clip.ssim, "encoder-cores": clip.cpuLoad, "ns/op": 0} {
				b.ReportMetric(value, unit)
			}
		})
	}
	for _, links := range []struct {
		name       string
		modemCount int
		walk       scenario.Walk
	}{
		{"two-modems", 2, scenario.Walk{MinKbps: 200, MaxKbps: 3000, StepMs: 100, StepKbps: 150}},
		{"one-modem", 1, scenario.Walk{MinKbps: 200, MaxKbps: 3000, StepMs: 100, StepKbps: 150}},
		{"weak-coverage", 2, scenario.Walk{MinKbps: 200, MaxKbps: 1200, StepMs: 100, StepKbps: 60}},
	} {
		for index, clip := range clips {
			var seed scenario.Seed // Each repetition has new seeds, which are the same for both codecs.
			b.Run(fmt.Sprint(links.name, "/", media.VideoCodec(index)), func(b *testing.B) {
				c := startCluster(b, benchmarkKbps, nil)
				config := c.ClientConfig()
				config.VideoCodecs = []client.VideoCodec{client.CodecH265}
				api, err := client.New(config)
				require.NoError(b, err)
				b.Cleanup(api.Close)
				var f fleet
				for range benchmarkVehicleCount {
					v := c.addVehicle(b)
					for range links.modemCount {
						seed++
						f.modems = append(f.modems, v.addModem(newWalkingLink(links.walk, seed)))
					}
					serveDNS(b, f.modems[len(f.modems)-1].getGatewayIPv4(), resolveNodesTo(serverIPv4))
					v.setNameServers(f.modems[len(f.modems)-1].getGatewayIPv4())
					v.startViewer(api)
					v.startAgent("--source", clip.path, "--loop")
					f.vehicles = append(f.vehicles, v)
				}
				for _, v := range f.vehicles {
					waitUntil(b, "a frame arrives", func() bool { return len(v.listArrivals(time.Time{})) > 0 })
				}
				f.measureVideo(b, benchmarkDuration, func() {})
			})
		}
	}
}
