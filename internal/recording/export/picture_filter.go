package export

import (
	"cmp"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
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
	refresh h264.RefreshTracker
}

// AcceptFrame takes the next frame of the series, and reports whether it is an intact picture.
func (f *PictureFilter) AcceptFrame(frame *media.Frame) bool {
	hasMark := f.IsInputMarked && frame.Flags&media.FlagContinuous != 0
	isContinuous := f.marker.MarkFrame(frame) || hasMark
	if !frame.Track.IsVideo() {
		return false
	}
	if !isContinuous || frame.IsKeyframe() && h264.IsBrokenLink(frame.Payload) {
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
	return f.isDecodable && (f.latestKeyframe != f.firstKeyframe.Sequence || !isLeadingPicture(frame, &f.firstKeyframe))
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
	f.isDecodable, f.firstKeyframe, f.refresh = true, *keyframe, h264.RefreshTracker{}
}

// isLeadingPicture reports whether frame is decoded after keyframe and shown before it. Such a picture
// of an open GOP refers to the GOP before keyframe. No picture after an IDR picture does.
func isLeadingPicture(frame, keyframe *media.Frame) bool {
	return frame.CaptureTime > keyframe.CaptureTime &&
		frame.CaptureTime.Add(frame.PresentationOffset) < keyframe.CaptureTime.Add(keyframe.PresentationOffset) &&
		h264.MayNeedPrimer(keyframe.Payload)
}
