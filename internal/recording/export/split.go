package export

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
)

// maxPendingBytes bounds the memory of a pendingGOP. It is far more than leading pictures or an intra refresh take.
const maxPendingBytes = 16 << 20

// pendingGOP holds the first pictures of the next file while the current file is still open.
type pendingGOP struct {
	frames    []media.Frame
	byteCount int
	// isContinuous is set if the current file has all their references.
	isContinuous bool
	// If needsNewFile is false, they start a file only if video.BuildPrimer requires it.
	needsNewFile bool
}

func (g *pendingGOP) addFrame(frame *media.Frame) {
	g.frames, g.byteCount = append(g.frames, *frame), g.byteCount+frame.EncodedSize()
}

// countOverlapFrames returns the length of the shortest prefix of frames that has every picture which depends on
// the previous GOP: the leading pictures of an open GOP, and those of an unfinished intra refresh.
func countOverlapFrames(frames []media.Frame) (count int) {
	var refresh video.RefreshTracker
	for index := range frames {
		if video.RefersBeforeKeyframe(&frames[index], &frames[0]) || !refresh.AddPicture(&frames[index]) {
			count = index + 1
		}
	}
	return count
}

// finishSplit ends the current file with the pending pictures that only it can decode, and starts the next file at their keyframe.
func (w *seriesWriter) finishSplit() error {
	frames, needsNewFile := w.pending.frames, w.pending.needsNewFile
	if len(frames) == 0 {
		return nil
	}
	overlapCount := 0
	if w.pending.isContinuous {
		overlapCount = countOverlapFrames(frames)
	}
	w.pending = pendingGOP{}
	for index := range overlapCount {
		if err := w.writePicture(&frames[index]); err != nil {
			return err
		}
	}
	w.filter.firstKeyframe, w.filter.refresh = frames[0], video.RefreshTracker{}
	frames = slices.DeleteFunc(frames, func(frame media.Frame) bool { return video.RefersBeforeKeyframe(&frame, &w.filter.firstKeyframe) })
	// The edit list omits samples only at the start of a file.
	if primer, needsNewDecoder := video.BuildPrimer(frames); needsNewFile || needsNewDecoder {
		if err := w.startVideoFile(&frames[0]); err != nil {
			return err
		}
		w.movie.video.addPrimer(primer, frames[0].PresentationOffset)
	}
	for index := range frames {
		if err := w.writeAudioAndPicture(&frames[index]); err != nil {
			return err
		}
	}
	return nil
}
