package export

import (
	"cmp"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
	"example.com/fieldcam/internal/recording/continuity"
)

// PictureFilter selects the pictures of one video series that lack no reference.
type PictureFilter struct {
	// OnOmitted receives the capture times of each run of undecodable frames.
	OnOmitted func(media.TimeRange)
	// IsInputMarked is set if a continuity.Marker has set each frame's FlagContinuous, as in a replay stream.
	IsInputMarked bool

	marker continuity.Marker
	// isDecodable is set while no reference picture has been missing since firstKeyframe.
	isDecodable   bool
	firstKeyframe media.Frame
	omitted       media.TimeRange
	// latestKeyframe equals the sequence of firstKeyframe while leading pictures can follow.
	latestKeyframe media.Sequence
	// refresh follows the pictures from firstKeyframe on.
	refresh video.RefreshTracker
}

// AcceptFrame takes the next frame of the series, and reports whether it is an intact picture.
func (f *PictureFilter) AcceptFrame(frame *media.Frame) bool {
	hasMark := f.IsInputMarked && frame.Flags&media.FlagContinuous != 0
	isContinuous := f.marker.MarkFrame(frame) || hasMark
	if !frame.Track.IsVideo() {
		return false
	}
	if !isContinuous || frame.IsKeyframe() && video.ParseEntryPoint(frame).IsBrokenLink {
		f.Restart()
	}
	if frame.IsDamaged() {
		f.isDecodable = false
	} else if frame.IsKeyframe() && !f.isDecodable {
		f.restartAt(frame)
	}
	if !f.isDecodable {
		f.omitted = media.TimeRange{Start: cmp.Or(f.omitted.Start, frame.CaptureTime), End: frame.CaptureTime + 1}
	}
	if frame.IsKeyframe() {
		f.latestKeyframe = frame.Sequence
	}
	return f.isDecodable && (f.latestKeyframe != f.firstKeyframe.Sequence || !video.RefersBeforeKeyframe(frame, &f.firstKeyframe))
}

// StartsDecoding reports whether frame, which AcceptFrame has just accepted, is a keyframe that does not follow the accepted picture before it.
func (f *PictureFilter) StartsDecoding(frame *media.Frame) bool {
	return frame.Sequence == f.firstKeyframe.Sequence
}

// Restart reports the current run of undecodable frames, and forgets all references.
func (f *PictureFilter) Restart() {
	if f.omitted.End != 0 {
		f.OnOmitted(f.omitted)
	}
	f.isDecodable, f.omitted = false, media.TimeRange{}
}

func (f *PictureFilter) restartAt(keyframe *media.Frame) {
	f.Restart()
	f.isDecodable, f.firstKeyframe, f.refresh = true, *keyframe, video.RefreshTracker{}
}
