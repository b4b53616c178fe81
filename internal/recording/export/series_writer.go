package export

import (
	"cmp"
	"errors"
	"iter"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
)

const (
	// maxFileFrames and maxTableEntries bound the sample tables in memory: four hours of video, and of audio with it.
	maxFileFrames   = 4 * 3600 * 30
	maxTableEntries = 4 * 3600 * 80
	// maxFileBytes keeps a file within the 2 GB that a browser can hash.
	maxFileBytes = 1 << 30
	// maxDescriptions limits the distinct parameter sets of one file.
	maxDescriptions = 256
	// maxGapInFile keeps a sample's duration within 31 bits, which some players require.
	maxGapInFile = 6 * time.Hour
	// maxBackwardStep is the largest decrease in capture time that does not start a new file.
	maxBackwardStep = time.Second
	// maxAudioLead is how long before the first picture a file's audio may begin. Earlier audio gets its own file.
	maxAudioLead = 500 * time.Millisecond
)

// seriesWriter divides the intact pictures of one video series, with the camera's audio, into MP4 files.
type seriesWriter struct {
	camera *cameraWriter
	// track is TrackVideo or TrackLowVideo. Only the files of TrackVideo keep the audio that has no picture.
	track  media.Track
	filter PictureFilter
	// parameters are those of the latest keyframe that had all kinds.
	parameters video.ParameterSets
	// file and movie are nil while no file is open.
	file  *fileWriter
	movie *movieWriter
	// pending is empty except during a split of continuous video, and where decoding starts without an IDR picture.
	pending pendingGOP

	pullAudio func() (media.Frame, error, bool)
	// nextAudio is the first audio frame that is not written, or nil if it has not been read.
	nextAudio *media.Frame
	// runs has the agent runs of the frames that addFrame has taken.
	runs map[media.RunID]bool
}

// writeSeries writes the frames that read passes to the writer.
func (c *cameraWriter) writeSeries(track media.Track, audio iter.Seq2[media.Frame, error], read func(*seriesWriter) error) error {
	w := &seriesWriter{camera: c, track: track, runs: map[media.RunID]bool{}}
	w.filter.OnOmitted = func(omitted media.TimeRange) { c.addGap(Gap{omitted, StateUndecodable, track}) }
	var stop func()
	w.pullAudio, stop = iter.Pull2(audio)
	defer stop()
	if err := read(w); err != nil {
		return err
	}
	if err := w.finishSplit(); err != nil {
		return err
	}
	w.filter.Restart()
	if track == media.TrackVideo {
		isDue := func(*media.Frame) bool { return true }
		if err := w.writeAudioWhile(isDue); err != nil {
			return err
		}
		// What remains has another format than the last file.
		if err := errors.Join(w.finishFile(), w.writeAudioWhile(isDue)); err != nil {
			return err
		}
	}
	return w.finishFile()
}

// addFrame takes the series' frames in sequence order, and reports whether frame is exported.
func (w *seriesWriter) addFrame(frame *media.Frame) (isWritten bool, err error) {
	w.runs[frame.Run] = true
	if frame.Track.IsVideo() && frame.IsKeyframe() || w.pending.byteCount >= maxPendingBytes {
		if err := w.finishSplit(); err != nil {
			return false, err
		}
	}
	if frame.IsKeyframe() && !w.updateParameters(frame) {
		frame.Flags |= media.FlagDamaged
	}
	if !w.filter.AcceptFrame(frame) {
		return false, nil
	}
	if len(w.pending.frames) > 0 {
		w.pending.addFrame(frame)
		return true, nil
	}
	if frame.IsKeyframe() {
		if err := w.writeAudioUntil(frame, -maxAudioLead); err != nil {
			return false, err
		}
		// The audio format may yet change within maxAudioLead.
		if !w.needsNewFile(frame) {
			if err := w.writeAudioUntil(frame, 0); err != nil {
				return false, err
			}
		}
		needsNewFile, isContinuous := w.needsNewFile(frame), !w.filter.StartsDecoding(frame)
		if isContinuous && needsNewFile || !isContinuous && video.ParseEntryPoint(frame).IsOpen {
			w.pending = pendingGOP{isContinuous: isContinuous, needsNewFile: needsNewFile}
			w.pending.addFrame(frame)
			return true, nil
		}
		if needsNewFile {
			if err := w.startVideoFile(frame); err != nil {
				return false, err
			}
		}
	}
	return true, w.writeAudioAndPicture(frame)
}

// updateParameters takes the parameter sets of keyframe, if it has every kind, and reports whether those of its codec are known.
func (w *seriesWriter) updateParameters(keyframe *media.Frame) bool {
	if found := readParameterSets(keyframe); found.IsComplete() {
		w.parameters = found
	}
	return w.parameters.IsComplete() && w.parameters.Codec == keyframe.VideoCodec()
}

func (w *seriesWriter) writeAudioAndPicture(frame *media.Frame) error {
	if err := w.writeAudioUntil(frame, 0); err != nil {
		return err
	}
	return w.writePicture(frame)
}

func (w *seriesWriter) writePicture(frame *media.Frame) error {
	w.file.addFrame(frame)
	if !w.filter.refresh.AddPicture(frame) {
		w.file.IncompleteFrameCount++
	}
	return w.movie.writePicture(frame, &w.parameters)
}

