package history

import "example.com/fieldcam/internal/media"

// FrameLocation is the position of a frame in a Camera: Devices[Device].Series[Series][Index].
type FrameLocation struct {
	Device int16
	Series media.Series
	Index  int32
}

// FrameIndex finds a camera's frames by sequence. It is safe for concurrent use.
type FrameIndex struct {
	camera *Camera
	spans  []frameSpan
}

// frameSpan is a run of frames whose sequences are consecutive.
type frameSpan struct {
	sequences media.SequenceRange
	first     FrameLocation
}

// NewFrameIndex indexes the frames of camera that have a sequence. A camera has about one span for
// each agent run and series.
func NewFrameIndex(camera *Camera) *FrameIndex {
	index := &FrameIndex{camera: camera}
	for deviceIndex, device := range camera.Devices {
		for series, frames := range device.Series {
			index.addFrames(frames, FrameLocation{Device: int16(deviceIndex), Series: media.Series(series)})
		}
	}
	return index
}

func (x *FrameIndex) addFrames(frames []Frame, location FrameLocation) {
	var previous media.Sequence
	for i := range frames {
		sequence := frames[i].Sequence
		if previous != 0 && sequence == previous+1 {
			x.spans[len(x.spans)-1].sequences.End++
		} else if sequence != 0 {
			location.Index = int32(i)
			x.spans = append(x.spans, frameSpan{sequence.ToRange(), location})
		}
		previous = sequence
	}
}

// Find returns the frame that was captured under sequence, or nil if there is none or if its hash
// or keyframe flag differs. Of two frames sent under one sequence, the first in Camera has it.
func (x *FrameIndex) Find(sequence media.Sequence, hash Hash, isKeyframe bool) (*Frame, FrameLocation) {
	for _, span := range x.spans {
		if !span.sequences.Contains(sequence) {
			continue
		}
		location := span.first
		location.Index += int32(sequence - span.sequences.Start)
		frame := &x.camera.Devices[location.Device].Series[location.Series][location.Index]
		if frame.Hash == hash && frame.IsKeyframe == isKeyframe {
			return frame, location
		}
		break
	}
	return nil, FrameLocation{}
}
