package export

import (
	"bytes"
	"html"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"

	"example.com/fieldcam/internal/media"
)

// newG711Frames returns a keyframe and one second of stereo noise, and the noise's samples.
func newG711Frames(codec media.AudioCodec) (frames []media.Frame, samples []byte) {
	frames, samples = []media.Frame{newKeyframe(1, 0)}, make([]byte, 2*8000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(samples)
	for index := range 50 {
		packet := media.AudioPacket{Codec: codec, ChannelCount: 2, SampleRate: 8000, Data: samples[320*index:][:320]}
		captureTime := testStart.Add(time.Duration(index) * 20 * time.Millisecond)
		frames = append(frames, media.Frame{Track: media.TrackAudio, Flags: media.FlagKeyframe, CaptureTime: captureTime, Payload: packet.Append(nil)})
	}
	return frames, samples
}

func exportReport(t *testing.T, request Request, gaps ...Gap) (report, directory string, manifest Manifest) {
	var archive bytes.Buffer
	frames, _ := newG711Frames(media.CodecMuLaw)
	require.NoError(t, Exporter{Key: testKey, Now: testStart.Add(240 * time.Hour), ReadTrack: newTrackReader(frames, gaps...)}.WriteArchive(&archive, request))
	directory, manifest = extractArchive(t, archive.Bytes())
	content, err := os.ReadFile(filepath.Join(directory, reportName))
	require.NoError(t, err)
	return string(content), directory, manifest
}

func TestReportDescribesTheExportAndIsSigned(t *testing.T) {
	location, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	request := testRequest
	request.Location, request.Cameras = location, []Camera{{ID: 7, Name: "<b>Café</b>", Events: []Event{
		{Time: testStart, Kind: "alert", Text: "<script>", CreatedAt: testStart, AcknowledgedAt: testStart, AcknowledgedBy: "desk1"},
	}}}
	gap := Gap{media.TimeRange{Start: testStart.Add(time.Second), End: testStart.Add(3663500 * time.Millisecond)}, "expired", media.TrackVideo}
	report, directory, manifest := exportReport(t, request, gap)
	video := manifest.Cameras[0].Files[0]
	for _, expected := range []string{
		"25-0042", "supervisor", "&lt;b&gt;Café", "&lt;script&gt;", "Acknowledged by <bdi>desk1", "1 h 1 min 2.5 s", "retention period",
		"2025-03-01 06:00:00.000 CST (UTC-06:00)", "2025-03-11 07:00:00.000 CDT (UTC-05:00)", "with sound",
		video.SHA256, FormatFingerprint(manifest.PublicKey),
	} {
		require.Contains(t, report, expected)
	}

	// macOS decomposes accents in extracted names, and its file manager adds a file.
	require.NoError(t, os.Rename(filepath.Join(directory, video.Name), filepath.Join(directory, norm.NFD.String(video.Name))))
	require.NoError(t, os.WriteFile(filepath.Join(directory, ".DS_Store"), nil, 0o600))
	_, err = Verify(directory, manifest.PublicKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, reportName), bytes.ReplaceAll([]byte(report), []byte("desk1"), []byte("desk2")), 0o600))
	_, err = Verify(directory, manifest.PublicKey)
	require.ErrorContains(t, err, `"report.html" was altered`)
}

func TestReportShowsCharactersThatWouldReorderItsText(t *testing.T) {
	const text = "plate \u2069\u202e123"
	request := testRequest
	request.CaseNumber, request.ExportedBy = text, text
	request.Cameras = []Camera{{ID: 7, Name: text, Events: []Event{{Text: text, CreatedBy: text, AcknowledgedAt: testStart, AcknowledgedBy: text}}}}
	report, _, _ := exportReport(t, request)
	require.False(t, strings.ContainsAny(report, "\u2069\u202e"))
	require.Contains(t, html.UnescapeString(report), "plate [U+2069][U+202E]123")
}

func TestReportCountsPicturesThatAreInNoFile(t *testing.T) {
	var report strings.Builder
	require.NoError(t, reportTemplate.Execute(&report, reportData{Manifest{Cameras: []CameraEntry{{UndecodableFrameCount: 3}}}, time.UTC}))
	require.Regexp(t, `pictures that are in no file.*: 3\.`, report.String())
}

