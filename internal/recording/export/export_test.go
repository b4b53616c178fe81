package export

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

const testFileName = "Unit-214_7_20250301T120000Z.mp4"

var testRequest = Request{
	Cameras: []Camera{{ID: 7, Name: `../Unit "214"`}}, Range: media.TimeRange{Start: testStart, End: testStart.Add(24 * time.Hour)},
	ExportedBy: "supervisor", CaseNumber: "25-0042",
}

// newKeyframe returns a frame with an SPS, a PPS and an IDR slice that only have valid headers.
func newKeyframe(sequence media.Sequence, delay time.Duration) media.Frame {
	payload := []byte{0, 0, 0, 4, 0x67, 66, 0, 30, 0, 0, 0, 1, 0x68, 0, 0, 0, 1, 0x65}
	return media.Frame{Sequence: sequence, Flags: media.FlagKeyframe, CaptureTime: testStart.Add(delay), Payload: payload}
}

func newTrackReader(frames []media.Frame, gaps ...Gap) TrackReader {
	return func(_ media.CameraID, track media.Track, _ media.TimeRange, addGap func(Gap)) iter.Seq2[media.Frame, error] {
		return func(yield func(media.Frame, error) bool) {
			for _, frame := range frames {
				if frame.Track.Series() == track.Series() && !yield(frame, nil) {
					return
				}
			}
			for _, gap := range gaps {
				if gap.Track == track {
					addGap(gap)
				}
			}
		}
	}
}

func buildArchive(t testing.TB, frames []media.Frame, gaps ...Gap) []byte {
	t.Helper()
	var archive bytes.Buffer
	exporter := Exporter{Key: testKey, Now: testStart, ReadTrack: newTrackReader(frames, gaps...)}
	require.NoError(t, exporter.WriteArchive(&archive, testRequest))
	return archive.Bytes()
}

func openArchive(t testing.TB, archive []byte) *zip.Reader {
	reader, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	require.NoError(t, err)
	return reader
}

func extractArchive(t *testing.T, archive []byte) (string, Manifest) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, openArchive(t, archive)))
	manifest, err := Verify(directory, testKey.Public().(ed25519.PublicKey))
	require.NoError(t, err)
	return directory, manifest
}

func verifyArchive(t *testing.T, archive []byte) error {
	path := filepath.Join(t.TempDir(), "export.zip")
	require.NoError(t, os.WriteFile(path, archive, 0o600))
	_, err := Verify(path, testKey.Public().(ed25519.PublicKey))
	return err
}

func TestManifestDescribesFramesAndGaps(t *testing.T) {
	frames := []media.Frame{newKeyframe(5, 0), {Sequence: 6, Track: media.TrackPosition}, newKeyframe(7, time.Second)}
	frames[0].TimeUncertainty, frames[2].Flags = 40*time.Millisecond, media.FlagEstimatedTime|media.FlagProvisional
	gap := Gap{media.TimeRange{Start: testStart.Add(2 * time.Second), End: testRequest.Range.End}, StateNotUploaded, media.TrackVideo}
	_, manifest := extractArchive(t, buildArchive(t, frames, gap))
	require.Equal(t, "25-0042", manifest.CaseNumber)
	file := manifest.Cameras[0].Files[0]
	require.Equal(t, []CameraEntry{{Camera: testRequest.Cameras[0], Gaps: []Gap{gap, {gap.TimeRange, StateNotUploaded, media.TrackEvent}},
		TimesWithoutPosition: []media.TimeRange{testRequest.Range}, PendingBackfill: true, Files: []File{{
			Name: testFileName, Bytes: file.Bytes, SHA256: file.SHA256, FirstCaptureTime: testStart, LastCaptureTime: frames[2].CaptureTime,
			FirstSequence: 5, LastSequence: 7, FrameCount: 2, MaxTimeUncertaintyMs: 40, EstimatedTimeFrameCount: 1, ProvisionalFrameCount: 1,
		}}}}, manifest.Cameras)
}

func TestLongGapOrBackwardClockStepStartsANewFile(t *testing.T) {
	_, manifest := extractArchive(t, buildArchive(t, []media.Frame{
		newKeyframe(1, 0), newKeyframe(2, 5*time.Hour), newKeyframe(3, 5*time.Hour-time.Millisecond), newKeyframe(4, 12*time.Hour), newKeyframe(5, 0),
	}))
	var frameCounts []int
	for _, file := range manifest.Cameras[0].Files {
		frameCounts = append(frameCounts, file.FrameCount)
	}
	require.Equal(t, []int{3, 1, 1}, frameCounts)
}