// writeAudioUntil writes the audio of earlier agent runs, and that of the picture's run up to offset after it.
func (w *seriesWriter) writeAudioUntil(picture *media.Frame, offset time.Duration) error {
	incarnation := picture.Sequence.Incarnation().WithSeries(media.SeriesAudio)
	return w.writeAudioWhile(func(audio *media.Frame) bool {
		if audio.Run != picture.Run && audio.Sequence.Incarnation() != incarnation {
			return audio.Sequence.Incarnation() < incarnation
		}
		// Runs that never connected share the incarnation of the next that did.
		return audio.Run != picture.Run && w.runs[audio.Run] || audio.CaptureTime <= picture.CaptureTime.Add(offset)
	})
}

// writeAudioWhile stops at a change of format, or after a long silence, within a file of video, which can end only at a keyframe.
func (w *seriesWriter) writeAudioWhile(isDue func(*media.Frame) bool) error {
	for {
		if w.nextAudio == nil {
			frame, err, hasFrame := w.pullAudio()
			if !hasFrame || err != nil {
				return err
			}
			w.nextAudio = &frame
		}
		if !isDue(w.nextAudio) || (w.isAtAudioFormatChange() || w.isAtEndOfLongSilence()) && w.file.Track != media.TrackAudio {
			return nil
		}
		if err := w.writeAudio(w.nextAudio); err != nil {
			return err
		}
		w.nextAudio = nil
	}
}

func (w *seriesWriter) isAtAudioFormatChange() bool {
	return w.file != nil && w.nextAudio != nil && w.movie.changesAudioFormat(w.nextAudio)
}

// isAtEndOfLongSilence reports whether nextAudio follows the file's audio by more than maxSilence.
func (w *seriesWriter) isAtEndOfLongSilence() bool {
	if w.file == nil || w.nextAudio == nil || len(w.movie.audio) == 0 {
		return false
	}
	last := w.movie.audio[len(w.movie.audio)-1]
	return last.measureGap(w.nextAudio) > convertToTicks(maxSilence, last.timescale)
}

func (w *seriesWriter) writeAudio(frame *media.Frame) error {
	if w.file == nil && w.track != media.TrackVideo {
		return nil
	}
	if w.file == nil || w.file.Track == media.TrackAudio && w.needsNewFile(frame) {
		if err := w.startFile(frame); err != nil {
			return err
		}
	}
	isWritten, err := w.movie.writeAudio(frame)
	if w.track == media.TrackVideo {
		w.camera.silence.addFrame(frame, isWritten)
	}
	if !isWritten {
		w.file.InvalidAudioFrameCount++
		return err
	}
	w.file.AudioFrameCount++
	if w.file.Track == media.TrackAudio {
		w.file.addFrame(frame)
	}
	return err
}

// needsNewFile reports whether a keyframe cannot continue the current file.
func (w *seriesWriter) needsNewFile(keyframe *media.Frame) bool {
	if w.file == nil || w.file.Track != keyframe.Track {
		return true
	}
	movie, maxGap := w.movie, maxGapInFile
	if keyframe.Track.IsVideo() && !movie.video.canHold(keyframe, &w.parameters) {
		return true
	}
	if len(movie.audio) > 0 {
		maxGap = maxSilence
	}
	// Players play only the first audio track unless told otherwise.
	isFull := w.file.FrameCount >= maxFileFrames || movie.countTableEntries() >= maxTableEntries || movie.size >= maxFileBytes ||
		len(movie.video.descriptions) >= maxDescriptions || len(movie.audio) > 1 || w.isAtAudioFormatChange() ||
		w.isAtEndOfLongSilence() && w.nextAudio.CaptureTime <= keyframe.CaptureTime
	return isFull || keyframe.CaptureTime.Sub(cmp.Or(w.file.LastCaptureTime, movie.start)) > maxGap ||
		movie.video.measureLag(keyframe.CaptureTime.Sub(movie.start)) > maxBackwardStep
}

// startVideoFile first writes the audio that is too early for keyframe's file and has another format than the current one.
func (w *seriesWriter) startVideoFile(keyframe *media.Frame) error {
	if err := errors.Join(w.writeAudioLead(keyframe), w.finishFile(), w.writeAudioUntil(keyframe, -maxAudioLead), w.writeAudioLead(keyframe)); err != nil {
		return err
	}
	return w.startFile(keyframe)
}

// writeAudioLead continues the current file's audio up to the presentation of keyframe, before which the next file plays none.
func (w *seriesWriter) writeAudioLead(keyframe *media.Frame) error {
	return w.writeAudioWhile(func(audio *media.Frame) bool {
		if w.file == nil || len(w.movie.audio) == 0 || audio.Run != keyframe.Run {
			return false
		}
		last := w.movie.audio[len(w.movie.audio)-1]
		// The packet that spans the presentation aligns the next file's audio.
		packet, _, isValid := parseAudioFrame(audio)
		return isValid && audio.CaptureTime.Sub(last.lastCaptured).Abs() <= maxAudioLead &&
			audio.CaptureTime.Add(packet.Duration()) <= keyframe.CaptureTime.Add(keyframe.PresentationOffset)
	})
}

func (w *seriesWriter) startFile(first *media.Frame) (err error) {
	if err := w.finishFile(); err != nil {
		return err
	}
	if w.file, err = w.camera.createFile(File{Track: first.Track, VideoCodec: first.VideoCodec(), FirstCaptureTime: first.CaptureTime}); err == nil {
		w.movie = newMovieWriter(w.file, first)
	}
	return err
}

func (w *seriesWriter) finishFile() error {
	if w.file == nil {
		return nil
	}
	err := w.movie.finish()
	w.camera.addFile(w.file)
	w.file, w.movie = nil, nil
	return err
}