func TestExportWithoutAudioSaysSo(t *testing.T) {
	request := testRequest
	request.OmitAudio = true
	report, directory, manifest := exportReport(t, request)
	require.True(t, manifest.AudioOmitted)
	require.Contains(t, report, "Sound was left out")
	require.Len(t, manifest.Cameras[0].Files, 1)
	_, silent := extractArchive(t, buildArchive(t, []media.Frame{newKeyframe(1, 0)}))
	require.NoError(t, verifyDigest(os.DirFS(directory), silent.Cameras[0].Files[0]))
}

func TestG711IsKeptBesideALosslessCopy(t *testing.T) {
	for _, codec := range []media.AudioCodec{media.CodecMuLaw, media.CodecALaw} {
		frames, samples := newG711Frames(codec)
		directory, manifest := extractArchive(t, buildArchive(t, frames[1:]))
		path := filepath.Join(directory, manifest.Cameras[0].Files[0].Name)
		require.Regexp(t, `^flac\npcm_(mu|a)law\n$`, string(runTool(t, "ffprobe", "-show_entries stream=codec_name -of csv=p=0", path)))
		require.Equal(t, samples, runTool(t, "ffmpeg", "-i", path, "-map", "0:1", "-c", "copy", "-f", "data", "-"))
		require.Equal(t, runTool(t, "ffmpeg", "-i", path, "-map", "0:1", "-f", "s16le", "-"),
			runTool(t, "ffmpeg", "-xerror -i", path, "-map", "0:0", "-f", "s16le", "-"))
	}
}

func TestShortenedFileNameKeepsTheUnitNumber(t *testing.T) {
	require.Equal(t, "Northeast-County-Sheriff-Patrol-Supervisor-Uni-215",
		shortenCameraName("Northeast County Sheriff Patrol Supervisor Unit 215 dashboard"))
	require.Equal(t, "7", shortenCameraName("Unit 7 "+strings.Repeat("1", 60)))
}

func TestExportWithSilentNodesNamesThemAndHasNoCompleteEventTrack(t *testing.T) {
	request := testRequest
	request.UnreachableNodes, request.MayLackEvents = []string{"east", "west"}, true
	request.Cameras = []Camera{{ID: 7, Name: "Unit 7", Events: []Event{{Time: testStart, Kind: "alert"}}}}
	pending := Gap{media.TimeRange{Start: testStart.Add(time.Second), End: testStart.Add(2 * time.Second)}, StateNotUploaded, media.TrackEvent}
	report, _, manifest := exportReport(t, request, pending)
	require.Equal(t, request.UnreachableNodes, manifest.UnreachableNodes)
	require.Subset(t, manifest.Cameras[0].Gaps, []Gap{
		{media.TimeRange{Start: request.Range.Start, End: pending.Start}, stateUnavailable, media.TrackEvent},
		pending,
		{media.TimeRange{Start: pending.End, End: request.Range.End}, stateUnavailable, media.TrackEvent},
	})
	require.Contains(t, report, "east, west")
	require.NotContains(t, report, "Not acknowledged")
}

func TestReportSaysWhichGapsTheLowQualityVideoCovers(t *testing.T) {
	frames := []media.Frame{newKeyframe(1, 0), newKeyframe(99, 60*time.Second)}
	for second := range 25 {
		low := newKeyframe(media.SeriesLow.Sequences().Start+media.Sequence(second), time.Duration(second)*time.Second)
		low.Track = media.TrackLowVideo
		frames = append(frames, low)
	}
	var gaps []Gap
	for _, start := range []time.Duration{2 * time.Second, 20 * time.Second, 40 * time.Second} {
		gaps = append(gaps, Gap{media.TimeRange{Start: testStart.Add(start), End: testStart.Add(start + 10*time.Second)}, "lost", media.TrackVideo})
	}
	directory, _ := extractArchive(t, buildArchive(t, frames, gaps...))
	report, err := os.ReadFile(filepath.Join(directory, reportName))
	require.NoError(t, err)
	require.Regexp(t, `(?s)12:00:02.*The low-quality video covers this time\..*12:00:20.*covers only 2025-03-01 12:00:20.000 UTC to 2025-03-01 12:00:24.000 UTC\.`+
		`.*12:00:40.*There is no low-quality video of this time\.`, string(report))
}
