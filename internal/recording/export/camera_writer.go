package export

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"slices"
	"sort"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.com/fieldcam/internal/media"
)

const (
	maxFileNameLength = 50
	// lowRateMargin is the least distance from main video at which a low-rate picture adds anything.
	lowRateMargin = 200 * time.Millisecond
	// maxLowRateLead limits the frames that are kept from a low-rate keyframe until a gap starts.
	maxLowRateLead = 1000
)

var fileNameEndings = map[media.Track]string{
	media.TrackVideo:    ".mp4",
	media.TrackLowVideo: "_low-rate.mp4",
	media.TrackAudio:    "_audio-only.mp4",
	media.TrackPosition: ".gpx",
	media.TrackEvent:    "", // Events are in the manifest.
	media.TrackSpeech:   "_dispatcher.mp4",
}

// cameraWriter writes the files of one camera and its entry in the manifest.
type cameraWriter struct {
	Exporter
	archive    archiveWriter
	times      media.TimeRange
	entry      CameraEntry
	partCounts [media.TrackCount]int
	silence    silenceTracker
	// firstPictureTime is the capture time of the first main frame, which may precede times.
	firstPictureTime media.Timestamp
	gps              gpsTrack
}

func (e Exporter) writeCamera(archive archiveWriter, camera Camera, request Request) (CameraEntry, error) {
	times := request.Range
	c := &cameraWriter{Exporter: e, archive: archive, times: times, entry: CameraEntry{Camera: camera, Files: []File{}, Gaps: []Gap{}}}
	// This is first called after the first picture has been read.
	readAudio := func(yield func(media.Frame, error) bool) {
		start := min(cmp.Or(c.firstPictureTime, times.Start), times.Start)
		e.ReadTrack(camera.ID, media.TrackAudio, media.TimeRange{Start: start, End: times.End}, c.addGap)(yield)
	}
	err := c.writeSeries(media.TrackVideo, readAudio, func(main *seriesWriter) error {
		for frame, err := range e.ReadTrack(camera.ID, media.TrackVideo, times, c.addGap) {
			if err == nil {
				err = c.addMainFrame(main, frame)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	for _, gap := range c.silence.listGaps(c.entry.Gaps) {
		c.addGap(gap)
	}
	if c.sortGaps(); err == nil {
		err = c.writeLowRateVideo()
	}
	if err == nil {
		err = c.readEventSeries(request)
	}
	if c.sortGaps(); err == nil {
		err = c.writeGPSTrack()
	}
	return c.entry, err
}

// readEventSeries writes the speech of the event series, and adds its gaps. The events themselves come with the Request. Between those
// gaps the series is unavailable with request.MayLackEvents, and otherwise not uploaded wherever the video is not.
func (c *cameraWriter) readEventSeries(request Request) error {
	doubtful := slices.DeleteFunc(slices.Clone(c.entry.Gaps), func(gap Gap) bool { return gap.Track != media.TrackVideo || gap.State != StateNotUploaded })
	if request.MayLackEvents {
		doubtful = []Gap{{TimeRange: c.times, State: stateUnavailable}}
	}
	end := c.times.Start
	addDoubtfulGaps := func(until media.Timestamp) {
		for _, gap := range doubtful {
			c.addGap(Gap{TimeRange: media.TimeRange{Start: max(end, gap.Start), End: min(until, gap.End)}, State: gap.State, Track: media.TrackEvent})
		}
	}
	// A record of speech is dated at its start, and follows the events that occurred while it was played.
	speech := speechWriter{camera: c}
	times := media.TimeRange{Start: c.times.Start.Add(-media.MaxSpeechRecordDuration), End: c.times.End.Add(media.MaxSpeechRecordDuration)}
	for frame, err := range c.ReadTrack(c.entry.ID, media.TrackEvent, times, func(gap Gap) {
		addDoubtfulGaps(gap.Start)
		c.addGap(gap)
		end = max(end, gap.End)
	}) {
		if err == nil && frame.Track == media.TrackSpeech && !request.OmitAudio {
			err = speech.addFrame(&frame)
		}
		if err != nil {
			return err
		}
	}
	addDoubtfulGaps(c.times.End)
	return speech.finishFile()
}

func (c *cameraWriter) sortGaps() {
	slices.SortStableFunc(c.entry.Gaps, func(a, b Gap) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Track, b.Track)) })
}

// addGap adds the part of gap that is within c.times.
func (c *cameraWriter) addGap(gap Gap) {
	if gap.Start, gap.End = max(gap.Start, c.times.Start), min(gap.End, c.times.End); gap.Start < gap.End {
		c.entry.Gaps = append(c.entry.Gaps, gap)
		c.entry.PendingBackfill = c.entry.PendingBackfill || gap.State == StateNotUploaded
	}
}

func (c *cameraWriter) addMainFrame(main *seriesWriter, frame media.Frame) error {
	if frame.IsKeyframe() {
		c.firstPictureTime = cmp.Or(c.firstPictureTime, frame.CaptureTime)
	}
	isWritten, err := main.addFrame(&frame)
	if isPosition := frame.Track == media.TrackPosition; isPosition && frame.CaptureTime < c.times.End {
		c.gps.addFrame(&frame)
	} else if !isPosition && !isWritten {
		c.entry.UndecodableFrameCount++
	}
	return err
}

// writeLowRateVideo writes the low-rate pictures that were captured in gaps, each from its keyframe on.
func (c *cameraWriter) writeLowRateVideo() error {
	var ranges []media.TimeRange
	for _, gap := range c.entry.Gaps {
		inner := media.TimeRange{Start: gap.Start.Add(lowRateMargin), End: gap.End.Add(-lowRateMargin)}
		if gap.Track == media.TrackVideo && inner.Start < inner.End {
			ranges = append(ranges, inner)
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	hull := media.TimeRange{Start: ranges[0].Start.Add(-lowRateMargin), End: ranges[len(ranges)-1].End.Add(lowRateMargin)}
	var pending []media.Frame
	readAudio := func(yield func(media.Frame, error) bool) {
		// The main series has added the gaps of this audio.
		c.ReadTrack(c.entry.ID, media.TrackAudio, media.TimeRange{Start: pending[0].CaptureTime, End: hull.End}, func(Gap) {})(yield)
	}
	return c.writeSeries(media.TrackLowVideo, readAudio, func(low *seriesWriter) error {
		isNeeded := false
		for frame, err := range c.ReadTrack(c.entry.ID, media.TrackLowVideo, hull, c.addGap) {
			if frame.IsKeyframe() {
				pending, isNeeded = nil, false
			}
			pending = append(pending, frame)
			index := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > frame.CaptureTime })
			isNeeded = isNeeded || len(pending) > maxLowRateLead || index < len(ranges) && ranges[index].Contains(frame.CaptureTime)
			for ; err == nil && isNeeded && len(pending) > 0; pending = pending[1:] {
				var isWritten bool
				if isWritten, err = low.addFrame(&pending[0]); isWritten {
					c.entry.addLowRateTime(pending[0].CaptureTime)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// fileWriter writes one file of the archive, and completes its entry in the manifest.
type fileWriter struct {
	File
	output io.Writer
	digest hash.Hash
}

func (f *fileWriter) Write(data []byte) (int, error) {
	f.digest.Write(data)
	f.Bytes += int64(len(data))
	return f.output.Write(data)
}

// shortenCameraName joins the words of name. Beyond maxFileNameLength it removes letters from the end, and then
// whole numbers, because a truncated unit number would name another unit.
func shortenCameraName(name string) string {
	for {
		name = strings.Join(strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }), "-")
		if utf8.RuneCountInString(name) <= maxFileNameLength {
			return name
		}
		if index := strings.LastIndexFunc(name, unicode.IsLetter); index >= 0 {
			_, size := utf8.DecodeRuneInString(name[index:])
			name = name[:index] + "-" + name[index+size:]
		} else {
			name = name[:max(strings.LastIndex(name, "-"), 0)]
		}
	}
}

// createFile gives the file a name that is unique in the archive and valid on every common file system.
func (c *cameraWriter) createFile(file File) (*fileWriter, error) {
	start := file.FirstCaptureTime.Time().Format("20060102T150405Z")
	name := fmt.Sprintf("%s_%d_%s", cmp.Or(shortenCameraName(c.entry.Name), "camera"), c.entry.ID, start)
	if c.partCounts[file.Track]++; c.partCounts[file.Track] > 1 {
		name += fmt.Sprintf("_part%d", c.partCounts[file.Track])
	}
	file.Name = name + fileNameEndings[file.Track]
	output, err := c.archive.createFile(file.Name)
	return &fileWriter{file, output, sha256.New()}, err
}

func (c *cameraWriter) addFile(file *fileWriter) {
	file.SHA256 = hex.EncodeToString(file.digest.Sum(nil))
	c.entry.Files = append(c.entry.Files, file.File)
}
