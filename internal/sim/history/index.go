package history

import "example.com/fieldcam/internal/media"

// FrameLocation is the position of a frame in a Camera: Devices[Device].Frames[Index].
type FrameLocation struct{ Device, Index int32 }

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
// each agent run.
func NewFrameIndex(camera *Camera) *FrameIndex {
	index := &FrameIndex{camera: camera}
	for deviceIndex, device := range camera.Devices {
		var previous media.Sequence
		for i := range device.Frames {
			sequence := device.Frames[i].Sequence
			if previous != 0 && sequence == previous+1 {
				index.spans[len(index.spans)-1].sequences.End++
			} else if sequence != 0 {
				sequences := media.SequenceRange{Start: sequence, End: sequence + 1}
				index.spans = append(index.spans, frameSpan{sequences, FrameLocation{int32(deviceIndex), int32(i)}})
			}
			previous = sequence
		}
	}
	return index
}

// Find returns the frame that was captured under sequence, or nil if there is none or if its hash
// or keyframe flag differs. Of two frames sent under one sequence, the first in Camera has it.
func (x *FrameIndex) Find(sequence media.Sequence, hash Hash, isKeyframe bool) (*Frame, FrameLocation) {
	for _, span := range x.spans {
		if !span.sequences.Contains(sequence) {
			continue
		}
		location := FrameLocation{span.first.Device, span.first.Index + int32(sequence-span.sequences.Start)}
		if frame := &x.camera.Devices[location.Device].Frames[location.Index]; frame.Hash == hash && frame.IsKeyframe == isKeyframe {
			return frame, location
		}
		break
	}
	return nil, FrameLocation{}
}
