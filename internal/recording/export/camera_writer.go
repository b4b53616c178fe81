package export

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/continuity"
)

const (
	// maxFileFrames bounds the sample tables in memory: four hours at 30 frames per second.
	maxFileFrames = 4 * 3600 * 30
	// maxGapInFile keeps a sample's duration within 31 bits, which some players require.
	maxGapInFile = 6 * time.Hour
	// maxBackwardStep is the largest decrease in capture time that does not start a new file.
	maxBackwardStep   = time.Second
	maxFileNameLength = 50
)

// cameraWriter selects the decodable frames of one camera and divides them into MP4 files.
type cameraWriter struct {
	archive archiveWriter
	times   media.TimeRange
	entry   CameraEntry
	// movie and digest belong to the last of entry.Files. movie is nil before the first.
	movie  *movieWriter
	digest hash.Hash

	marker     continuity.Marker
	parameters parameterSets
	// isDecodable is set while no reference picture has been missing since firstKeyframe.
	isDecodable   bool
	firstKeyframe media.Frame
	// omitted covers the undecodable frames since the last written one.
	omitted media.TimeRange
}

func newCameraWriter(archive archiveWriter, camera Camera, times media.TimeRange) *cameraWriter {
	return &cameraWriter{archive: archive, times: times, entry: CameraEntry{Camera: camera, Files: []File{}, Gaps: []Gap{}}}
}

func (w *cameraWriter) AddGap(gap Gap) {
	w.entry.Gaps = append(w.entry.Gaps, gap)
	w.entry.PendingBackfill = w.entry.PendingBackfill || gap.State == StateNotUploaded
}

func (w *cameraWriter) AddFrame(frame media.Frame) error {
	isContinuous := w.marker.MarkFrame(&frame)
	if frame.Track != media.TrackVideo {
		return nil
	}
	if !isContinuous {
		w.isDecodable = false
		w.reportOmitted()
	}
	if frame.IsKeyframe() && w.parameters.updateFromKeyframe(frame.Payload) {
		if w.needsNewFile(&frame) {
			if err := w.startFile(frame.CaptureTime); err != nil {
				return err
			}
			w.isDecodable = false
		}
		if !w.isDecodable {
			w.isDecodable, w.firstKeyframe = true, frame
			w.reportOmitted()
		}
	}
	if !w.isDecodable {
		w.entry.UndecodableFrameCount++
		w.omitted = media.TimeRange{Start: cmp.Or(w.omitted.Start, frame.CaptureTime), End: frame.CaptureTime + 1}
		return nil
	}
	if isLeadingPicture(&frame, &w.firstKeyframe) {
		w.entry.UndecodableFrameCount++
		return nil
	}
	w.currentFile().addFrame(&frame)
	return w.movie.writeSample(&frame, &w.parameters)
}

// isLeadingPicture reports whether frame is decoded after keyframe and shown before it. Such a picture
// of an open GOP refers to the GOP before keyframe.
func isLeadingPicture(frame, keyframe *media.Frame) bool {
	return frame.CaptureTime > keyframe.CaptureTime &&
		frame.CaptureTime.Add(frame.PresentationOffset) < keyframe.CaptureTime.Add(keyframe.PresentationOffset)
}

func (w *cameraWriter) reportOmitted() {
	if w.omitted.End != 0 && w.omitted.Overlaps(w.times) {
		w.AddGap(Gap{media.TimeRange{Start: max(w.omitted.Start, w.times.Start), End: w.omitted.End}, StateUndecodable})
	}
	w.omitted = media.TimeRange{}
}

func (w *cameraWriter) currentFile() *File { return &w.entry.Files[len(w.entry.Files)-1] }

func (w *cameraWriter) needsNewFile(keyframe *media.Frame) bool {
	if w.movie == nil {
		return true
	}
	step := keyframe.CaptureTime.Sub(w.currentFile().LastCaptureTime)
	return step > maxGapInFile || w.movie.getTimeLag(keyframe.CaptureTime) > maxBackwardStep ||
		w.currentFile().FrameCount >= maxFileFrames || len(w.movie.descriptions) >= maxDescriptions
}

func (w *cameraWriter) startFile(start media.Timestamp) error {
	if err := w.finishFile(); err != nil {
		return err
	}
	name := formatFileName(w.entry.Camera, len(w.entry.Files)+1, start)
	file, err := w.archive.createFile(name)
	if err != nil {
		return err
	}
	w.entry.Files, w.digest = append(w.entry.Files, File{Name: name}), sha256.New()
	w.movie = newMovieWriter(io.MultiWriter(file, w.digest), start)
	return nil
}

// formatFileName returns a name that is unique in the archive and valid on every common file system.
func formatFileName(camera Camera, part int, start media.Timestamp) string {
	words := strings.FieldsFunc(camera.Name, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	name := fmt.Sprintf("%.*s_%d_%s", maxFileNameLength, cmp.Or(strings.Join(words, "-"), "camera"), camera.ID, start.Time().Format("20060102T150405Z"))
	if part > 1 {
		name += fmt.Sprintf("_part%d", part)
	}
	return name + ".mp4"
}

func (w *cameraWriter) finishFile() error {
	if w.movie == nil {
		return nil
	}
	if err := w.movie.finish(); err != nil {
		return err
	}
	w.currentFile().Bytes, w.currentFile().SHA256 = w.movie.size, hex.EncodeToString(w.digest.Sum(nil))
	return nil
}

func (w *cameraWriter) finish() error {
	w.reportOmitted()
	slices.SortStableFunc(w.entry.Gaps, func(a, b Gap) int { return cmp.Compare(a.Start, b.Start) })
	return w.finishFile()
}
