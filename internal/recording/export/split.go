package export

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
)

// maxPendingBytes bounds the memory of a pendingGOP. It is far more than leading pictures or an intra refresh take.
const maxPendingBytes = 16 << 20

// pendingGOP holds the first pictures of the next file while the current file is still open.
type pendingGOP struct {
	frames    []media.Frame
	byteCount int
}

func (g *pendingGOP) addFrame(frame *media.Frame) {
	g.frames, g.byteCount = append(g.frames, *frame), g.byteCount+frame.EncodedSize()
}

// countOverlapFrames returns the length of the shortest prefix of frames that has every picture which depends on
// the previous GOP: the leading pictures of an open GOP, and those of an unfinished intra refresh.
func countOverlapFrames(frames []media.Frame) (count int) {
	var refresh h264.RefreshTracker
	for index := range frames {
		if isLeadingPicture(&frames[index], &frames[0]) || !refresh.AddPicture(frames[index].Payload) {
			count = index + 1
		}
	}
	return count
}

// finishSplit ends the current file with the pending pictures that only it can decode, and starts the next file at their keyframe.
func (w *seriesWriter) finishSplit() error {
	frames := w.pending.frames
	if len(frames) == 0 {
		return nil
	}
	w.pending = pendingGOP{}
	for index := range countOverlapFrames(frames) {
		if err := w.writePicture(&frames[index]); err != nil {
			return err
		}
	}
	w.filter.firstKeyframe, w.filter.refresh = frames[0], h264.RefreshTracker{}
	err := w.startVideoFile(&frames[0])
	for index := 0; err == nil && index < len(frames); index++ {
		if !isLeadingPicture(&frames[index], &frames[0]) {
			err = w.writeAudioAndPicture(&frames[index])
		}
	}
	return err
}