func TestVerifyDetectsEachKindOfChange(t *testing.T) {
	otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	replaceInFile := func(name, before, after string) []byte {
		content, err := os.ReadFile(name)
		require.NoError(t, err)
		content = bytes.Replace(content, []byte(before), []byte(after), 1)
		require.NoError(t, os.WriteFile(name, content, 0o600))
		return content
	}
	for expected, change := range map[string]func(){
		"SHA-256 is not":           func() { replaceInFile(testFileName, "fieldcam", "fieldcar") },
		"is missing":               func() { require.NoError(t, os.Remove(testFileName)) },
		"was added":                func() { require.NoError(t, os.WriteFile("extra.mp4", nil, 0o600)) },
		"signature does not match": func() { replaceInFile(manifestName, "25-0042", "25-0043") },
		"manifest version 2":       func() { replaceInFile(manifestName, `"version": 1`, `"version": 2`) },
		"not by the trusted key": func() {
			content := replaceInFile(manifestName, FormatKey(testKey.Public().(ed25519.PublicKey)), FormatKey(otherKey.Public().(ed25519.PublicKey)))
			require.NoError(t, os.WriteFile(signatureName, ed25519.Sign(otherKey, content), 0o600))
		},
	} {
		directory, manifest := extractArchive(t, buildArchive(t, []media.Frame{newKeyframe(1, 0)}))
		t.Chdir(directory)
		change()
		_, err := Verify(directory, manifest.PublicKey)
		require.ErrorContains(t, err, expected)
	}
}

func TestVerifyChecksTheArchiveItself(t *testing.T) {
	archive := buildArchive(t, []media.Frame{newKeyframe(1, 0)})
	require.NoError(t, verifyArchive(t, archive))
	require.ErrorContains(t, verifyArchive(t, archive[:len(archive)/2]), "incomplete")
	require.ErrorContains(t, verifyArchive(t, bytes.Replace(archive, []byte("mdat"), []byte("free"), 1)), "was altered")

	var withDuplicate bytes.Buffer
	writer := zip.NewWriter(&withDuplicate)
	require.NoError(t, writer.AddFS(openArchive(t, archive)))
	_, err := writer.Create(testFileName)
	require.NoError(t, errors.Join(err, writer.Close()))
	require.ErrorContains(t, verifyArchive(t, withDuplicate.Bytes()), "was added")
}

func TestFailedExportIsNotAValidArchive(t *testing.T) {
	var archive bytes.Buffer
	readTrack := func(media.CameraID, media.Track, media.TimeRange, func(Gap)) iter.Seq2[media.Frame, error] {
		return func(yield func(media.Frame, error) bool) {
			_ = yield(newKeyframe(1, 0), nil) && yield(media.Frame{}, io.ErrUnexpectedEOF)
		}
	}
	err := Exporter{ReadTrack: readTrack, Key: testKey}.WriteArchive(&archive, testRequest)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Error(t, verifyArchive(t, archive.Bytes()))
}

func FuzzKeyframePayload(f *testing.F) {
	f.Add(newKeyframe(1, 0).Payload, int32(0))
	f.Fuzz(func(t *testing.T, payload []byte, offsetMicroseconds int32) {
		frame := newKeyframe(2, time.Second)
		frame.Payload, frame.PresentationOffset = payload, time.Duration(offsetMicroseconds)*time.Microsecond
		_, err := verifyFiles(openArchive(t, buildArchive(t, []media.Frame{newKeyframe(1, 0), frame})), nil, nil)
		require.NoError(t, err)
	})
}

func FuzzManifest(f *testing.F) {
	archive := openArchive(f, buildArchive(f, nil))
	original, _ := readFile(archive, manifestName, maxManifestBytes)
	report, _ := readFile(archive, reportName, maxManifestBytes)
	f.Add(original)
	f.Fuzz(func(t *testing.T, manifest []byte) {
		files := fstest.MapFS{manifestName: {Data: manifest}, signatureName: {Data: ed25519.Sign(testKey, original)}, reportName: {Data: report}}
		_, err := verifyFiles(files, nil, testKey.Public().(ed25519.PublicKey))
		require.Equal(t, bytes.Equal(manifest, original), err == nil)
	})
}
